package seal_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/seal"
)

// upload has the hosts upload what a verdict wants, and returns how many frames that is.
func (w *world) upload(v *seal.Verdict, to int64) (frames int) {
	for _, wanted := range v.WantedUploads(1, to) {
		h := w.hosts[slices.IndexFunc(w.hosts, func(h *host) bool { return h.name == wanted.Host.Name })]
		h.uploads = append(h.uploads, wanted.Uploads...)
		frames += len(wanted.Uploads)
	}
	return frames
}

func (s *storm) runUntil(w weather, end int64) {
	for s.now < end {
		s.step(w)
	}
}

// exact counts the events up to a time that a partial window would hold.
func (w *world) exact(e seal.Evidence, to int64) (events int64) {
	v := seal.Judge(e)
	closure, stored := v.Closure(1, to), w.twin(v).stored
	for _, e := range w.history {
		if stored[e.of.ID][e.Seq] && !e.lost && e.Time <= closure.Through(e.of.ID, e.segment) {
			events++
		}
	}
	return events
}

// changed returns the evidence with a change to a copy of each summary.
func changed(e seal.Evidence, change func(*format.Summary)) seal.Evidence {
	for i, s := range e.Summaries {
		e.Summaries[i], _ = format.ParseSummary(s.Encode())
		change(e.Summaries[i])
	}
	return e
}

func TestUploadsSaveAsMuchAsKeepingEveryPayload(t *testing.T) {
	const end = 100 * second
	var without, with, all, uploaded, runs atomic.Int64
	eachStorm(t, []uint64{0}, func(s *storm) error {
		s.caches = true
		s.runUntil(harsh, end)
		s.runUntil(calm, end+70*second)
		v := seal.Judge(s.evidence(0))
		frames, looksAhead := s.upload(v, end), v.MayUpload(1, end)
		before := s.exact(s.evidence(0), end)
		s.runUntil(calm, s.now+30*second)
		if _, err := s.sample(seal.Judge(s.evidence(0)), 1); err != nil {
			return err
		}
		after := s.exact(s.evidence(0), end)
		best := s.exact(changed(s.evidence(0), func(summary *format.Summary) {
			for _, r := range summary.Reports {
				for i := range r.Runs {
					r.Runs[i] = *r.Runs[i].AsKept()
					if r.Runs[i].From <= end {
						runs.Add(1)
					}
				}
			}
		}), end)
		if after < best {
			return fmt.Errorf("%d events are exact, and %d would be if every payload were kept", after, best)
		}
		if after > before && !slices.ContainsFunc(s.hosts, func(h *host) bool { return looksAhead[hostid.ID{Cluster: h.cluster, Name: h.name}] }) {
			return fmt.Errorf("nobody would have looked for the uploads that saved %d events", after-before)
		}
		without.Add(before)
		with.Add(after)
		uploaded.Add(int64(frames))
		all.Add(int64(slices.IndexFunc(s.history, func(e *event) bool { return e.Time > end })))
		return nil
	})
	t.Logf("of %d events, %d are exact without uploads, and %d with those of %d runs in %d", all.Load(), without.Load(), with.Load(), uploaded.Load(), runs.Load())
	if with.Load() <= without.Load() {
		t.Error("uploads saved nothing")
	}
}

// Uploads that come during a storm may be needless, or be lost themselves.
func TestUploadsSealNothingFalseAndUnsealNothing(t *testing.T) {
	eachStorm(t, []uint64{0}, func(s *storm) error {
		s.caches, s.uploads = true, true
		_, err := s.blow(harsh, 60*second, 0)
		return err
	})
}

// Host a is lost. One of its processes had read a write of the other's that is not stored, and host b had read from the first.
func TestReadersUploadWhatALostHostWouldHaveHadTo(t *testing.T) {
	reads := func(sender format.ProcessID, seq uint64) format.Heard {
		return format.Heard{Sender: sender, Highest: seq, FirstNeeded: seq, LastNeeded: seq}
	}
	unstored, relay, reader := born(7, "a", 10, 50), born(8, "a", 150, 200, reads(7, 12)), born(9, "b", 150, 300, reads(8, 5))
	relay.Runs[1].Frame, reader.Runs[1].Frame = format.Hash{8}, format.Hash{9}
	f := newFleet("a", "b")
	f.say("a", 1, 100, unstored, relay)
	f.say("b", 1, 1000, reader)
	asked := func() (hosts []string) {
		for _, w := range f.judge(0).WantedUploads(1, 500) {
			hosts = append(hosts, w.Host.Name)
		}
		return hosts
	}
	if hosts := asked(); !slices.Equal(hosts, []string{"a"}) {
		t.Errorf("while it is only late, %v are asked", hosts)
	}
	f.Roster = f.Roster.Fence("a", 100)
	if hosts := asked(); !slices.Equal(hosts, []string{"a", "b"}) {
		t.Errorf("once it is fenced, %v are asked", hosts)
	}
}
