package inspect

import (
	"slices"
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/shim/abi"
)

func TestATranscriptThatBeginsAfterAHeadHasWhatFindLists(t *testing.T) {
	for _, traits := range []abi.PartTraits{0, abi.Sized} {
		s := newScript(t)
		sent := s.add(abi.Record{Kind: abi.Send, FD: 5, Data: []byte("GET /feed")}, "head")
		texts := []string{"item one", "item two", "item three"}
		var writes []abi.Record
		for _, text := range texts {
			s.add(abi.Record{Kind: abi.Timer}, "")
			s.part(sent, traits|abi.Outgoing, text)
			write := s.Add(abi.Record{Kind: abi.Write, Flags: abi.Carrier, Op: syscall.SYS_WRITE, FD: 5})
			s.last, writes = write.Seq, append(writes, write)
		}
		s.part(sent, traits|abi.Outgoing|abi.Ended, "")
		s.add(abi.Record{Kind: abi.Timer}, "")
		w := s.b.Window()
		segment := w.Processes[0].Segments[0]
		for i, write := range writes {
			var events []uint64
			var bodies []string
			tr := &transcriber{in: New(w), from: write.Time, to: until(0), each: func(l *Line) error {
				if l.Kind == More {
					events, bodies = append(events, l.ID.Seq), append(bodies, *l.Body)
				}
				return nil
			}}
			for c := w.Records(segment); c.Next(); {
				must.Do(t, tr.observe(segment, &c.Record, []byte(s.said[c.Record.Seq])))
				for _, p := range s.parts[c.Record.Seq] {
					must.Do(t, tr.part(segment, &p.of, []byte(p.text)))
				}
			}
			must.Do(t, tr.assembler(segment).finish())
			if found := s.search(t, w, Search{Text: "item", From: write.Time}); !slices.Equal(events, found) || !slices.Equal(bodies, texts[i:]) {
				t.Errorf("traits %d, from write %d: it has %q at %v, and find lists %v", traits, i, bodies, events, found)
			}
		}
	}
}
