package agent_test

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/client"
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

// The agent is frozen as soon as it is ready, so no periodic report can speak for it.
func TestAHostIsNotRemovedOnceItsAgentIsReadyAgain(t *testing.T) {
	f := start(t, "us")
	web := f.agent("web", "us")
	must.Get(f.us.Declare(t.Context(), "web"))
	must.Eventually(t, "a summary, after which the agent restarts with no join", func() error {
		listing, err := f.us.Last(t.Context(), client.TopicSummaries, math.MaxInt64, 1)
		if err == nil && len(listing.Entries) == 0 {
			return errors.New("there is none")
		}
		return err
	})
	web.kill()
	time.Sleep(client.DeadAfter + time.Second) // until its join and its reports are too old to count
	must.Do(t, web.start().awaitReady().cmd.Process.Signal(syscall.SIGSTOP))
	if r, err := f.us.Remove(t.Context(), "web"); !errors.Is(err, client.ErrRefused) {
		t.Errorf("the removal gave %+v, %v", r.Removals, err)
	}
}
