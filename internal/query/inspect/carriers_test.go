package inspect

import (
	"errors"
	"slices"
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// One process holds both ends here, so that one script gives the order of all the events.
func TestABodyIsNotListedBeforeWhatItsTextFollowed(t *testing.T) {
	read := abi.Record{Kind: abi.Read, Flags: abi.Kept | abi.Carrier, FD: 5}
	write := abi.Record{Kind: abi.Write, Flags: abi.Carrier, Op: syscall.SYS_WRITE, FD: 5}
	for _, traits := range []abi.PartTraits{0, abi.Sized} {
		for _, announced := range []bool{false, true} {
			s := newScript(t)
			sent := s.add(abi.Record{Kind: abi.Send, FD: 5, Data: []byte("GET /feed")}, "head")
			s.add(write, "")
			s.add(read, "")
			delivered := s.add(abi.Record{Kind: abi.Deliver, FD: 5, Data: []byte("GET /feed")}, "head")
			var passed []uint64
			for range 2 {
				if s.add(abi.Record{Kind: abi.Timer}, ""); announced {
					passed = append(passed, s.add(abi.Record{Kind: abi.Output, FD: 1}, "sending item"))
				}
				s.part(sent, traits|abi.Outgoing, "it")
				s.add(write, "")
				s.add(read, "")
				s.part(delivered, traits, "it")
				s.part(sent, traits|abi.Outgoing, "em")
				passed = append(passed, s.add(write, ""), s.add(read, ""))
				s.part(delivered, traits, "em")
			}
			s.part(sent, traits|abi.Outgoing|abi.Ended, "")
			s.part(delivered, traits|abi.Ended, "")
			s.add(abi.Record{Kind: abi.Timer}, "")
			want := passed
			if !announced { // the heads are in the order in which the text passed
				want = []uint64{sent, delivered}
			}
			if got := s.search(t, s.b.Window(), Search{Text: "item"}); !slices.Equal(got, want) {
				t.Errorf("traits %d, announced %v: found %v, want %v", traits, announced, got, want)
			}
		}
	}
}

func TestARangeThatBeginsAfterAHeadHasItsBodysText(t *testing.T) {
	for _, traits := range []abi.PartTraits{0, abi.Sized} {
		s := newScript(t)
		sent := s.add(abi.Record{Kind: abi.Send, FD: 5, Data: []byte("GET /feed")}, "head")
		var writes []*abi.Record
		for _, text := range []string{"item one, it", "em two", "no more"} {
			s.add(abi.Record{Kind: abi.Timer}, "")
			s.part(sent, traits|abi.Outgoing, text)
			write := s.Add(abi.Record{Kind: abi.Write, Flags: abi.Carrier, Op: syscall.SYS_WRITE, FD: 5})
			s.last, writes = write.Seq, append(writes, new(write))
		}
		s.part(sent, traits|abi.Outgoing|abi.Ended, "")
		s.add(abi.Record{Kind: abi.Timer}, "")
		w := s.b.Window()
		for i, want := range [][]uint64{{writes[0].Seq, writes[1].Seq}, {writes[1].Seq}, nil} {
			if got := s.search(t, w, Search{Text: "item", From: writes[i].Time}); !slices.Equal(got, want) {
				t.Errorf("traits %d, from write %d: found %v, want %v", traits, i, got, want)
			}
		}
	}
}

func TestABodyThatAwaitsTheNextRoundStaysWhole(t *testing.T) {
	s := newScript(t)
	s.add(abi.Record{Kind: abi.Timer}, "")
	segment := s.b.Window().Processes[0].Segments[0]
	for next, whole := range map[int64]bool{5: true, 15: false, 25: true} {
		part := &eventContent{segment: segment, record: abi.Record{Seq: 2, Time: 20}, part: true}
		head := &eventContent{segment: segment, record: abi.Record{Seq: 1, Time: 10}, carriers: []*eventContent{part}}
		if got := inTextOrder([]*eventContent{head}, next, until(0)); len(got) != 1 || (got[0] == head) != whole {
			t.Errorf("with the next round at %d: whole should be %v", next, whole)
		}
	}
}

// Each window corrects the clocks for itself, so what merely falls between a head and its body must not change the list.
func TestABodyStaysWholeBesideWhatCannotHaveCausedIt(t *testing.T) {
	for between, whole := range map[abi.Kind]bool{abi.Timer: true, abi.Read: false} {
		s := newScript(t)
		s.add(abi.Record{Kind: abi.Timer}, "")
		w := s.b.Window()
		segment := w.Processes[0].Segments[0]
		var body *eventContent
		a := New(w).newAssembler(segment, new(tally), func(u *eventContent) error {
			u.carriers = u.partsWith([]byte("item"))
			body = u.clone()
			return nil
		})
		err := errors.Join(
			a.observe(&abi.Record{Kind: abi.Send, Seq: 11, Time: 10, FD: 5}, []byte("head"), true),
			a.observe(&abi.Record{Kind: between, Seq: 12, Time: 30, FD: 6}, nil, false),
			a.part(&abi.Record{Seq: 11, FD: 5, Result: int64(abi.Sized | abi.Outgoing)}, []byte("item")),
			a.observe(&abi.Record{Kind: abi.Write, Flags: abi.Carrier, Seq: 13, Time: 40, FD: 5}, nil, false),
			a.finish(),
		)
		if err != nil {
			t.Fatal(err)
		}
		elsewhere := &window.Segment{Process: &window.Process{}}
		other := &eventContent{segment: elsewhere, record: abi.Record{Kind: abi.Output, Seq: 1, Time: 20}}
		if got := inTextOrder([]*eventContent{body, other}, until(0), until(0)); len(got) != 2 || slices.Contains(got, body) != whole {
			t.Errorf("with a %v between the head and the body: whole should be %v", between, whole)
		}
	}
}
