package instrument

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/store/caches"
	"reprise.dev/reprise/internal/window"
)

// cached is a payload cache in memory, for one process.
type cached struct {
	frames []*format.Frame
	missed int
}

func (c *cached) Add(frame *format.Frame, _, _ int64) format.Hash {
	c.frames = append(c.frames, must.Get(format.ParseFrame(frame.Encode())))
	return format.Hash{}
}

func (c *cached) Miss(*format.Frame, int64, int64) { c.missed++ }

func (*cached) Flushed(*format.Summary) {}

func (s searches) cacheHoldsWhatAReplayShows(t *testing.T) {
	events := map[uint64][]byte{}
	var parts, replayedParts [][]byte
	for _, frame := range s.cache.frames {
		must.Do(t, frame.Each(func(r *abi.Record) error {
			if r.Kind == abi.Part {
				_, part := format.ShownPart(r, r.Seq)
				parts = append(parts, part)
			} else {
				events[r.Seq] = format.StoredBytes(r)
			}
			return nil
		}))
	}
	must.Get(replay.Run(t.Context(), s.Window, replay.Options{
		Observe: func(_ *window.Segment, r *abi.Record, said []byte) error {
			if (r.PassesThroughCache() || r.Kind == abi.Read) && !bytes.Equal(events[r.Seq], said) {
				t.Errorf("event %d: cached %q, and replayed %q", r.Seq, events[r.Seq], said)
			}
			return nil
		},
		Parts: func(_ *window.Segment, _ *abi.Record, part []byte) error {
			replayedParts = append(replayedParts, slices.Clone(part))
			return nil
		},
	}))
	if s.cache.missed > 0 || len(parts) == 0 || !slices.EqualFunc(parts, replayedParts, bytes.Equal) {
		t.Errorf("%d runs were missed, or the %d cached parts are not the %d of a replay", s.cache.missed, len(parts), len(replayedParts))
	}
}

func (s searches) cacheFindsWhatAReplayFinds(t *testing.T) {
	for text := range strings.FieldsSeq(`grpc-metadata grpc-binary grpc-trailer silent-header read-in-halves masked-frame handler-zipped
		h1-zipped h2-zipped h1-streamed h2-request-trailer h2-path-end /counted? last-word reopened-stderr discarded nowhere
		lacks-a-host secretly-hostless h1-early-hint h2-early-hint turned-away`) {
		var hits []caches.Hit
		search := inspect.NewCachedSearch(text, s.cache.frames[0].Process, s.cache.frames[0].First, false)
		for _, frame := range s.cache.frames {
			hits = append(hits, must.Get(search.Add(frame))...)
		}
		last, left, err := search.Finish()
		must.Do(t, err)
		isHit := len(hits)+len(last) > 0
		isStray := slices.ContainsFunc(left.Opaque, func(o caches.Opaque) bool { return strings.Contains(o.Reason, "in no message") })

		isFound := false
		coverage := must.Get(s.Find(t.Context(), inspect.Search{Text: text}, func(some []inspect.Message) error {
			isFound = isFound || len(some) > 0
			return nil
		}))
		if isHit != isFound || isStray != strings.Contains(strings.Join(coverage.List(), " "), "in no message") {
			t.Errorf("%s: the cache gives %v and %+v, and a replay %v and %q", text, isHit, left, isFound, coverage.List())
		}
	}
}
