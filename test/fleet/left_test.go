package fleet

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// A host that stops cleanly leaves with no operator. Its service talks to nobody, so time is sealed without it, for good.
func TestAHostLeavesByItselfAndItsReturnUnsealsNothing(t *testing.T) {
	t.Parallel()
	f := &fleet{T: t, dir: t.ArtifactDir()}
	f.start("checkpoint_every: 4s\nclusters: [{name: us, recorders: 1}]\nhosts: [{name: stays, cluster: us}]\nprocesses:\n" +
		"  - {name: idle, host: stays, command: [" + program("peer") + ", await, idle, \"tcp://127.0.0.1:1\"]}\n")
	hostDir := f.node("idle").HostDir + ".leaves"
	run := func(ready string, args ...string) (stop func()) {
		out, err := os.CreateTemp(f.dir, "out")
		f.must(err)
		defer out.Close()
		cmd := f.command(args...)
		cmd.Env, cmd.Stdout, cmd.Stderr = []string{"REPRISE_HOST=" + hostDir, "REPRISE_PROCESS=late"}, out, out
		f.must(cmd.Start())
		stop = func() { _, _ = cmd.Process.Signal(syscall.SIGTERM), cmd.Wait() } // it may have been stopped already
		t.Cleanup(stop)
		f.eventually(args[1]+" is ready", func() bool { return strings.Contains(f.read(out.Name()), ready) })
		return stop
	}
	type host struct{ Name, State string }
	agent := []string{program("reprise"), "agent", "--inventory", "self", "--config", f.path("fleet/config.yaml"), "--host", "leaves", "--cluster", "us",
		"--data-dir", f.path("data"), "--host-dir", hostDir}
	run("msg=ready", agent...)()
	f.eventually("the host has left", func() bool { return slices.Contains(list[host](f, f.ok("hosts")), host{"leaves", "left"}) })
	before := f.pull(next(blur))

	run("msg=ready", program("peer"), "await", "late", "tcp://127.0.0.1:1")
	s := next(2 * blur)
	f.pull(s)

	run("msg=ready", agent...)
	back := time.Now()
	f.eventually("time is sealed with the host", func() bool { return sealedThrough(f).After(back) })
	f.ok("replay", f.pull(span{From: before.From, To: s.To}).path)
}
