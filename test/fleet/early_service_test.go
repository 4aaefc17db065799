package fleet

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// The service calls a recorded one before its own host, which has been declared, has an agent.
func TestAServiceStartsWithNoAgentAndIsRecordedOnceOneComes(t *testing.T) {
	t.Parallel()
	f := &fleet{T: t, dir: t.ArtifactDir()}
	address := "http://" + loopback() + ".1:7001"
	f.start("checkpoint_every: 2s\nclusters: [{name: us, recorders: 1}]\nhosts: [{name: known, cluster: us}]\nprocesses:\n" +
		"  - {name: server, host: known, command: [" + program("peer") + ", serve, server, \"" + address + "\"]}\n")
	f.ok("hosts", "add", "late")
	hostDir := f.node("server").HostDir + ".late"
	run := func(ready string, args ...string) {
		out, err := os.CreateTemp(f.dir, "out")
		f.must(err)
		defer out.Close()
		cmd := f.command(args...)
		cmd.Env, cmd.Stdout, cmd.Stderr = []string{"REPRISE_HOST=" + hostDir, "REPRISE_PROCESS=early"}, out, out
		f.must(cmd.Start())
		t.Cleanup(func() { _, _ = cmd.Process.Signal(syscall.SIGKILL), cmd.Wait() })
		f.eventually(args[1]+" is ready", func() bool { return strings.Contains(f.read(out.Name()), ready) })
	}
	run("msg=heard", program("peer"), "call", "early", address)
	unrecorded := next(time.Second)
	if refusal, _ := f.refused(unrecorded); !strings.Contains(fmt.Sprintf("%s", refusal), "late") {
		t.Errorf("the refusal does not name the host: %s", refusal)
	}

	run("msg=ready", program("reprise"), "agent", "--inventory", "self", "--config", f.path("fleet/config.yaml"), "--host", "late", "--cluster", "us",
		"--data-dir", f.path("data"), "--host-dir", hostDir)
	ready := time.Now()
	f.eventually("later time is sealed", func() bool { return sealedThrough(f).After(ready) })
	w := f.pull(next(2 * time.Second))
	var names []string
	for _, p := range one[replayed](f, f.ok("replay", w.path)).Processes {
		names = append(names, p.Name)
	}
	if !slices.Contains(names, "early") {
		t.Errorf("the window holds only %v", names)
	}
	f.refused(unrecorded)
}
