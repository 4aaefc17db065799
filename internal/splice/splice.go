// Package splice lets an agent leave out of its logs the bodies of HTTP and gRPC messages that came with no UDP tag,
// as they do through NAT and proxies.
//
//	sender's agent --Claims--> a recorder's Table <--Messages wanted-- receiver's agent
//
// A body is left out only if the tag in its header names the message that the sender claims, and its bytes have the claim's
// keyed hash. The sender must be serial, in the receiver's epoch, and stamped before the read. A claim that is lost or late costs only space.
// See journal/small-logs.md.
package splice

import (
	"encoding/binary"

	"lukechampine.com/blake3"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// minInsert is the fewest bytes that are worth a format.Insert.
const minInsert = 16

// A Message is named alike by its Send and by any Deliver of it.
type Message struct {
	Sender        format.ProcessID
	Number, Place uint32 // its tag's number, and its place in its stream
}

// A Claim says that a replay of a sender regenerates some of a message's body.
type Claim struct {
	Message
	Offset, Size uint32 // in the body
	Back         uint32 // as in a format.Insert, like Seq
	Epoch        uint32
	Seq          uint64
	Time         int64  // of that event
	Sum          uint64 // of the other fields and the bytes
}

// A Signer makes and checks the Sum of claims. Recorders lack its key, so they can neither change a claim nor test a guess at its bytes.
type Signer struct{ hash *blake3.Hasher }

// NewSigner returns a Signer for one goroutine.
func NewSigner(key [32]byte) Signer {
	var own [32]byte
	blake3.DeriveKey(own[:], "reprise claims", key[:])
	return Signer{blake3.New(8, own[:])}
}

func (s Signer) sum(c Claim, b []byte) uint64 {
	var room [ClaimSize]byte
	c.Sum = 0
	s.hash.Reset()
	_, _ = s.hash.Write(c.appendTo(room[:0])) // it never fails
	_, _ = s.hash.Write(b)
	return binary.LittleEndian.Uint64(s.hash.Sum(room[:0]))
}

// isHTTP reports whether a message is HTTP's. What its event shows is then its head, which has another form on the wire.
func isHTTP(r *abi.Record) bool { return r.Stream>>63 != 0 }

func messageOf(sender format.ProcessID, r *abi.Record) Message {
	return Message{sender, uint32(r.Sent), uint32(r.Stream)}
}

// Claims returns those of the messages that a frame's process sent, in an epoch.
func (s Signer) Claims(frame *format.Frame, epoch int64) (claims []Claim) {
	type piece struct {
		Claim
		bytes []byte
		at    int // in the outflow
	}
	var pieces []piece
	sent, outflow := map[uint64]Claim{}, 0 // the first has the start of each message's next claim
	add := func(send uint64, b []byte) {
		if next, headed := sent[send]; headed {
			next.Size = uint32(len(b))
			pieces = append(pieces, piece{next, b, outflow})
			next.Offset += next.Size
			sent[send] = next
		}
		outflow += len(b)
	}
	_ = frame.Each(func(r *abi.Record) error { // the collector has just encoded it
		switch {
		case r.Kind == abi.Part:
			of, part := format.ShownPart(r, r.Seq)
			if isBody, outgoing := format.IsBodyPart(&of); isBody && outgoing {
				add(of.Seq, part)
			}
		case r.Kind == abi.Send:
			if r.Flags&abi.Headed != 0 {
				sent[r.Seq] = Claim{Message: messageOf(frame.Process, r), Epoch: uint32(epoch)}
			}
			if isHTTP(r) {
				outflow += len(r.Body)
			} else {
				add(r.Seq, r.Body)
			}
		}
		if !format.EndsOutflow(r) {
			return nil
		}
		for _, p := range pieces {
			if p.Size >= minInsert && r.Flags&abi.Offloaded == 0 && r.Flags&abi.Unmade == 0 {
				p.Seq, p.Time, p.Back = r.Seq, r.Time, uint32(outflow-p.at)
				p.Sum = s.sum(p.Claim, p.bytes)
				claims = append(claims, p.Claim)
			}
		}
		pieces, outflow = pieces[:0], 0
		return nil
	})
	return claims
}
