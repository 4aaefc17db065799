package fleet

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

func sealedThrough(f *fleet) time.Time {
	return one[struct {
		SealedThrough time.Time `json:"sealed_through"`
	}](f, f.ok("status")).SealedThrough
}

// An inventory is as `pull` and `check` give it.
type inventory struct {
	Name                string
	Hosts, Unreplayable []string
}

func (f *fleet) inventoriesOf(w window) []inventory {
	return one[struct{ Inventories []inventory }](f, f.ok("check", w.path)).Inventories
}

// lacksByName waits until a span is refused with a hole for each of some processes, and for no other.
func (f *fleet) lacksByName(s span, names ...string) {
	f.Helper()
	f.eventually(fmt.Sprint("holes name just ", names), func() bool {
		refusal, _ := f.refused(s, "--wait", "1s")
		var holes []struct{ Process string }
		text, err := json.Marshal(refusal.Holes)
		f.must(err)
		f.must(json.Unmarshal(text, &holes))
		var named []string
		for _, h := range holes {
			named = append(named, h.Process)
		}
		slices.Sort(named)
		return slices.Equal(slices.Compact(named), slices.Sorted(slices.Values(names)))
	})
}

func (f *fleet) touch(name string) { f.must(os.WriteFile(f.path(name), nil, 0o644)) }

// Each of these lives begins and ends while the agent is frozen, and leaves nothing in the host folder.
func TestALifeThatLeavesNoTraceIsMissingByName(t *testing.T) {
	t.Parallel()
	f := &fleet{T: t, dir: t.ArtifactDir()}
	recorded := "exec " + program("job") + " " + f.path("never")
	lives := map[string]string{
		"stock":       "exec " + program("job-stock") + " " + f.path("end"),
		"astray":      "REPRISE_HOST=" + f.path("no-agent") + " exec " + program("job") + " " + f.path("end"),
		"deleted":     "exec " + program("job") + " " + f.path("end"),
		"only-killed": recorded,
	}
	topology := "checkpoint_every: 4s\nclusters: [{name: us, recorders: 1}]\nhosts: [{name: us-1, cluster: us}]\nprocesses:\n"
	script := func(name, text string) { f.must(os.WriteFile(f.path(name+".sh"), []byte(text), 0o644)) }
	for name := range lives {
		script(name, recorded)
		topology += fmt.Sprintf("  - {name: %s, host: us-1, command: [/bin/sh, %s]}\n", name, f.path(name+".sh"))
	}
	f.start(topology)
	before := f.pull(next(blur))
	if got := f.inventoriesOf(before); len(got) != 1 || got[0].Name != "up" || !slices.Equal(got[0].Hosts, []string{"us-1"}) {
		t.Errorf("the window names the inventories %+v", got)
	}

	agent := f.node("agent-us-1")
	f.signal(syscall.SIGSTOP, agent)
	for name, text := range lives {
		script(name, text)
	}
	f.restart(syscall.SIGKILL, f.services()...)
	for name := range lives {
		f.eventually(name+" works again", func() bool { return strings.Count(f.read(f.node(name).Stdout), "working") == 2 })
		script(name, recorded)
	}
	during := next(blur)
	time.Sleep(time.Until(during.To))
	f.deleteRingOf(f.node("deleted"))
	f.touch("end")
	for _, name := range []string{"stock", "astray", "deleted"} {
		f.eventually(name+" has a third life", func() bool { return strings.Count(f.read(f.node(name).Stdout), "working") == 3 })
	}
	f.restart(syscall.SIGKILL, agent)

	f.lacksByName(during, "stock", "astray", "deleted")
	f.pull(before.span)
	back := time.Now()
	f.eventually("later time is sealed", func() bool { return sealedThrough(f).After(back) })
}

func (f *fleet) deleteRingOf(n node) {
	descriptors, err := filepath.Glob(fmt.Sprintf("/proc/%d/map_files/*", n.Pid))
	f.must(err)
	for _, descriptor := range descriptors {
		if path, _ := os.Readlink(descriptor); strings.HasSuffix(path, ".ring") { // others may have gone
			files, err := filepath.Glob(strings.TrimSuffix(path, "ring") + "*")
			f.must(err)
			for _, file := range files {
				f.must(os.Remove(file))
			}
			return
		}
	}
	f.Fatalf("%s has no ring", n.Name)
}

func TestAServiceThatCannotReplayIsNamedAndTheRestIsSealed(t *testing.T) {
	t.Parallel()
	f := &fleet{T: t, dir: t.ArtifactDir()}
	f.start(fmt.Sprintf(`checkpoint_every: 4s
clusters: [{name: us, recorders: 1}]
hosts: [{name: us-1, cluster: us}]
processes:
  - {name: exact, host: us-1, command: [%[1]s, never]}
  - {name: library, host: us-1, command: [%[2]s, never]}
  - {name: listed, host: us-1, command: [%[1]s, never], replay: false}
`, program("job"), program("job-messages")))
	f.ok("mode", "set", "off", "--service", "listed")
	f.awaitLevel("listed", "missing")

	s, path := next(blur), f.path("window")
	got := one[struct {
		State       string
		Inventories []inventory
		Missing     []gap
	}](f, f.ok(s.pull(path, "--wait", patience.String())...))
	if got.State != "sealed" || len(got.Inventories) != 1 || !slices.Equal(got.Inventories[0].Unreplayable, []string{"library", "listed"}) {
		t.Errorf("the window is %+v", got)
	}
	for name, level := range map[string]string{"library": "messages", "listed": "missing"} {
		if !slices.ContainsFunc(got.Missing, func(g gap) bool { return g.Process == name && g.Level == level }) {
			t.Errorf("no gap says that %s is at the level %s: %+v", name, level, got.Missing)
		}
	}
	f.ok("replay", path)
	f.refused(s, "--process", "library")
}

func TestAnAgentWithNoInventoryNamesTheChoices(t *testing.T) {
	t.Parallel()
	f := &fleet{T: t, dir: t.ArtifactDir()}
	for _, flags := range [][]string{nil, {"--inventory", "nomad"}, {"--inventory", "systemd:"}} {
		a := f.exits(2, append([]string{"agent", "--host", "a", "--cluster", "us", "--data-dir", f.path("data"), "--host-dir", f.path("host")}, flags...)...)
		for _, choice := range []string{"kubernetes", "systemd:GLOB", "self"} {
			if !strings.Contains(a.String(), choice) {
				t.Errorf("%v does not name %s", a, choice)
			}
		}
	}
}
