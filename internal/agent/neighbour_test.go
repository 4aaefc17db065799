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
	config := string(must.Get(os.ReadFile(f.Path)))
	for i, r := range f.Config.Clusters[0].Recorders {
		host, _, _ := strings.Cut(r.Address, ":")
		config = strings.ReplaceAll(config, r.Address, fmt.Sprint(host, ":", 1+i))
	}
	astray := f.Path + ".astray"
	must.Do(t, os.WriteFile(astray, []byte(config), 0o600))
	agent := f.node("new", "agent", "--host", "new", "--cluster", "us", "--host-dir", f.Dir("new.host"))
	agent.hostDir, agent.args = f.Dir("new.host"), append(agent.args, "--config", astray)
	agent.start()
	must.Eventually(t, "making the host folder", func() error { _, err := os.Stat(filepath.Join(agent.hostDir, "host")); return err })
	newService(t, agent)

	must.Eventually(t, "awaiting the host", func() error {
		r, err := f.us.Roster(t.Context(), 0)
		if member, known := r.Latest("new"); err == nil && (!known || !member.Declared) {
			return fmt.Errorf("the roster is %s", r.Encode())
		}
		return err
	})
}
