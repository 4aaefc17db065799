package fleet

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.yaml.in/yaml/v4"
)

// changeCluster edits the first cluster in the config that every node reads.
func (f *fleet) changeCluster(change func(cluster map[string]any)) {
	f.changeConfig(func(config map[string]any) { change(config["clusters"].([]any)[0].(map[string]any)) })
}

// changeConfig edits the config that every node reads.
func (f *fleet) changeConfig(change func(config map[string]any)) {
	var config map[string]any
	f.must(yaml.Unmarshal([]byte(f.read(f.path("fleet/config.yaml"))), &config))
	change(config)
	text, err := yaml.Marshal(config)
	f.must(err)
	f.must(os.WriteFile(f.path("fleet/config.yaml"), text, 0o600))
}

// changeRecorders edits its first cluster.
func (f *fleet) changeRecorders(change func(recorders []any) (staying, retiring []any)) {
	f.changeConfig(func(config map[string]any) {
		cluster := config["clusters"].([]any)[0].(map[string]any)
		cluster["recorders"], cluster["retiring"] = change(cluster["recorders"].([]any))
	})
}

// addRecorder adds one to the first cluster, and starts it.
func (f *fleet) addRecorder(name string) *exec.Cmd {
	f.changeRecorders(func(old []any) (_, _ []any) {
		return append(old, map[string]any{"name": name, "address": loopback() + ".1:17400"}), nil
	})
	f.exits(1, "settle", "--wait", "2s")
	cmd := f.startRecorder(name)
	f.settle()
	return cmd
}

func (f *fleet) startRecorder(name string) *exec.Cmd {
	log, err := os.OpenFile(f.path(name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	f.must(err)
	cmd := f.command(program("reprise"), "recorder", "--config", f.path("fleet/config.yaml"), "--name", name, "--data-dir", f.path(name))
	cmd.Stderr = log
	f.must(cmd.Start())
	f.Cleanup(func() { _, _, _ = cmd.Process.Kill(), cmd.Wait(), log.Close() })
	return cmd
}

func (f *fleet) retireFirstRecorder() retired {
	f.changeRecorders(func(old []any) (_, _ []any) { return old[1:], old[:1] })
	return f.settle()
}

type retired struct{ Drained, Silent []string }

func (f *fleet) settle() retired {
	f.Helper()
	began := time.Now()
	r := one[retired](f, f.ok("settle", "--wait", patience.String()))
	f.Logf("settled in %v", time.Since(began).Round(time.Millisecond))
	return r
}

// lose ends a recorder for good. Killed, it would be started again.
func (f *fleet) lose(name string) {
	n := f.node(name)
	f.signal(syscall.SIGSTOP, n)
	f.must(os.RemoveAll(n.DataDir))
}

func TestRecordersComeAndGoUnderLoad(t *testing.T) {
	f, finish := busy(t)
	from := time.Now()

	// One is replaced while it is well: the new one comes first.
	f.addRecorder("first-new")
	if r := f.retireFirstRecorder(); !slices.Equal(r.Drained, []string{"recorder-us-1"}) || len(r.Silent) > 0 {
		t.Errorf("retired: %+v", r)
	}
	f.lose("recorder-us-1")

	// Another is replaced once it is dead: it goes first.
	f.lose("recorder-us-2")
	if r := f.retireFirstRecorder(); !slices.Equal(r.Silent, []string{"recorder-us-2"}) || len(r.Drained) > 0 {
		t.Errorf("retired: %+v", r)
	}
	f.addRecorder("second-new")

	// The two new ones are a quorum, and hold all that came before them.
	f.lose("recorder-us-3")
	time.Sleep(epoch)
	all := since(from)
	if r := finish(true); r.Errors > 0 {
		t.Errorf("%d requests went unanswered", r.Errors)
	}
	w := f.pull(all)

	// Two changes at once are not taken up.
	f.changeRecorders(func(old []any) (_, _ []any) { return old[:1], nil })
	f.eventually("a host refuses the config", func() bool { return strings.Contains(f.read(f.node("agent-us-1").Stderr), "one recorder at a time") })

	f.down()
	f.replaysExactly(w, f.services())
}
