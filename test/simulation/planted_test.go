//go:build planted

package simulation

import (
	"context"
	"strings"
	"testing"
)

// A bug, planted in the product, must fail some seed with the complaint that is given. Each quotes
// the product's code, and costs a build, so they are not part of every run.
type bug struct {
	complaint string
	edits     []edit
}

var planted = map[string]bug{
	"a recorder never syncs": {"", []edit{
		{"store/disk/disk.go", "\tif err := d.packs.Sync(); err != nil {\n\t\treturn err\n\t}\n\tif err := d.commitCharged", "\tif err := d.commitCharged"},
	}},
	"a recorder acks 20 ms before it syncs": {"", []edit{
		{"store/disk/disk.go", "\tif err := d.packs.Sync(); err != nil {\n\t\treturn err\n\t}\n\tif err := d.commitCharged",
			"\ttime.AfterFunc(20*time.Millisecond, func() { d.writing.Lock(); defer d.writing.Unlock(); _ = d.packs.Sync() })\n\tif err := d.commitCharged"},
	}},
	"one disk is a quorum": {"", []edit{
		{"store/client/client.go", "return len(c.Recorders)/2 + 1", "return 1"},
	}},
	"the tail of a dead process is dropped": {"false s", []edit{
		{"host/collect/flush.go", "if m.Damaged || m.Exited || ring == nil {", "if m.Damaged || m.Exited || ring == nil || !f.views[id].alive {"},
	}},
	"the tail that a host lost is passed over": {"false seal", []edit{
		{"host/collect/bookmark.go", "\t\t\tc.saved.Promised = max(c.saved.Promised, last.Time+1)\n", "\t\t\tc.saved.Promised, c.saved.Lost = last.Time, \"\"\n"},
	}},
	"a host records before it is on the roster": {"false seal", []edit{
		{"host/agent/enrol.go", "\tvar r roster.Roster\n", "\tif last == nil {\n\t\treturn a.clock.Now(), true\n\t}\n\tvar r roster.Roster\n"},
	}},
	"a host that was never heard from is missing from the roster": {"false seal", []edit{
		{"seal/host.go", "\t\t\tif seen.IsFenced() && member.Until == 0 {\n", "\t\t\tif m.Stored[member.Host] == 0 {\n\t\t\t\tcontinue\n\t\t\t}\n\t\t\tif seen.IsFenced() && member.Until == 0 {\n"},
	}},
	"a new process is missing from its host's promise": {"false seal", []edit{
		{"host/collect/flush.go", "\t\tif ring.Alive() {\n", "\t\tif f.saved.Flushed && f.marks[id].Next == 0 && ring.Alive() && f.time/1e6%3 != 0 {\n\t\t\tcontinue\n\t\t}\n\t\tif ring.Alive() {\n"},
	}},
	"a promise does not raise the floor": {"false seal", []edit{
		{"host/collect/flush.go", "\t\t\tring.RaiseFloor(f.time)\n", ""},
	}},
	"events are ordered by wall clock": {"before the write that it read", []edit{
		{"query/inspect/order.go", "{ return stamp(k.segment, &k.Record) }", "{\ns := stamp(k.segment, &k.Record)\nif k.Wall != 0 { s.Time = k.Mono + k.Wall }\nreturn s\n}"},
	}},
	"a window is cut by wall clock": {"", []edit{
		{"window/cut.go", "c.Record.Time <= to; {", "c.Record.Time <= to && c.Record.Mono+c.Record.Wall <= to; {"},
	}},
	"a window lacks the senders that it needs": {"no replay of its epoch", []edit{
		{"seal/segment.go", "\t\t\tif h.LastNeeded == 0 {\n", "\t\t\tif true {\n"},
	}},

	// These were real.
	"a death ends a hole too soon": {"", []edit{
		{"host/collect/flush.go", "max(end.Time, gap.From, m.Died)", "max(end.Time, gap.From)"},
	}},
	"a read from a hole is one that the log denies": {"taken back", []edit{
		{"seal/segment.go", "case hole != nil &&", "case false && hole != nil &&"},
	}},
	"an end is invented from an old spool": {"the sealed span", []edit{
		{"host/collect/bookmark.go", "if c.rings[r.ID] != nil {", "if true {"},
	}},
	"a majority gives a chunk up": {"nothing was destroyed", []edit{
		{"host/agent/ship.go", "census.Complete ||", "census.Answered >= a.cluster.Quorum() ||"},
	}},
	"a host that has only just joined has a past": {"nothing was destroyed", []edit{
		{"host/agent/enrol.go", "return a.markIfNew(r)", "forgotten = slices.ContainsFunc(r.Members, a.joinedAs)\nreturn a.markIfNew(r)"},
		{"host/agent/enrol.go", "\tvar r roster.Roster\n", "\tvar r roster.Roster\n\tvar forgotten bool\n"},
		{"host/agent/enrol.go", "last == nil && hostdir.Unused(a.HostDir):", "last == nil && !forgotten:"},
	}},
}

