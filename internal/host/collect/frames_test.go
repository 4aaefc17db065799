package collect_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/hostdir/hostdirtest"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/shim/abi"
)

type frames map[format.Hash][]byte

func (f frames) Add(frame *format.Frame, _, _ int64) format.Hash {
	chunk := frame.Encode()
	f[format.Sum(chunk)] = chunk
	return format.Sum(chunk)
}

func (frames) Miss(*format.Frame, int64, int64) {}

func (frames) Flushed(*format.Summary) {}

const noFrame = "no frame"

// wantFrames flushes, and compares the bytes in the frame of each run.
func (h *host) wantFrames(want ...string) {
	h.t.Helper()
	var got []string
	report := h.flush().Reports[0]
	for _, run := range report.Runs {
		if run.Frame.IsZero() {
			got = append(got, noFrame)
			continue
		}
		var said []string
		var frame format.Frame
		must.Do(h.t, frame.ParseOf(h.cache.(frames)[run.Frame], report.ID, run.First, run.Last))
		ok(h.t, frame.Each(func(r *abi.Record) error {
			b := format.StoredBytes(r)
			if r.Kind == abi.Part {
				_, b = format.ShownPart(r, r.Seq)
			}
			said = append(said, string(b))
			return nil
		}))
		got = append(got, strings.Join(said, " "))
	}
	if diff := cmp.Diff(want, got); diff != "" {
		h.t.Error(diff)
	}
}

func newCachingHost(t *testing.T) (*host, *hostdirtest.Process) {
	h := newHost(t)
	h.cache = frames{}
	p := h.start("a")
	h.restart(h.drain())
	return h, p
}

func read(p *hostdirtest.Process, payload string) {
	p.Cache(payload)
	p.Add(abi.Record{Kind: abi.Read, Flags: abi.Tagged, Peer: 9, Sent: 9, Result: int64(len(payload))})
}

func TestEachRunHasAFrameWithItsBytes(t *testing.T) {
	h, p := newCachingHost(t)
	long := strings.Repeat("0123456789", abi.CacheBlock/4)
	read(p, long)
	p.Add(abi.Record{Kind: abi.Read, Flags: abi.Kept, Result: 4, Data: []byte("\x04\x00\x00\x00kept")})
	p.Cache("cut short")
	p.Add(abi.Record{Kind: abi.Write, Result: 3})
	p.Cache("refused")
	p.Add(abi.Record{Kind: abi.Syscall, Op: 1, Result: -32})
	p.Cache("head")
	message := p.Add(abi.Record{Kind: abi.Deliver})
	p.CachePart(message.Seq, "part")
	p.Checkpoint()
	read(p, "next")
	p.CachePart(message.Seq, "early")
	h.wantFrames(long+" kept cut head part", "next early")

	p.CachePart(message.Seq, "late")
	p.Add(tick)
	h.wantFrames("late")
}

func TestARunThatLostAnyBytesHasNoFrameAndNoHole(t *testing.T) {
	for name, lose := range map[string]func(*hostdirtest.Process){
		"a part":       (*hostdirtest.Process).DropFromCache,
		"an entry":     func(p *hostdirtest.Process) { p.Add(abi.Record{Kind: abi.Deliver}) },
		"a torn entry": func(p *hostdirtest.Process) { p.CachePart(1, "torn"); p.Header.Cache.Head-- },
	} {
		t.Run(name, func(t *testing.T) {
			h, p := newCachingHost(t)
			read(p, "before")
			lose(p)
			p.Add(tick)
			h.wantFrames(noFrame)
			if gap := h.last().Reports[0].Gap; gap != nil {
				t.Errorf("the log has a gap: %+v", gap)
			}
			read(p, "after")
			h.wantFrames("after")
		})
	}
}

func TestAFlushThatIsRepeatedMakesItsFramesAgain(t *testing.T) {
	h, p := newCachingHost(t)
	read(p, "first")
	h.failWith(func(step string) error { return errors.New(step) })
	if h.collector.Flush(t.Context()) == nil {
		t.Fatal("the flush did not fail")
	}
	h.failWith(nil)
	h.restart(h.last())
	read(p, "second")
	h.wantFrames("first second")
}
