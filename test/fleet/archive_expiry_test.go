package fleet

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// A fleet runs four times, three hours apart, and keeps windows for a minute. The first run expires before there
// is an archive. The third expires once it is copied.
func TestTheArchiveGivesWhatHasExpiredAndListsWhatItLacks(t *testing.T) {
	t.Parallel()
	b, f, ip := newBucket(t), &fleet{T: t, dir: t.ArtifactDir()}, loopback()
	b.start(f)
	topology := func(run int, archive string) string {
		return fmt.Sprintf(`{checkpoint_every: 4s, cut_every: 100ms, keep_for: 1m, %[1]s
clusters: [{name: us, recorders: 1, clock_offset: %[2]dh}], hosts: [{name: us-1, cluster: us, clock_offset: %[2]dh}],
processes: [{name: server, host: us-1, command: [%[3]s, serve, server, "http://%[4]s.1:7001"]},
  {name: caller, host: us-1, command: [%[3]s, call, caller, "http://%[4]s.1:7001"]}]}`, archive, 3*run, program("peer"), ip)
	}
	restart := func(run int, archive string) {
		f.down()
		for _, n := range f.nodes("") { // as after a reboot, the fleet's time is then taken from the wall clocks
			f.must(os.RemoveAll(filepath.Join(n.DataDir, "clock")))
		}
		f.must(os.WriteFile(f.path("topology.yaml"), []byte(topology(run, archive)), 0o644))
		f.up()
	}
	recordSome := func(run int, name string) window {
		from := time.Now().Add(time.Duration(3*run)*time.Hour + blur).Truncate(time.Millisecond)
		w := window{span{From: from, To: from.Add(time.Second)}, f.path(name)}
		f.ok(w.pull(w.path, "--fleet-time", "--wait", patience.String())...)
		return w
	}
	awaitExpiry := func(w window) {
		f.eventually("a window expires on the recorder", func() bool {
			config := strings.Replace(f.read(f.path("fleet/config.yaml")), "\narchive:", "\n#archive:", 1)
			f.must(os.WriteFile(f.path("fleet/no-archive.yaml"), []byte(config), 0o600))
			return strings.Contains(f.run(w.pull(f.path("probe"), "--fleet-time", "--config", f.path("fleet/no-archive.yaml"))...).stderr, "has expired")
		})
	}

	f.start(topology(0, ""))
	lost := recordSome(0, "lost")
	restart(1, "")
	awaitExpiry(lost)
	restart(2, b.setting()+",")
	copied := recordSome(2, "copied")
	f.awaitCopy(copied.To)
	restart(3, b.setting()+",")
	awaitExpiry(copied)

	f.ok(copied.pull(f.path("again"), "--fleet-time")...)
	if before, after := f.ok("events", copied.path), f.ok("events", f.path("again")); before.stdout == "" || before.stdout != after.stdout {
		t.Errorf("the window has changed: %v\n%v", before, after)
	}
	f.ok("replay", f.path("again"))
	if a := f.run(lost.pull(f.path("none"), "--fleet-time")...); a.code != 1 || !strings.Contains(a.stderr, "expired") {
		t.Errorf("time that the archive lacks: %v", a)
	}
	gaps := f.status().Clusters[0].Archive.Gaps
	if len(gaps) != 1 || gaps[0].From.After(lost.From) || gaps[0].To.Before(lost.To) || gaps[0].To.After(copied.From) || !strings.Contains(f.run("status").stdout, "it lacks") {
		t.Errorf("the gaps are %v, and %v was lost", gaps, lost.span)
	}
}
