package agent_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/must"
)

func TestTwoMachinesOfOneNameAreBothOnTheRoster(t *testing.T) {
	f := start(t, "us")
	f.agent("web", "us")
	f.node("clone", "agent", "--host", "web", "--cluster", "us", "--host-dir", f.Dir("clone.host")).start().awaitReady()
	must.Eventually(t, "both incarnations", func() error {
		r, err := f.us.Roster(t.Context(), 0)
		if err == nil && len(r.Present()) != 2 {
			return fmt.Errorf("the roster has %+v", r.Incarnations)
		}
		return err
	})
}

func TestEmptiedRecordersWaitForAHostThatHasYetToReturn(t *testing.T) {
	f := start(t, "us")
	first, second := f.agent("first", "us"), f.agent("second", "us")
	must.Eventually(t, "one host to learn of the other", func() error {
		if peers, _ := os.ReadFile(filepath.Join(first.dir, "peers")); !strings.Contains(string(peers), "second") {
			return fmt.Errorf("it knows of %q", peers)
		}
		return nil
	})
	second.kill()
	for _, r := range f.recorders {
		must.Do(t, os.RemoveAll(r.kill().dir))
	}
	for _, r := range f.recorders {
		r.start()
	}
	must.Eventually(t, "the first host's return", func() error {
		r, err := f.us.Roster(t.Context(), 0)
		if _, back := r.Latest("first"); err != nil || !back {
			return fmt.Errorf("the roster has %v: %w", r.Members, err)
		}
		if !slices.Contains(r.Present(), "second 0") {
			t.Fatalf("the roster has only %q", r.Present())
		}
		return nil
	})
}
