package inspect

import (
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/klauspost/compress/zstd"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

// A script is one process's events, and what a replay would show at each.
type script struct {
	*windowtest.Process
	b     *windowtest.Builder
	said  map[uint64]string
	parts map[uint64][]scriptedPart // by the event that they follow
	last  uint64

	inMetadata bool      // what is sought must be shown there, and not in the body
	listed     []Message // by every search
}

type scriptedPart struct {
	of   abi.Record
	text string
}

func newScript(t *testing.T) *script {
	b := windowtest.New(t)
	return &script{Process: b.Start("p", 1), b: b, said: map[uint64]string{}, parts: map[uint64][]scriptedPart{}}
}

func (s *script) add(r abi.Record, said string) uint64 {
	s.last = s.Add(r).Seq
	s.said[s.last] = said
	return s.last
}

func (s *script) part(head uint64, traits abi.PartTraits, text string) {
	s.parts[s.last] = append(s.parts[s.last], scriptedPart{abi.Record{Seq: head, FD: 5, Result: int64(traits), Data: []byte("GET /feed")}, text})
}

// search plays the segments to a finder each, the latest first, and returns the events found.
func (s *script) search(t *testing.T, w *window.Window, q Search) (found []uint64) {
	t.Helper()
	return s.searchWith(t, w, q, new(seams))
}

func (s *script) searchWith(t *testing.T, w *window.Window, q Search, seams *seams) (found []uint64) {
	t.Helper()
	in := New(w)
	for _, segment := range slices.Backward(w.Processes[0].Segments) {
		f := in.newFinder(q, map[*window.Segment]bool{segment: true}, seams)
		var err error
		for c := w.Records(segment); c.Next() && err == nil; {
			err = f.observe(segment, &c.Record, []byte(s.said[c.Record.Seq]))
			for _, p := range s.parts[c.Record.Seq] {
				if err == nil {
					err = f.part(segment, &p.of, []byte(p.text))
				}
			}
		}
		eventContents, err := f.finish(err)
		if err != nil {
			t.Fatal(err)
		}
		messages, err := in.unlinked(inTextOrder(eventContents, math.MaxInt64, math.MaxInt64))
		if err != nil {
			t.Fatal(err)
		}
		s.listed = append(s.listed, messages...)
		for _, m := range messages {
			shown := *m.Body + m.Decoded
			if s.inMetadata {
				shown = m.Metadata
			}
			if found = append(found, m.ID.Seq); !strings.Contains(shown, q.Text) {
				t.Errorf("%v is found for %q, and shows %q", m.ID, q.Text, shown)
			}
		}
	}
	slices.Sort(found)
	return found
}

func TestTextIsFoundHoweverItIsCut(t *testing.T) {
	for seed := range uint64(8) {
		rng, s := rand.New(rand.NewPCG(seed, 0)), newScript(t)
		const text = "abaab"
		var streams [2]string
		var want []uint64
		for epoch := int64(1); len(streams[0]) < 200; {
			if rng.IntN(4) == 0 {
				epoch++
				s.Checkpoint(epoch)
			}
			i, piece := rng.IntN(2), ""
			for range 1 + rng.IntN(4) {
				piece += string("ab"[rng.IntN(2)])
			}
			seq := s.add(abi.Record{Kind: abi.Read, Flags: abi.Kept, Op: syscall.SYS_READ, FD: int32(3 + i), Conn: uint64(1 + i)}, piece)
			if strings.Contains(streams[i][max(0, len(streams[i])-len(text)+1):]+piece, text) {
				want = append(want, seq)
			}
			streams[i] += piece
		}
		if got := s.search(t, s.b.Window(), Search{Text: text}); !slices.Equal(got, want) {
			t.Errorf("seed %d: found %v, want %v", seed, got, want)
		}
	}
}

func TestAStreamIsSearchedWhereverItBegan(t *testing.T) {
	s := newScript(t)
	read, write := abi.Record{Kind: abi.Read, Flags: abi.Kept | abi.Carrier, FD: 5}, abi.Record{Kind: abi.Write, Flags: abi.Carrier, Op: syscall.SYS_WRITE, FD: 5}
	request := s.add(abi.Record{Kind: abi.Deliver, FD: 5, Data: []byte("GET /feed")}, "head")
	reply := s.add(abi.Record{Kind: abi.Send, Flags: abi.Reply, FD: 5, Data: []byte("GET /feed")}, "head")
	s.part(reply, abi.Outgoing, "item 0")
	s.add(write, "")
	want := []uint64{reply}
	for epoch := range int64(2) {
		want = append(want, s.add(read, ""))
		s.part(request, 0, "item 1")
		s.add(abi.Record{Kind: abi.Timer}, "")
		s.part(reply, abi.Outgoing, "item 2")
		want = append(want, s.add(write, ""))
		s.Checkpoint(2 + epoch)
	}
	w := s.b.Window()
	if got := s.search(t, w, Search{Text: "item"}); !slices.Equal(got, want) {
		t.Errorf("found %v, want %v", got, want)
	}
	w.Processes[0].Segments = w.Processes[0].Segments[1:]
	if got := s.search(t, w, Search{Text: "item"}); !slices.Equal(got, want[3:]) {
		t.Errorf("without the stream's start, found %v, want %v", got, want[3:])
	}
}

func TestOnlyABodyThatEndsSoonIsOneMessage(t *testing.T) {
	for _, wait := range []int64{assemblyTimeout / 2, 2 * assemblyTimeout} {
		s := newScript(t)
		head := s.add(abi.Record{Kind: abi.Deliver, FD: 5, Data: []byte("GET /feed")}, "head")
		s.add(abi.Record{Kind: abi.Poll, Op: abi.OpWait, Time: s.b.Now + wait}, "")
		want := s.add(abi.Record{Kind: abi.Read, Flags: abi.Kept | abi.Carrier, FD: 5}, "")
		s.part(head, 0, "item")
		s.part(head, abi.Ended, "")
		s.add(abi.Record{Kind: abi.Timer}, "")
		if wait < assemblyTimeout {
			want = head
		}
		if got := s.search(t, s.b.Window(), Search{Text: "item"}); !slices.Equal(got, []uint64{want}) {
			t.Errorf("after %d µs: found %v, want %d", wait, got, want)
		}
	}
}

func TestCompressedBodiesAreSearchedOrNamed(t *testing.T) {
	type compressor interface {
		io.WriteCloser
		Flush() error
	}
	for encoding, begin := range map[abi.PartTraits]func(io.Writer) compressor{
		abi.Gzip:    func(w io.Writer) compressor { return gzip.NewWriter(w) },
		abi.Deflate: func(w io.Writer) compressor { return zlib.NewWriter(w) },
		abi.Zstd:    func(w io.Writer) compressor { z, _ := zstd.NewWriter(w); return z },
	} {
		s := newScript(t)
		head := s.add(abi.Record{Kind: abi.Deliver, FD: 5, Data: []byte("GET /feed")}, "head")
		var wire bytes.Buffer
		var reads []uint64
		z := begin(&wire)
		for i := range 3 {
			if i == 2 {
				s.Checkpoint(2)
			}
			fmt.Fprint(z, strings.Repeat("item", 100), "!")
			if err := z.Flush(); err != nil {
				t.Fatal(err)
			}
			reads = append(reads, s.add(abi.Record{Kind: abi.Read, Flags: abi.Kept | abi.Carrier, FD: 5}, ""))
			s.part(head, encoding, string(wire.Next(3)))
			s.part(head, encoding, string(wire.Next(wire.Len())))
		}
		q := Search{Text: "itemitemitem!", tally: new(tally)}
		if got := s.search(t, s.b.Window(), q); !slices.Equal(got, reads[:2]) || q.tally.counts[undecodedBody].total != 1 {
			t.Errorf("encoding %d: found %v, want %v; not searched: %q", encoding, got, reads[:2], q.tally.coverage())
		}
	}
}
