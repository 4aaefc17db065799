package fleet

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestAServiceThatStartsBeforeItsAgentIsRecordedOnceItComes(t *testing.T) {
	t.Parallel()
	f := &fleet{T: t, dir: t.ArtifactDir()}
	subnet := loopback()
	all := []string{subnet + ".1:7000", subnet + ".1:7001"}
	f.start("checkpoint_every: 2s\nclusters: [{name: us, recorders: 1}]\nhosts: [{name: known, cluster: us}]\nprocesses:\n" +
		"  - {name: a, host: known, command: [" + program("gossip") + `, "0", "` + strings.Join(all, `", "`) + "\"]}\n")
	hostDir := f.node("a").HostDir + ".late"
	start := func(args ...string) (output string) {
		out, err := os.CreateTemp(f.dir, "out")
		f.must(err)
		defer out.Close()
		cmd := f.command(args...)
		cmd.Env, cmd.Stdout, cmd.Stderr = []string{"REPRISE_HOST=" + hostDir, "REPRISE_PROCESS=early"}, out, out
		f.must(cmd.Start())
		t.Cleanup(func() { _, _ = cmd.Process.Signal(syscall.SIGKILL), cmd.Wait() }) // how it ends does not matter
		return out.Name()
	}
	output := start(append([]string{program("gossip"), "1"}, all...)...)
	f.eventually("the service is running", func() bool { return strings.Count(f.read(output), "\n") > 1 })
	before := next(blur)

	output = start(program("reprise"), "agent", "--config", f.path("fleet/config.yaml"), "--host", "late", "--cluster", "us",
		"--data-dir", f.path("data"), "--host-dir", hostDir)
	f.eventually("the agent is ready", func() bool { return strings.Contains(f.read(output), "msg=ready") })
	f.eventually("a window with both services", func() bool {
		path := f.path(time.Now().Format("window-150405.000"))
		return f.run(next(3*time.Second).pull(path, "--wait", "30s")...).code == 0 && len(one[replayed](f, f.ok("replay", path)).Processes) == 2
	})
	f.eventually("the time before the agent came is not sealed", func() bool { return !slices.Contains(f.states(before), "sealed") })
}
