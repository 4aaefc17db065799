package fleet

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// This test has the machine to itself.
func TestLargeFleetReplaysAcrossKillsAndADeploy(t *testing.T) {
	const processes = 120
	// Whether a gateway's requests queue under this load depends on the machine's speed, and one that takes all cores is rightly not exact.
	f := larkspur(t, processes, "outgrow_after: 0s")
	var slower []string
	if cores := runtime.NumCPU(); cores < 8 {
		slower = []string{"-rate", fmt.Sprint(15 * cores)}
	}
	finish := f.load(slower...)
	time.Sleep(2*epoch + time.Second) // so that the window needs nothing from the start of the run

	from := time.Now()
	time.Sleep(time.Second)
	for _, name := range []string{"booking-eu-1", "gateway-us-1", "pricing-ap-2", "ledger-us-1"} {
		f.restart(syscall.SIGKILL, f.node(name))
	}
	f.deploy("larkspur-v2")
	for batch := range slices.Chunk(f.services(), processes/8) {
		f.restart(syscall.SIGTERM, batch...)
	}
	for _, n := range f.services() {
		f.eventually(n.Name+" is deployed", func() bool { return strings.Contains(f.read(n.Stdout), "version=v2") })
	}
	time.Sleep(epoch)
	middle := since(from)
	time.Sleep(epoch)
	finish(true)

	w := f.pull(middle)
	f.down()
	services := f.services()
	f.must(os.RemoveAll(f.path("fleet/data"))) // the window must need nothing but itself
	f.must(os.Remove(f.path("larkspur")))
	for name, output := range f.replaysExactly(w, services) {
		if !strings.Contains(output, "msg=draining") || !strings.Contains(output, "version=v2") {
			t.Errorf("the replay of %s lacks its deploy", name)
		}
		if first, _, _ := strings.Cut(f.read(f.node(name).Stdout), "\n"); strings.Contains(output, first) {
			t.Errorf("%s was replayed from its birth, not from a checkpoint", name)
		}
	}
	if c := one[totals](f, f.ok("check", w.path)); c.WallClockInversions == 0 {
		t.Error("with clocks 200 ms apart, no message arrived before it was sent")
	}
}

// awaitAlarm waits until a ledger has noticed a double booking. It returns that ledger, and some text of its line.
func (f *fleet) awaitAlarm(double race) (ledger, alarm string) {
	f.Helper()
	alarm = `msg="DOUBLE BOOKING" shipment=` + double.Shipment
	f.eventually("a ledger notices", func() bool {
		ledgers := f.nodes("ledger-")
		i := slices.IndexFunc(ledgers, func(n node) bool { return strings.Contains(f.read(n.Stdout), alarm) })
		if i >= 0 {
			ledger = ledgers[i].Name
		}
		return i >= 0
	})
	return ledger, alarm
}

func TestDoubleBookingReplaysEveryTime(t *testing.T) {
	t.Parallel()
	f := larkspur(t, 12)
	time.Sleep(epoch)
	steady := f.load("-contested", "0")
	time.Sleep(2 * blur)
	race := f.collide()
	steady(true)
	ledger, alarm := f.awaitAlarm(race)
	w := f.pull(span{From: race.First.Sent.Add(-blur), To: time.Now().Add(blur)})
	// With no window, and a time that is an epoch too early, the history is found all the same.
	cold := f.ok("history", race.Shipment, "--around", race.First.Sent.Add(-epoch).Format(time.RFC3339Nano), "--gap", "1s", "-o", f.path("cold"))
	history := one[struct{ Events []struct{ Text string } }](f, cold)
	if !slices.ContainsFunc(history.Events, func(e struct{ Text string }) bool {
		return strings.Contains(e.Text, "msg=booked shipment="+race.Shipment)
	}) {
		t.Errorf("the history lacks the booking: %+v", history)
	}
	f.ok("check", f.path("cold"))
	f.down()
	for range 3 {
		if !strings.Contains(f.replaysExactly(w, f.services())[ledger], alarm) {
			t.Fatalf("the replay of %s lacks %s", ledger, alarm)
		}
	}

	// The rival was confirmed before the notice came, and both led to the alarm.
	type event struct{ ID, Text string }
	var booked []string
	var raised string
	for _, e := range list[event](f, f.ok("events", w.path, "--kind", "output")) {
		if strings.Contains(e.Text, alarm) {
			raised = e.ID
		} else if strings.Contains(e.Text, "msg=booked shipment="+race.Shipment) {
			booked = append(booked, e.ID)
		}
	}
	if len(booked) != 2 || raised == "" {
		t.Fatalf("events has the bookings %v and the alarm %q", booked, raised)
	}
	for _, cause := range booked {
		why := one[struct {
			Relation string
			Chain    []any
		}](f, f.ok("why", w.path, cause, raised))
		if why.Relation != "before" || len(why.Chain) == 0 {
			t.Errorf("why %s %s: %+v", cause, raised, why)
		}
	}
}

