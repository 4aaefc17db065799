package tag

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

const secret, conn = 0x1122334455667788, 4

var (
	loopback = Context{Secret: secret, Conn: conn, Epoch: 1e14, Loopback: true}
	distant  = Context{Secret: secret, Conn: conn, Epoch: 1e14}
)

func message(t Tag) Message {
	sender := Sender{Process: 0x0102030405060708, Host: 3, Port: 61007, Cluster: 31}
	hello := Hello{Sender: sender, Conn: conn, Since: 5, Proof: 9, Handle: 0x030201, Name: abi.NameOf("ledger-1"), Service: abi.NameOf("ledger")}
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
		loopback.ParseDatagram(b, Tag{})
		if got, _, ok := loopback.ParseShort(b, &Tag{Seq: 1}); ok && got.Size > MaxWrite {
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

// decodes reports whether a short message is authentic and gives a tag, as far as it holds that tag's Sum.
func decodes(c *Context, b []byte, earlier, want Tag) bool {
	got, sumBits, ok := c.ParseShort(b, &earlier)
	want.Sum &= 1<<sumBits - 1
	return ok && got == want
}

func TestAShortMessageIsValidOnlyAfterItsPredecessor(t *testing.T) {
	first := Tag{Offset: 0, Size: 100, Seq: 5, Time: 1e15, Epoch: 7, Sum: 1}
	second := Tag{Offset: 100, Size: 100, Seq: 9, Time: 1e15 + 900, Epoch: 7, Sum: 2}
	third := Tag{Offset: 200, Size: 100, Seq: 13, Time: 1e15 + 1800, Epoch: 7, Sum: 3}
	for c, size := range map[Context]int{loopback: 9, distant: 10} {
		var b [MaxMessage]byte
		short := b[:c.PutShort(&b, &third, []Tag{second}, 7)]
		if !decodes(&c, short, second, third) || Handle(short) != 7 || len(short) != size {
			t.Fatalf("%+v was sent in %d bytes, and did not come back", third, len(short))
		}
		if _, _, ok := c.ParseShort(short, &first); ok {
			t.Error("it is valid after a loss")
		}
		other := c
		other.Conn++
		if _, _, ok := other.ParseShort(short, &second); ok {
			t.Error("it is valid on another connection")
		}
		for bit := range 8 * len(short) {
			changed := bytes.Clone(short)
			changed[bit/8] ^= 1 << (bit % 8)
			if _, _, ok := c.ParseShort(changed, &second); ok && Handle(changed) == 7 {
				t.Errorf("it is valid with bit %d changed", bit)
			}
		}
	}
}

// Sizes, gaps and epochs vary over many powers of two.
func TestAShortMessageCanBeDecodedAgainstEachEarlierTag(t *testing.T) {
	random, short := rand.New(rand.NewPCG(1, 2)), 0
	some := func(bits int) uint64 { return random.Uint64N(1 << random.IntN(bits+1)) }
	earlier := [MaxEarlier]Tag{{Time: 1e15}, {Time: 1e15}, {Time: 1e15}}
	const rounds = 20_000
	for range rounds {
		last := earlier[0]
		next := Tag{last.Offset + last.Size, some(20), last.Seq + some(20), last.Time + int64(some(28)) - 5, last.Epoch, random.Uint64()}
		if random.IntN(10) == 0 {
			next.Epoch = []int64{0, 9, 10, 11, 12}[random.IntN(5)]
		}
		c, known, handle := []Context{loopback, distant}[random.IntN(2)], earlier[:1+random.IntN(MaxEarlier)], some(21)
		var b [MaxMessage]byte
		if n := c.PutShort(&b, &next, known, uint32(handle)); n > 0 {
			short++
			for _, e := range known {
				if !IsShort(b[:n]) || Handle(b[:n]) != handle || !decodes(&c, b[:n], e, next) {
					t.Fatalf("%+v did not come back after %+v", next, e)
				}
			}
		}
		earlier = [MaxEarlier]Tag{next, earlier[0], earlier[1]}
	}
	if short < rounds/2 {
		t.Errorf("only %d of %d were short", short, rounds)
	}
}

func TestEachKindComesBackWhole(t *testing.T) {
	server := message(Tag{}).Hello
	server.Conn, server.Since, server.Proof, server.Service = 0, 0, 0, abi.NameOf("books")
	for _, sent := range []Message{
		{Kind: Dialling, Hello: Hello{Conn: conn, Since: 5 << sinceShift, Sender: Sender{Port: 61007}}},
		{Kind: Open, Flags: Greets | Knows, Hello: server},
		{Kind: Challenge, Flags: Dialler, Hello: Hello{Proof: 77}},
	} {
		var b [MaxMessage]byte
		var got Message
		if n := sent.Put(&b, secret); !got.Parse(b[:n]) || got != sent || IsShort(b[:n]) {
			t.Errorf("sent %+v in %d bytes, got %+v", sent, n, got)
		}
	}
}

// The vector is that of the SipHash paper's appendix.
func TestHashIsSipHash(t *testing.T) {
	got := Hash(0x0706050403020100, 0x0f0e0d0c0b0a0908, 0x0706050403020100, []byte{8, 9, 10, 11, 12, 13, 14})
	if got != 0xa129ca6149be45e5 {
		t.Errorf("got %#x", got)
	}
}
