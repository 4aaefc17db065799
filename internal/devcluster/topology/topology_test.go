package topology

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

const sample = `checkpoint_every: 60s
clusters: [{name: us, recorders: 1}, {name: eu}]
links: [{between: [us, eu], delay: 40ms}]
hosts:
  - {name: us-1, cluster: us, clock_offset: -100ms}
  - {name: eu-1, cluster: eu, clock_offset: 0}
processes:
  - name: booking-us-1
    host: us-1
    command: [./booking, -listen, "127.0.0.1:7001", -workers, 4]
    env: {REGION: us, LIMIT: 5}
    workdir: ./run
  - name: browser
    host: eu-1
    command: [sh]
    record: false
`

func load(t testing.TB, text, machine string) (*Topology, string, error) {
	dir := t.TempDir()
	for name, content := range map[string]string{"fleet.yaml": text, "booking": "#!/bin/sh\n"} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(content), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	top, err := Load(filepath.Join(dir, "fleet.yaml"), machine)
	return top, dir, err
}

func TestDefaultsAndPaths(t *testing.T) {
	top, dir, err := load(t, sample, "")
	if err != nil {
		t.Fatal(err)
	}
	booking, browser := top.Processes[0], top.Processes[1]
	if booking.Command[0] != filepath.Join(dir, "booking") || booking.Workdir != filepath.Join(dir, "run") ||
		booking.Service != "booking" || booking.Env["LIMIT"] != "5" || !booking.Recorded() {
		t.Errorf("booking: %+v", booking)
	}
	if !filepath.IsAbs(browser.Command[0]) || browser.Recorded() {
		t.Errorf("browser: %+v", browser)
	}
	if top.Clusters[1].Recorders != 3 || top.Hosts[0].ClockOffset != -100*time.Millisecond {
		t.Errorf("%+v", top)
	}
}

func TestMistakesHaveLines(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{"workdir", "work_dir", `:12: unknown field "work_dir"`},
		{"40ms", "forty", `:3: "forty" is not a duration`},
		{"40ms", "", ":3: delay is empty"},
		{"-workers, 4", "-sink, null", ":10: YAML takes null for no value"},
		{"40ms", "-1s", ":3: a delay cannot be negative"},
		{"recorders: 1", "recorders: 0", ":2: a cluster needs from 1"},
		{"recorders: 1", "recorders: few", `:2: "few" is not a whole number`},
		{"recorders: 1", "recorders: 1, groups: 0", ":2: a cluster needs from 1 to 64 groups"},
		{"[us, eu]", "[us, ap]", `:3: unknown cluster "ap"; choose from us, eu`},
		{"[us, eu]", "[us]", ":3: a link is between two"},
		{"cluster: eu", "cluster: europe", `:6: unknown cluster "europe"`},
		{"host: eu-1", "host: eu-2", `:14: unknown host "eu-2"`},
		{"    host: eu-1\n", "", ":13: a host is needed here"},
		{"name: browser", "name: booking-us-1", `:13: duplicate process name "booking-us-1", first used on line 8`},
		{"name: browser", "name: agent-us-1", ":13: \"agent-us-1\" is the name of an agent"},
		{"name: browser", "name: ../browser", ":13: bad process name"},
		{"./booking", "./bookings", ":10: cannot run ./bookings"},
		{"[sh]", "sh -c true", ":15: expected a list"},
		{"[sh]", "[]", `:15: process "browser" needs a command`},
		{"REGION", "REPRISE_HOST", ":11: the variable"},
		{"record: false", "record: maybe", `:16: "maybe" is not true or false`},
		{"links:", "machines: [{name: a}]\nlinks:", ":3: this fleet is spread"},
	} {
		_, _, err := load(t, strings.Replace(sample, c.old, c.new, 1), "")
		if err == nil || !strings.Contains(err.Error(), "fleet.yaml"+c.want) {
			t.Errorf("with %q: got %v, want %s", c.new, err, c.want)
		}
	}
}

func TestOnlyThisMachinesProgramsNeedExist(t *testing.T) {
	const spread = `machines: [{name: a}, {name: b, address: 10.0.0.2}]
clusters: [{name: us, machines: [a, b]}]
hosts: [{name: us-1, cluster: us}, {name: us-2, cluster: us, machine: b}]
processes: [{name: p, host: us-2, command: [/only/on/b]}]
`
	top, _, err := load(t, spread, "a")
	if err != nil || top.Hosts[0].Machine != "a" || top.Machines[0].Address != "a" || top.FirstPort != 7400 {
		t.Errorf("on a: %+v, %v", top, err)
	}
	if _, _, err := load(t, spread, "b"); err == nil || !strings.Contains(err.Error(), ":4: cannot run /only/on/b") {
		t.Errorf("on b: %v", err)
	}
}

func FuzzLoad(f *testing.F) {
	f.Add(sample)
	f.Fuzz(func(t *testing.T, text string) { _, _, _ = load(t, text, "") })
}
