package tag

import (
	"bytes"
	"encoding/binary"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

const secret, conn = 0x1122334455667788, 4

func message(t Tag) Message {
	sender := Sender{Process: 0x0102030405060708, Host: 3, Port: 61007, Cluster: 31}
	hello := Hello{Sender: sender, Conn: conn, Since: 5, Handle: 0x030201, Name: abi.NameOf("ledger-1"), Service: abi.NameOf("ledger")}
	return Message{Kind: Write, Flags: Greets | Dialler, Flow: 1 << 63, Hello: hello, Tag: t}
}

func FuzzATagComesBackWholeOrNotAtAll(f *testing.F) {
	f.Add(uint64(0), uint16(2048), uint64(7), int64(1_800_000_000_000_000), int64(30_000_000), uint64(9))
	f.Add(uint64(1<<63), uint16(1), uint64(0), int64(-1), int64(0), uint64(1<<64-1))
	f.Fuzz(func(t *testing.T, offset uint64, size uint16, seq uint64, time, epoch int64, sum uint64) {
		sent := message(Tag{offset, uint64(size), seq, time, epoch, sum})
		var b [MaxMessage]byte
		var got Message
		n := sent.Put(&b, secret)
		if !got.Parse(b[:n]) || got != sent || !Authentic(b[:n], secret, conn) || IsShort(b[:n]) {
			t.Fatalf("sent %+v in %d bytes, got %+v", sent, n, got)
		}
		for short := range n {
			if new(Message).Parse(b[:short]) {
				t.Fatalf("%d of %d bytes were taken for a message", short, n)
			}
		}
	})
}

// A forged tag reaches the parser inside a live service, where a panic would end it.
func FuzzForgedBytesDoNoHarm(f *testing.F) {
	f.Add([]byte("\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"))
	f.Add([]byte("\xfc\xff\xff\x7f\x00\x00"))
	f.Add(bytes.Repeat([]byte{0xfb}, 400))
	f.Fuzz(func(t *testing.T, b []byte) {
		var m Message
		if m.Parse(b) && (m.Tag.Size > MaxWrite || m.Hello.Cluster >= abi.MaxClusters) || Authentic(b, secret, conn) {
			t.Fatalf("%x gave %+v", b, m)
		}
		Handle(b)
		if got, ok := ParseShort(b, &Tag{Seq: 1}, secret, conn); ok && got.Size > MaxWrite {
			t.Fatalf("%x gave %+v", b, got)
		}
	})
}

func TestAMessageIsValidOnlyAsItWasMade(t *testing.T) {
	var b [MaxMessage]byte
	sent := message(Tag{Size: 3, Seq: 9, Time: 1e15})
	whole := b[:sent.Put(&b, secret)]
	if bytes.Contains(whole, binary.LittleEndian.AppendUint64(nil, secret)) {
		t.Error("the message holds the secret")
	}
	if Authentic(whole, secret+1, conn) || Authentic(whole, secret, conn+1) {
		t.Error("the message is valid in another fleet, or on another connection")
	}
	for bit := range 8 * len(whole) {
		changed := bytes.Clone(whole)
		changed[bit/8] ^= 1 << (bit % 8)
		if Authentic(changed, secret, conn) {
			t.Errorf("the message is valid with bit %d changed", bit)
		}
	}
}

func TestAShortMessageIsValidOnlyAfterItsPredecessor(t *testing.T) {
	first := Tag{Offset: 0, Size: 100, Seq: 5, Time: 1e15, Epoch: 7, Sum: 1}
	second := Tag{Offset: 100, Size: 100, Seq: 9, Time: 1e15 + 900, Epoch: 7, Sum: 2}
	third := Tag{Offset: 200, Size: 100, Seq: 13, Time: 1e15 + 1800, Epoch: 7, Sum: 3}
	var b [MaxMessage]byte
	short := b[:third.PutShort(&b, &second, 77, secret, conn)]
	if got, ok := ParseShort(short, &second, secret, conn); !ok || got != third || Handle(short) != 77 || len(short) != 9 {
		t.Fatalf("sent %+v in %d bytes, got %+v", third, len(short), got)
	}
	if _, ok := ParseShort(short, &first, secret, conn); ok {
		t.Error("it is valid after a loss")
	}
	if _, ok := ParseShort(short, &second, secret, conn+1); ok {
		t.Error("it is valid on another connection")
	}
	if third.PutShort(&b, &first, 77, secret, conn) != 0 {
		t.Error("a write that does not follow the previous one has a short message")
	}
}

// The vector is that of the SipHash paper's appendix.
func TestHashIsSipHash(t *testing.T) {
	got := Hash(0x0706050403020100, 0x0f0e0d0c0b0a0908, 0x0706050403020100, []byte{8, 9, 10, 11, 12, 13, 14})
	if got != 0xa129ca6149be45e5 {
		t.Errorf("got %#x", got)
	}
}
