package splice

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

const httpStream = 1 << 63

// A side is one process's frame, and what a replay of it would give.
type side struct {
	format.Frame
	now      int64
	outflow  format.Outflow
	outflows map[uint64]format.Outflow
	reads    []abi.Record
}

func newSide(id format.ProcessID, now int64) *side {
	return &side{Frame: format.Frame{Process: id}, now: now, outflows: map[uint64]format.Outflow{}}
}

func piece(b []byte) []byte {
	data := make([]byte, abi.PieceOverhead+len(b))
	abi.PutPiece(data, b)
	return data
}

func (s *side) do(r abi.Record) uint64 {
	s.Last, s.now = s.Last+1, s.now+1
	r.Seq, r.Time, r.FD = s.Last, s.now, 4
	if r.Kind == abi.Read {
		s.reads = append(s.reads, r)
	}
	r.Flags |= abi.AtMessages
	s.Add(&r)
	if format.EndsOutflow(&r) {
		s.outflows[r.Seq], s.outflow = append(s.outflow, r.Body...), nil
	}
	return r.Seq
}

func (s *side) show(message uint64, traits abi.PartTraits, b []byte) {
	s.Add(&abi.Record{Kind: abi.Part, Op: abi.OpBody, Flags: abi.AtMessages, Seq: s.Last, Offset: message, Result: int64(traits), Data: slices.Concat(piece(b), piece(nil))})
	if traits == abi.Outgoing && message&abi.MetadataOf == 0 {
		s.outflow = append(s.outflow, b...)
	}
}

func (s *side) read(b []byte) {
	s.do(abi.Record{Kind: abi.Read, Flags: abi.Kept | abi.Carrier, Result: int64(len(b)), Data: piece(b)})
}

// restored splices the receiver's reads, demands that each can be put together again, and returns how many bytes were left out.
func restored(t *testing.T, sender, receiver *side, claims []Claim, epoch int64) (saved int) {
	t.Helper()
	var table Table
	table.Add(ParseClaims(Encode(claims)), 0)
	inbox, byMessage := NewInbox(&receiver.Frame, epoch), map[Message][]Claim{}
	found, _ := table.Find(ParseMessages(Encode(inbox.Wanted())))
	for _, c := range found {
		byMessage[c.Message] = append(byMessage[c.Message], c)
	}
	inserts := inbox.Inserts(NewSigner([32]byte{1}), byMessage)
	for _, r := range receiver.reads {
		s, ok := format.SpliceOf(new(format.SpliceOut(r, inserts[r.Seq])))
		payload := s.Draft()
		for _, in := range s.Inserts {
			ok, saved = ok && in.Fill(payload, sender.outflows[in.Seq]), saved+int(in.Size)
		}
		if !ok || !bytes.Equal(payload, format.StoredBytes(&r)) || s.Checksum != abi.Checksum(payload) {
			t.Fatalf("read %d is not restored from %+v", r.Seq, s.Inserts)
		}
	}
	return saved
}

func TestBodiesAreLeftOutAndRestoredHoweverTheyAreDivided(t *testing.T) {
	for _, letters := range []int{1, 2, 256} { // with few, a body's bytes are found in many places
		dice, sent, saved := rand.New(rand.NewPCG(1, uint64(letters))), 0, 0
		for range 100 {
			sender, receiver := newSide(1, 0), newSide(2, 1e6)
			for number := range uint64(5) {
				body := make([]byte, dice.IntN(8000))
				for i := range body {
					body[i] = byte(dice.IntN(letters))
				}
				sent += len(body)
				message, rest := abi.Record{Kind: abi.Send, Flags: abi.Headed, Sent: number, Peer: 1, Stream: httpStream, Body: []byte("the head")}, body
				if number%2 == 0 {
					message.Stream, message.Body, rest = 1<<32, body[:len(body)/2], body[len(body)/2:]
				}
				send := sender.do(message)
				sender.show(send|abi.MetadataOf, abi.Outgoing, []byte("metadata"))
				for part := range slices.Chunk(rest, 1000+dice.IntN(4000)) {
					sender.show(send, abi.Outgoing, part)
				}
				sender.do(abi.Record{Kind: abi.Write})

				framed := bytes.Join(slices.Collect(slices.Chunk(body, 3000)), []byte("a frame's header"))
				for part := range slices.Chunk(append([]byte("a proxy's head"), framed...), 1000+dice.IntN(4000)) {
					receiver.read(part)
				}
				message.Kind = abi.Deliver
				delivery := receiver.do(message)
				for part := range slices.Chunk(rest, 512) {
					receiver.show(delivery, 0, part)
				}
			}
			saved += restored(t, sender, receiver, NewSigner([32]byte{1}).Claims(&sender.Frame, 7), 7)
		}
		if letters == 256 && saved < sent*99/100 || saved < sent/2 {
			t.Errorf("with %d letters, %d bytes of %d were left out", letters, saved, sent)
		}
	}
}

func TestABodyIsKeptUnlessItsClaimHoldsInEveryWay(t *testing.T) {
	type scene struct {
		flags         abi.Flags
		number        uint64
		epoch, readAt int64
		key           [32]byte
		received      []byte
		forged        uint64
	}
	body := []byte("a body that is long enough to be worth leaving out of the log")
	for name, change := range map[string]func(*scene){
		"":                          func(*scene) {},
		"another message is equal":  func(s *scene) { s.number++ },
		"a proxy changed it":        func(s *scene) { s.received[0]++ },
		"the epochs differ":         func(s *scene) { s.epoch++ },
		"the read is stamped first": func(s *scene) { s.readAt = 0 },
		"the sender has offloaded":  func(s *scene) { s.flags = abi.Offloaded },
		"another fleet signed it":   func(s *scene) { s.key[0]++ },
		"a recorder changed it":     func(s *scene) { s.forged++ },
	} {
		s := scene{number: 5, epoch: 7, readAt: 200, key: [32]byte{1}, received: slices.Clone(body)}
		change(&s)
		sender, receiver := newSide(1, 100), newSide(2, s.readAt)
		sender.do(abi.Record{Kind: abi.Send, Flags: abi.Headed | s.flags, Sent: 5, Body: body})
		receiver.read(s.received)
		receiver.do(abi.Record{Kind: abi.Deliver, Flags: abi.Headed, Peer: 1, Sent: s.number, Body: s.received})
		claims := NewSigner(s.key).Claims(&sender.Frame, 7)
		for i := range claims {
			claims[i].Seq += s.forged
		}
		want := 0
		if name == "" {
			want = len(body)
		}
		if saved := restored(t, sender, receiver, claims, s.epoch); saved != want {
			t.Errorf("%q: %d bytes were left out, and not %d", name, saved, want)
		}
	}
}

func TestATableForgetsOldClaims(t *testing.T) {
	var table Table
	first := Message{Sender: 1}
	table.Add([]Claim{{Message: first}}, 0)
	for generation, want := range []int{1, 0} {
		table.Add(nil, int64(generation+1)*(generationLife+1))
		if found, _ := table.Find([]Message{first}); len(found) != want {
			t.Errorf("after %d generations it has %v", generation+1, found)
		}
	}
}
