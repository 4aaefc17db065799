package devcluster

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/shim/abi"
)

// TestMain lets this binary play every node, so that these tests are of supervision alone.
// The real nodes are run by test/fleet.
func TestMain(m *testing.M) {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	option := func(name string) string { return os.Args[slices.Index(os.Args, name)+1] }
	var err error
	switch role := append(os.Args, "")[1]; role {
	case "supervise":
		err = Dir(option("--dir")).Supervise(ctx, func(context.Context, *config.Config) error { return nil }, os.Stderr)
	case "agent", "recorder":
		err = os.WriteFile(filepath.Join(option("--data-dir"), readyFile), nil, 0o644)
		<-ctx.Done()
	case "service":
		var ring bytes.Buffer
		processes := filepath.Join(os.Getenv(abi.EnvHost), "processes")
		fmt.Println("born as", os.Getenv(abi.EnvProcess), "of", os.Getenv(abi.EnvService), "in", os.Getenv("REGION"))
		err = errors.Join(
			binary.Write(&ring, binary.NativeEndian, abi.Ring{Pid: uint64(os.Getpid())}),
			os.MkdirAll(processes, 0o755),
			os.WriteFile(filepath.Join(processes, fmt.Sprintf("%016x.ring", os.Getpid())), ring.Bytes(), 0o644))
		<-ctx.Done()
		fmt.Println("drained")
	default:
		stop()
		os.Exit(m.Run())
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

const sample = `clusters: [{name: us}, {name: eu, recorders: 1}]
links: [{between: [us, eu], delay: 40ms}]
hosts: [{name: us-1, cluster: us}, {name: eu-1, cluster: eu}]
processes:
  - {name: booking-1, service: booking, host: us-1, command: [SELF, service], env: {REGION: us}}
  - name: browser
    host: eu-1
    record: false
    command: [sh, -c, 'setsid sleep 600 & echo $! $REPRISE_HOST; exec sleep 600']
`

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func up(t *testing.T, d Dir, text string, o Options) error {
	o.Program, o.Topology = must.Get(os.Executable()), filepath.Join(t.TempDir(), "fleet.yaml")
	check(os.WriteFile(o.Topology, []byte(strings.ReplaceAll(text, "SELF", o.Program)), 0o644))
	t.Cleanup(func() {
		_ = d.Down(context.Background(), t.Output())
	})
	return d.Up(t.Context(), o, t.Output())
}

func node(d Dir, name string) Node {
	nodes := must.Get(d.Nodes())
	return nodes[slices.IndexFunc(nodes, func(n Node) bool { return n.Name == name })]
}

func eventually(t *testing.T, what string, ok func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !ok(); time.Sleep(poll) {
		if time.Now().After(deadline) {
			t.Fatal("never happened:", what)
		}
	}
}

func output(n Node) string { return string(must.Get(os.ReadFile(n.Stdout))) }

func gone(pid int) bool {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	return err != nil || bytes.Contains(stat, []byte(") Z "))
}

func TestWholeLife(t *testing.T) {
	t.Parallel()
	d := Dir(t.TempDir())
	check(up(t, d, sample, Options{}))
	if err := up(t, d, sample, Options{}); err == nil || !strings.Contains(err.Error(), "already up") {
		t.Errorf("a second up: %v", err)
	}

	for _, name := range []string{"booking-1", "agent-us-1", "recorder-eu-1"} {
		before := node(d, name)
		check(syscall.Kill(before.Pid, syscall.SIGKILL))
		eventually(t, name+" restarts", func() bool { n := node(d, name); return n.Running && n.Pid != before.Pid })
	}
	booking := node(d, "booking-1")
	eventually(t, "the second life begins", func() bool { return len(rings(booking.HostDir)) == 2 })
	orphan, err := strconv.Atoi(strings.TrimSpace(output(node(d, "browser"))))
	if err != nil {
		t.Fatal("an outside peer was given a host folder:", err)
	}
	if a, b := must.Get(filepath.EvalSymlinks(booking.HostDir+"/listeners")), must.Get(filepath.EvalSymlinks(node(d, "agent-eu-1").HostDir+"/listeners")); a != b {
		t.Errorf("hosts have their own listeners: %s and %s", a, b)
	}

	check(syscall.Kill(booking.Pid, syscall.SIGSTOP))
	check(d.Down(t.Context(), t.Output()))
	if got, want := output(booking), "born as booking-1 of booking in us\nborn as booking-1 of booking in us\ndrained\n"; got != want {
		t.Errorf("stdout is %q, want %q", got, want)
	}
	for _, n := range append(must.Get(d.Nodes()), Node{Name: "orphan", Pid: orphan}) {
		if n.Running || !gone(n.Pid) {
			t.Errorf("%s outlived down", n.Name)
		}
	}
	if hosts := filepath.Dir(booking.HostDir); hosts != d.path("hosts") && exists(hosts) {
		t.Errorf("%s outlived down", hosts)
	}

	first := must.Get(os.ReadFile(d.Config()))
	check(up(t, d, sample, Options{}))
	if !bytes.Equal(first, must.Get(os.ReadFile(d.Config()))) {
		t.Error("the config changed between runs")
	}
	if n := len(rings(node(d, "booking-1").HostDir)); n != 3 {
		t.Errorf("%d rings, want the two that no agent drained, and a new one", n)
	}
	check(d.Down(t.Context(), t.Output()))
	if err := up(t, d, strings.Replace(sample, "recorders: 1", "recorders: 3", 1), Options{}); err == nil {
		t.Error("old data was given to other recorders")
	}
}

func TestKilledSupervisorLeavesNoNode(t *testing.T) {
	t.Parallel()
	d := Dir(t.TempDir())
	check(up(t, d, sample[:strings.Index(sample, "  - name: browser")], Options{}))
	pid, _ := d.supervisor()
	check(syscall.Kill(pid, syscall.SIGKILL))
	check(d.Down(t.Context(), t.Output()))
	for _, n := range must.Get(d.Nodes()) {
		eventually(t, n.Name+" dies", func() bool { return gone(n.Pid) })
	}
	if hosts := must.Get(d.plan()).HostsIn; hosts != d.path("hosts") && exists(hosts) {
		t.Errorf("%s outlived down", hosts)
	}
}

func TestFailedStartStopsEverything(t *testing.T) {
	t.Parallel()
	d := Dir(t.TempDir())
	if up(t, d, strings.Replace(sample, "[SELF, service]", `[sh, -c, "echo no licence >&2; exit 1"]`, 1), Options{}) == nil {
		t.Fatal("up succeeded")
	}
	if log := string(must.Get(os.ReadFile(d.path(logFile)))); !strings.Contains(log, "booking-1 keeps failing") || !strings.Contains(log, "no licence") {
		t.Errorf("the log does not say why:\n%s", log)
	}
	for _, n := range must.Get(d.Nodes()) {
		if !gone(n.Pid) {
			t.Errorf("%s is still running", n.Name)
		}
	}
}

func TestLinks(t *testing.T) {
	t.Parallel()
	d := Dir(t.TempDir())
	check(up(t, d, sample, Options{}))
	state := func(c LinkChange, after time.Duration) string {
		must.Get(d.ChangeLink(c))
		links, at := must.Get(config.ReadLinks(d.path(linksFile))), time.Now().Add(after)
		delay, there := links.Between("us", "eu", at)
		_, back := links.Between("eu", "us", at)
		return fmt.Sprint(delay, there, back)
	}
	for _, c := range []struct {
		change LinkChange
		after  time.Duration
		want   string
	}{
		{LinkChange{From: "us", To: "eu", Cut: true}, time.Hour, "40ms true true"},
		{LinkChange{From: "eu", To: "us", OneWay: true}, 0, "40ms true false"},
		{LinkChange{From: "eu", To: "us", Cut: true, For: time.Hour}, 0, "40ms true true"},
		{LinkChange{From: "eu", To: "us", Cut: true, For: time.Hour}, time.Hour, "40ms false false"},
	} {
		if got := state(c.change, c.after); got != c.want {
			t.Errorf("%v after %+v: %s, want %s", c.after, c.change, got, c.want)
		}
	}
	if _, err := d.ChangeLink(LinkChange{From: "us", To: "mars", Cut: true}); err == nil {
		t.Error("cut a link to nowhere")
	}
}

func TestMachinesAgreeAndShareTheWork(t *testing.T) {
	t.Parallel()
	keys := t.TempDir()
	check(config.Keys(keys).Generate())
	network := fmt.Sprintf("127.%d.%d", 1+os.Getpid()>>8%100, os.Getpid()%256)
	spread := strings.ReplaceAll(`machines: [{name: a, address: NET.1}, {name: b, address: NET.2}]
first_port: 9400
clusters: [{name: us, machines: [a, b]}, {name: eu, recorders: 1, machines: [b]}]
hosts: [{name: us-1, cluster: us}, {name: eu-1, cluster: eu}]
processes: [{name: p, host: eu-1, command: [SELF, service]}]
`, "NET", network)
	var configs []string
	for machine, want := range map[string]string{"a": "recorder-us-1 recorder-us-3 agent-us-1", "b": "recorder-us-2 recorder-eu-1 agent-eu-1 p"} {
		d := Dir(t.TempDir())
		check(up(t, d, spread, Options{Machine: machine, Keys: keys}))
		var got []string
		for _, n := range must.Get(d.Nodes()) {
			got = append(got, n.Name)
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%s runs %v, want %s", machine, got, want)
		}
		configs = append(configs, string(must.Get(os.ReadFile(d.Config()))))
	}
	if configs[0] != configs[1] || !strings.Contains(configs[0], network+".2:9402") {
		t.Errorf("the machines' configs:\n%s\n%s", configs[0], configs[1])
	}
}

// Scripts read every node's fields without looking at its kind.
func TestEveryNodeHasTheSameFieldsInJSON(t *testing.T) {
	var fields map[string]any
	check(json.Unmarshal(must.Get(json.Marshal(Node{Kind: Recorder})), &fields))
	for _, name := range strings.Fields("name kind cluster host pid stdout data_dir host_dir") {
		if _, ok := fields[name]; !ok {
			t.Errorf("a recorder has no %s", name)
		}
	}
}