// These show only when a host goes astray.
var plantedInClocks = map[string]bug{
	"a clock that has jumped is believed": {"", []edit{
		{"host/collect/clock.go", "\t\treturn errUnconfirmed\n", ""},
	}},
	"what was stamped ahead is taken once the clock is set back": {"", []edit{
		{"host/collect/clock.go", "cmp.Or(m.Astray, promised+1)", "cmp.Or(m.Astray, 0*promised)"},
	}},
	"what a fast clock spooled is shipped": {"", []edit{
		{"host/agent/ship.go", "return max(page.setBack, a.distrusted), nil", "return 0, nil"},
	}},
	"a host that was behind promises that time": {"before one of its causes", []edit{
		{"host/collect/clock.go", "case f.doubted == 0:", "case true:"},
	}},
	"a run-up may be out of order": {"before one of its causes", []edit{
		{"seal/segment.go", "\t\t\t\tv.checkOrder(s, disorder)\n", ""},
	}},
	"a clock never steps back": {"not resumed", []edit{
		{"fleettime/steer.go", "!v.votes && v.majorityBelow(", "false && v.majorityBelow("},
	}},
}

// These show only where a platform lists the services.
var plantedInInventories = map[string]bug{
	"the seal ignores the inventory": {"a listed life", []edit{
		{"seal/seal.go", "\tv.blockUninventoried()\n", ""},
	}},
	"time is sealed before it is stated": {"a listed life", []edit{
		{"seal/inventory.go", "\t\t\tv.blockUnstated(h, id, byIncarnation[id], settled)\n", ""},
	}},
	"a process is forgotten when it ends": {"nothing was destroyed", []edit{
		{"host/inventory/ledger.go", "p.Gone == 0 || p.Gone >= last {", "p.Gone == 0 {"},
	}},
}

func TestPlantedBugsInInventoriesAreCaught(t *testing.T) {
	catch(t, plantedInInventories, firstInventoried+*first)
}

func TestPlantedBugsAreCaught(t *testing.T) { catch(t, planted, *first) }

func TestPlantedBugsInClocksAreCaught(t *testing.T) { catch(t, plantedInClocks, firstAstray+*first) }

func catch(t *testing.T, bugs map[string]bug, first int) {
	seeds := make([]int, 4000)
	for i := range seeds {
		seeds[i] = first + i
	}
	for name, bug := range bugs {
		t.Run(name, func(t *testing.T) {
			ctx, caught := context.WithCancel(t.Context())
			defer caught()
			tried := 0
			runEach(ctx, build(t, bug.edits...), seeds, func(seed int, output string, err error) {
				said := complaint(output)
				if tried++; err != nil && said != output && strings.Contains(said, bug.complaint) {
					t.Logf("caught after %d seeds, by seed %d: %.300s", tried, seed, said)
					caught()
				}
			})
			if ctx.Err() == nil {
				t.Errorf("%d seeds missed it", tried)
			}
		})
	}
}
