//go:build knownissues

package fleet

import (
	"os"
	"strings"
	"testing"
	"time"
)

const oneQuietHost = `
checkpoint_every: 2s
clusters: [{name: us, recorders: 1}]
hosts: [{name: known, cluster: us}]
processes:
  - {name: a, host: known, command: [$GOSSIP, "0", $ALL]}
`

// startStray starts a fleet, and beside it a service that is given a host folder and prints a line.
func startStray(t *testing.T, hostDir func(*fleet) string) (f *fleet, took time.Duration, stop func()) {
	f = &fleet{T: t, dir: t.ArtifactDir()}
	subnet := loopback()
	all := []string{subnet + ".1:7000", subnet + ".1:7001"}
	f.start(strings.NewReplacer("$GOSSIP", program("gossip"), "$ALL", `"`+strings.Join(all, `", "`)+`"`).Replace(oneQuietHost))
	out, err := os.Create(f.path("stray.out"))
	f.must(err)
	defer out.Close()
	stray := f.command(append([]string{program("gossip"), "1"}, all...)...)
	stray.Env, stray.Stdout = []string{"REPRISE_HOST=" + hostDir(f)}, out
	began := time.Now()
	f.must(stray.Start())
	stop = func() {
		_ = stray.Process.Kill() // it may have been stopped already
		_ = stray.Wait()
	}
	t.Cleanup(stop)
	f.eventually("the service has started", func() bool { return f.read(out.Name()) != "" })
	return f, time.Since(began), stop
}

func withNoAgent(f *fleet) string { return f.path("no-agent") }

// K18 in journal/bugs.
func TestKnownIssueAServiceWaitsForAnAgentThatNeverComes(t *testing.T) {
	t.Parallel()
	if _, took, _ := startStray(t, withNoAgent); took > 5*time.Second {
		t.Errorf("the service took %v to start", took)
	}
}
