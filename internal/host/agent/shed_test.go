package agent_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/must"
)

// onAFullCore starts a node on one core, and keeps that core busy until the test ends.
func (n *node) onAFullCore() *node {
	var allowed, one unix.CPUSet
	must.Do(n.t, unix.SchedGetaffinity(0, &allowed))
	for core := 0; one.Count() == 0; core++ {
		if allowed.IsSet(core) {
			one.Set(core)
		}
	}
	var ended atomic.Bool
	n.t.Cleanup(func() {
		n.kill() // or else the end of the thread would
		ended.Store(true)
	})
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // for good, so that no other goroutine gets this thread
		err := unix.SchedSetaffinity(0, &one)
		n.start()
		started <- err
		for !ended.Load() {
			continue
		}
	}()
	must.Do(n.t, <-started)
	return n.awaitReady()
}

func TestAHostThatIsShortOfCPUShedsRecordingAndResumes(t *testing.T) {
	f := start(t, "us")
	f.Config.Shed = true
	must.Do(t, f.Config.Save(f.Path))
	agent := f.agent("host", "us", "--metrics", "127.0.0.1:0").kill().onAFullCore()
	s := newService(t, agent)
	shows := func(problem, metric string) error {
		health := f.us.Health(t.Context())[0].GetAgents()
		if len(health) == 0 || health[0].GetProblem() != problem {
			return fmt.Errorf("the recorder has heard %v", health)
		}
		address := must.Get(os.ReadFile(filepath.Join(agent.dir, "ready")))
		reply := must.Get(http.Get("http://" + strings.TrimSpace(string(address)) + "/metrics"))
		defer reply.Body.Close()
		if sheet := string(must.Get(io.ReadAll(reply.Body))); !strings.Contains(sheet, metric) {
			return fmt.Errorf("the metrics are:\n%s", sheet)
		}
		return nil
	}
	must.Eventually(t, "shedding", func() error {
		s.Header.Inputs += 10_000
		s.Header.Backlogged = s.Now() // so it rises as fast as time passes
		return shows("recording: its services were short of CPU, so it has shed all recording until there is room", "\nreprise_agent_shedding 2")
	})
	must.Eventually(t, "resuming once the traffic has ended", func() error { return shows("", "\nreprise_agent_shedding 0") })
}
