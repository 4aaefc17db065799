package agent_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/must"
)

// S4: a new agent's config has the wrong ports for its recorders, and another host shares its machine.
func TestANewHostIsAwaitedOnTheWordOfItsNeighbour(t *testing.T) {
	f := start(t, "us")
	f.agent("known", "us")
	agent := f.node("new", "agent", "--host", "new", "--cluster", "us", "--host-dir", f.Dir("new.host"))
	agent.hostDir = f.Dir("new.host")
	f.awaitOnNeighboursWord(agent, "new")
}

// awaitOnNeighboursWord starts an agent that cannot reach its recorders, and a service, and waits until its host is expected.
func (f *fleet) awaitOnNeighboursWord(agent *node, host string) {
	t := f.t
	config := string(must.Get(os.ReadFile(f.Path)))
	for i, r := range f.Config.Clusters[0].Recorders {
		host, _, _ := strings.Cut(r.Address, ":")
		config = strings.ReplaceAll(config, r.Address, fmt.Sprint(host, ":", 1+i))
	}
	astray := f.Path + ".astray"
	must.Do(t, os.WriteFile(astray, []byte(config), 0o600))
	agent.args = append(agent.args, "--config", astray)
	agent.start()
	must.Eventually(t, "making the host folder", func() error { _, err := os.Stat(filepath.Join(agent.hostDir, "host")); return err })
	newService(t, agent)

	must.Eventually(t, "awaiting the host", func() error {
		r, err := f.us.Roster(t.Context(), 0)
		if member, known := r.Latest(host); err == nil && (!known || !member.Declared) {
			return fmt.Errorf("the roster is %s", r.Encode())
		}
		return err
	})
}

// A1: a host was removed for its silence, and its machine starts again with no way to its recorders.
func TestARemovedHostIsAwaitedOnTheWordOfItsNeighbour(t *testing.T) {
	f := start(t, "us")
	agent := f.agent("web", "us")
	promise := f.awaitPromise(0)
	must.Do(t, os.RemoveAll(agent.kill().hostDir))
	f.remove("web", promise.Time, false)
	f.agent("known", "us")
	f.awaitOnNeighboursWord(agent, "web")
}
