package agent_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/roster"
)

func TestTwoMachinesOfOneNameAreBothOnTheRoster(t *testing.T) {
	f := start(t, "us")
	f.agent("web", "us")
	f.node("clone", "agent", "--inventory", "self", "--host", "web", "--cluster", "us", "--host-dir", f.Dir("clone.host")).start().awaitReady()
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

func (f *fleet) wantIncarnations(want int) {
	f.t.Helper()
	var r roster.Roster
	must.Eventually(f.t, "the roster", func() (err error) { r, err = f.us.Roster(f.t.Context(), 0); return err })
	if len(r.Present()) != want {
		f.t.Errorf("the roster has %+v, want %d that are awaited", r.Incarnations, want)
	}
}

// enrolEarlierBoot enrols an incarnation that has another kernel's number.
func (f *fleet) enrolEarlierBoot(id uint64) {
	must.Eventually(f.t, "enrolling", func() error {
		_, err := f.us.Apply(f.t.Context(), roster.Applicant{Host: "web", Incarnation: id})
		return err
	})
}

func (n *node) bootsFile() string { return filepath.Join(n.dir, "incarnations") }

func (n *node) notedHardware() string {
	hardware, _, _ := strings.Cut(string(must.Get(os.ReadFile(n.bootsFile()))), "\n")
	if hardware == "" {
		n.t.Skip("nothing identifies this machine's hardware")
	}
	return hardware
}

func TestADiskThatNamesNoHardwareEndsNoEarlierBoot(t *testing.T) {
	f := start(t, "us")
	agent := f.agent("web", "us")
	f.enrolEarlierBoot(7)
	must.Do(t, os.WriteFile(agent.kill().bootsFile(), []byte("\n7\n"), 0o600))
	must.Do(t, os.RemoveAll(agent.hostDir))
	agent.start().awaitReady()
	f.wantIncarnations(2)
}

func TestAnUpgradedAgentNotesItsHardwareBeforeTheNextBoot(t *testing.T) {
	f := start(t, "us")
	agent := f.agent("web", "us")
	hardware := agent.notedHardware()
	f.awaitPromise(0)
	must.Do(t, os.Remove(agent.kill().bootsFile()))
	if noted, err := os.ReadFile(agent.start().awaitReady().bootsFile()); !strings.HasPrefix(string(noted), hardware) {
		t.Errorf("it has noted %q: %v", noted, err)
	}
}

func TestAMachineThatRestartsEndsItsEarlierIncarnation(t *testing.T) {
	f := start(t, "us")
	agent := f.agent("web", "us")
	f.enrolEarlierBoot(7)
	must.Do(t, os.WriteFile(agent.kill().bootsFile(), []byte(agent.notedHardware()+"\n7\n"), 0o600))
	must.Do(t, os.RemoveAll(agent.hostDir))
	agent.start().awaitReady()
	f.wantIncarnations(1)

	// With no data folder, only the incarnation of this kernel is known to have ended.
	f.enrolEarlierBoot(9)
	must.Do(t, errors.Join(os.RemoveAll(agent.kill().hostDir), os.RemoveAll(agent.dir)))
	agent.start().awaitReady()
	f.wantIncarnations(2)
}

func TestASilentMachineIsNotReplacedByACopyOfItsDisk(t *testing.T) {
	f := start(t, "us")
	original := f.agent("web", "us")
	f.awaitPromise(0)
	original.signal(syscall.SIGSTOP)
	must.Eventually(t, "copying the disk", func() error {
		return errors.Join(os.RemoveAll(f.Dir("copy")), os.CopyFS(f.Dir("copy"), os.DirFS(original.dir)))
	})
	f.node("copy", "agent", "--inventory", "self", "--host", "web", "--cluster", "us", "--host-dir", f.Dir("copy.host")).start().awaitReady()
	f.wantIncarnations(2)
}
