package cache_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/store/caches"
)

// flush tells the cache of a summary that has the latest run.
func (h *host) flush() {
	run := h.runs[len(h.runs)-1]
	run.Segment, run.From = 1, run.To-minute+1
	h.Flushed(&format.Summary{Since: run.To - minute, Time: run.To, Reports: []format.Report{{Process: h.process, Runs: []format.Run{run}}}})
}

func TestAHostNeverAccountsForARunThatItDidNotScan(t *testing.T) {
	const runs = 40
	h, dice := newHost(t, 1<<30), rand.New(rand.NewPCG(7, 0))
	// lacking returns the runs that a scan does not account for, having checked that it found the text in all the others.
	lacking := func() (lacks []int) {
		var hits []uint64
		q := caches.Query{Text: "order-42", From: 2, To: runs * minute, Hosts: []hostid.ID{h.process.HostID()}, HitsOnly: true}
		a := must.Get(h.reader.Search(t.Context(), q, func(hit caches.Hit) { hits = append(hits, hit.Seq) })).Accounts[h.process.HostID()]
		for i, run := range h.runs {
			if len(a.Unlisted(run.To, run.To))+len(a.Lacks[h.process.ID].Within(run.To, run.To)) > 0 {
				lacks = append(lacks, i)
			} else if !slices.Contains(hits, run.First) {
				t.Errorf("run %d is accounted for, and is no hit: %+v", i, a)
			}
		}
		return lacks
	}
	for i := range runs {
		if i == 10 { // as at the messages level, it has no frame
			h.runs = append(h.runs, format.Run{First: 110, Last: 119, To: 11 * minute})
		} else {
			h.add(read("order-42"))
		}
		h.flush()
		if i == 20 {
			h.held()
			h.stop()
			h.start(h.Options)
		}
	}
	if got := lacking(); !slices.Equal(got, []int{10}) {
		t.Errorf("it lacks the runs %v", got)
	}
	for range 12 {
		paths := must.Get(filepath.Glob(filepath.Join(h.Dir, "0*")))
		path := paths[dice.IntN(len(paths))]
		content := must.Get(os.ReadFile(path))
		content[dice.IntN(len(content))] ^= 1
		must.Do(t, os.WriteFile(path, content[:len(content)-dice.IntN(2)*dice.IntN(100)], 0o600))
		lacking()
	}
	if got := lacking(); len(got) < 5 || len(got) == runs {
		t.Errorf("after the damage it lacks the runs %v", got)
	}
}

func TestAReplayGetsOnlyItsReadsAndTheyNameTheRest(t *testing.T) {
	h := newHost(t, 1<<30)
	kept := noise(10_000)
	kept.Flags |= abi.Kept
	h.add(read("order-42"), kept)
	small := must.Get(format.ParseFrame(must.Get(h.reader.Frames(t.Context(), &h.process, h.runs))[0]))
	whole := must.Get(format.ParseFrame(must.Get(h.reader.WholeFrames(t.Context(), &h.process, h.runs))[0]))
	if len(small.Records) > 1000 || !bytes.Contains(small.Records, []byte("order-42")) || !bytes.Contains(whole.Records, kept.Data) {
		t.Errorf("the small frame has %d bytes, and the whole one %d", len(small.Records), len(whole.Records))
	}
	h.wantSearch("order-42", []uint64{10}, events(10, 19))
}