func TestTamperedWindowIsRefused(t *testing.T) {
	t.Parallel()
	f := larkspur(t, 12)
	finish := f.load()
	time.Sleep(epoch)
	w := f.pull(next(2 * time.Second))
	finish(true)
	f.down()
	f.ok("replay", w.path)

	var files []string
	f.must(filepath.WalkDir(w.path, func(path string, e fs.DirEntry, err error) error {
		if err == nil && e.Type().IsRegular() {
			files = append(files, path)
		}
		return err
	}))
	write := func(path string, content []byte) {
		f.must(os.RemoveAll(path))
		f.must(os.WriteFile(path, content, 0o644))
	}
	for i, path := range files {
		other := files[(i+1)%len(files)]
		mine, theirs := []byte(f.read(path)), []byte(f.read(other))
		altered := bytes.Clone(mine)
		altered[len(altered)/2] ^= 1
		// There are hundreds of chunks, so they take the three ways in turn.
		for way, how := range []string{"removed", "altered", "swapped"} {
			if isChunk := filepath.Dir(path) != w.path; isChunk && way != i%3 {
				continue
			}
			switch how {
			case "removed":
				f.must(os.Remove(path))
			case "altered":
				write(path, altered)
			case "swapped":
				write(path, theirs)
				write(other, mine)
			}
			for _, command := range []string{"check", "replay"} {
				if a := f.run(command, w.path, "--json"); a.code != 5 || !strings.HasPrefix(a.stdout, "{") {
					t.Fatalf("with %s %s, want exit 5 from %v", path, how, a)
				}
			}
			write(path, mine)
			write(other, theirs)
		}
	}
	t.Logf("tampered with each of %d files", len(files))
	f.ok("replay", w.path)
}

func TestRecordingOutlivesDown(t *testing.T) {
	t.Parallel()
	f := larkspur(t, 12)
	from := time.Now()
	f.load("-for", "3s")(false)
	f.down()
	firstRun := span{From: from, To: time.Now()}
	for _, n := range f.services() { // the run lasted at least until its last service stopped
		if info, err := os.Stat(n.Stdout); err == nil && info.ModTime().Before(firstRun.To) {
			firstRun.To = info.ModTime()
		}
	}

	f.up()
	from = time.Now()
	f.load("-for", "3s")(false)
	secondRun := since(from)
	w := f.pull(firstRun)
	f.proves(secondRun)
	f.replaysExactly(w, f.services())
}

func TestMistakeIsReportedBeforeAnythingStarts(t *testing.T) {
	f := &fleet{T: t, dir: t.ArtifactDir()}
	path := f.path("topology.yaml")
	f.must(os.WriteFile(path, []byte("clusters: [{name: us}]\nhosts:\n  - {name: a, cluster: eu}\n"), 0o644))
	if a := f.exits(1, "up", path, "--dir", f.path("fleet")); !strings.Contains(a.stderr, `topology.yaml:3: unknown cluster "eu"`) {
		t.Error(a)
	}
	if _, err := os.Stat(f.path("fleet")); err == nil {
		t.Error("the folder was made all the same")
	}
	if a := f.exits(1, "status", "--config", path); !strings.Contains(a.stderr, `topology.yaml:2: unknown field "hosts"`) {
		t.Error(a)
	}
}
