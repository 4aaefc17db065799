package tag

import (
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

func FuzzATagComesBackWholeOrNotAtAll(f *testing.F) {
	f.Add(uint16(2048), false, uint64(7), int64(1_800_000_000_000_000), int64(30_000_000), uint64(0), int64(0), int64(0))
	f.Add(uint16(1), true, uint64(0), int64(-1), int64(0), uint64(1<<63), int64(1<<62), int64(5))
	f.Fuzz(func(t *testing.T, size uint16, control bool, seq uint64, time, epoch int64, prevSeq uint64, prevTime, prevEpoch int64) {
		sent, prev := Tag{int(size), control, seq, time, epoch}, Tag{Seq: prevSeq, Time: prevTime, Epoch: prevEpoch}
		var b [MaxTag]byte
		n := sent.Put(b[:], &prev)
		if got, size := Parse(b[:], &prev); got != sent || size != n {
			t.Fatalf("sent %+v in %d bytes, got %+v in %d", sent, n, got, size)
		}
		for short := range n {
			if _, size := Parse(b[:short], &prev); size != 0 {
				t.Fatalf("%d of %d bytes gave size %d, not a request for more", short, n, size)
			}
		}
	})
}

// A forged tag reaches the parser inside a live service, where a panic would end it.
func FuzzForgedBytesDoNoHarm(f *testing.F) {
	f.Add([]byte("\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"))
	f.Add([]byte("\xfc\xff\xff\x7f\x00\x00"))
	f.Fuzz(func(t *testing.T, b []byte) {
		ParseHello(b)
		if got, size := Parse(b, &Tag{}); size > len(b) || got.Size < 0 || got.Size > MaxFrame {
			t.Fatalf("%x gave %+v in %d bytes", b, got, size)
		}
	})
}

func TestHello(t *testing.T) {
	sent := Hello{Secret: 1 << 63, Process: 0x0102030405060708, Host: 3, Conn: 4, Port: 7001, Cluster: 31, Name: abi.NameOf("ledger-1"), Service: abi.NameOf("ledger")}
	var b [MaxHello]byte
	n := sent.Put(b[:])
	if got, size := ParseHello(b[:]); size != n || got != sent {
		t.Fatalf("sent %+v, got %+v", sent, got)
	}
	for short := range n {
		if _, size := ParseHello(b[:short]); size != 0 {
			t.Fatal("a short hello was taken")
		}
	}
}
