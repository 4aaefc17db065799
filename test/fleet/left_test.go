package fleet

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
)

// The service talks to no recorded process, so only its start notice shows that it runs.
func TestAServiceOnAHostThatHasLeftIsAwaited(t *testing.T) {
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
	agent := []string{program("reprise"), "agent", "--config", f.path("fleet/config.yaml"), "--host", "leaves", "--cluster", "us",
		"--data-dir", f.path("data"), "--host-dir", hostDir}
	run("msg=ready", agent...)()
	f.eventually("the host has left", func() bool { return slices.Contains(list[host](f, f.ok("hosts")), host{"leaves", "left"}) })
	before := f.pull(next(blur))

	run("msg=ready", program("peer"), "await", "late", "tcp://127.0.0.1:1")
	f.eventually("the host is expected", func() bool { return slices.Contains(list[host](f, f.ok("hosts")), host{"leaves", "expected"}) })
	next(2 * blur)
	s := next(blur)
	f.eventually("a verdict", func() bool {
		states := f.states(s)
		return len(states) > 0 && !slices.Contains(states, "open") && f.states(span{From: s.To, To: s.To.Add(1)}) != nil
	})
	if refusal, a := f.refused(s); len(refusal.Absent) != 1 || string(refusal.Absent[0]) != `"leaves"` {
		t.Errorf("got %v", a)
	}

	run("msg=ready", agent...)
	w := f.pull(span{From: before.From, To: s.To})
	if got := one[replayed](f, f.ok("replay", w.path)); len(got.Processes) != 2 {
		t.Errorf("once its agent is back, the window holds %+v", got.Processes)
	}
}
