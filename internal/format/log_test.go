package format

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

// anyRecord returns a record whose fields are each zero, small or anything at all, so that the
// model's predictions are sometimes right.
func anyRecord(rng *rand.Rand) abi.Record {
	n := func() uint64 { return [...]uint64{0, 0, rng.Uint64N(4), rng.Uint64N(300), rng.Uint64()}[rng.IntN(5)] }
	r := abi.Record{
		Kind: abi.Kind(rng.IntN(int(abi.Part) + 2)), Flags: abi.Flags(n()), Op: abi.Op(n()),
		Seq: n(), Time: int64(n()), Mono: int64(n()), Wall: int64(n()), FD: int32(n()), Digest: uint32(n()),
		Result: int64(n()), Peer: n(), Conn: n(), Sent: n(), Offset: n(), Stream: n(), Checks: n(),
	}
	for range n() % 9 {
		r.Data = append(r.Data, byte(n()))
	}
	for i := n() % 9; i > 0 && r.HasBody(); i-- {
		r.Body = append(r.Body, byte(n()))
	}
	return r
}

func anyLog(rng *rand.Rand, records int) (chunk []byte, logged map[ProcessID][]abi.Record) {
	var w LogWriter
	logged = map[ProcessID][]abi.Record{}
	for range records {
		id, r := ProcessID(1+rng.IntN(3)), anyRecord(rng)
		logged[id] = append(logged[id], r)
		// The collector reuses its buffer, so the writer must keep nothing of it.
		r.Data = bytes.Clone(r.Data)
		w.Append(id, &r)
		clear(r.Data)
	}
	return w.Finish(), logged
}

func readLog(chunk []byte) (map[ProcessID][]abi.Record, error) {
	log, err := ParseLog(chunk)
	if err != nil {
		return nil, err
	}
	all := map[ProcessID][]abi.Record{}
	for _, id := range log.Processes() {
		reader := log.Records(id)
		for r := new(abi.Record); reader.Next(r); {
			if len(r.Data) == 0 {
				r.Data = nil
			}
			if len(r.Body) == 0 {
				r.Body = nil
			}
			all[id] = append(all[id], *r)
		}
		if err := reader.Err(); err != nil {
			return nil, err
		}
	}
	return all, nil
}

func TestLogKeepsEveryField(t *testing.T) {
	for seed := range uint64(200) {
		chunk, want := anyLog(rand.New(rand.NewPCG(seed, 0)), 1+int(seed)*5)
		if got, err := readLog(chunk); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d: the records came back changed, or with the error %v", seed, err)
		}
	}
}

func TestPayloadsAreCountedApart(t *testing.T) {
	noise := make([]byte, 10_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	var w LogWriter
	w.Append(1, &abi.Record{Kind: abi.Read, Flags: abi.Kept, Data: noise[:6000]})
	w.Append(1, &abi.Record{Kind: abi.Syscall, Op: sysPread, Data: noise[6000:9000]})
	w.Append(1, &abi.Record{Kind: abi.Poll, Op: abi.OpWait, Data: noise[9000:]})
	if n, err := PayloadBytes(w.Finish()); err != nil || n < 9000 || n > 9100 {
		t.Errorf("got %d bytes and %v, want the 9000 that were read", n, err)
	}
	if chunk := w.Finish(); chunk != nil {
		t.Errorf("an empty log made the chunk %x", chunk)
	}
}

func TestLogCutShort(t *testing.T) {
	chunk, _ := anyLog(rand.New(rand.NewPCG(1, 0)), 50)
	for n := range chunk {
		if _, err := readLog(chunk[:n]); !errors.Is(err, ErrMalformed) {
			t.Fatalf("%d of %d bytes: got %v", n, len(chunk), err)
		}
	}
	chunk[0]++
	if _, err := ParseLog(chunk); !errors.Is(err, ErrVersion) {
		t.Errorf("a later version: got %v", err)
	}
}

// larkspur is a second of one host of a Larkspur fleet, as version 1 stored it, less its payloads.
func larkspur(t testing.TB) (chunk []byte, logged map[ProcessID][]abi.Record) {
	chunk, err := os.ReadFile("testdata/larkspur.v1.log")
	if err == nil {
		logged, err = readLog(chunk)
	}
	if err != nil {
		t.Fatal(err)
	}
	return chunk, logged
}

func writeLog(logged map[ProcessID][]abi.Record) []byte {
	var w LogWriter
	for _, id := range slices.Sorted(maps.Keys(logged)) {
		for i := range logged[id] {
			w.Append(id, &logged[id][i])
		}
	}
	return w.Finish()
}

// TestRealLog fails when the model changes, which takes a new Version.
func TestRealLog(t *testing.T) {
	_, logged := larkspur(t)
	var plain []byte
	var deliveries int
	for _, id := range slices.Sorted(maps.Keys(logged)) {
		for _, r := range logged[id] {
			b := make([]byte, abi.MaxOverhead+len(r.Data))
			plain, deliveries = append(plain, b[:r.Put(b)]...), deliveries+int(bit(IsDelivery(&r)))
		}
	}
	if got := Sum(plain).String(); got != "5853eccfc295625ec9b5d8bebe7c80bdbb49083f7bb1a4d871529f4d19ddf0b1" {
		t.Errorf("the records have the hash %s", got)
	}
	if size := len(writeLog(logged)); size > 32*deliveries {
		t.Errorf("%d deliveries take %d bytes, more than 32 each", deliveries, size)
	}
}

func BenchmarkLog(b *testing.B) {
	chunk, logged := larkspur(b)
	records := len(slices.Concat(slices.Collect(maps.Values(logged))...))
	perRecord := func(b *testing.B) { b.ReportMetric(float64(b.Elapsed())/float64(b.N*records), "ns/record") }
	b.Run("write", func(b *testing.B) {
		for b.Loop() {
			writeLog(logged)
		}
		perRecord(b)
	})
	b.Run("read", func(b *testing.B) {
		for b.Loop() {
			log, r := must(ParseLog(chunk)), new(abi.Record)
			for id := range logged {
				for reader := log.Records(id); reader.Next(r); {
				}
			}
		}
		perRecord(b)
	})
}

func FuzzLog(f *testing.F) {
	chunk, _ := anyLog(rand.New(rand.NewPCG(1, 0)), 20)
	f.Add(chunk)
	f.Fuzz(func(_ *testing.T, chunk []byte) { _, _ = readLog(chunk) })
}

// FuzzLogParts changes a chunk beneath its compression, where FuzzLog seldom gets.
func FuzzLogParts(f *testing.F) {
	chunk, _ := anyLog(rand.New(rand.NewPCG(1, 0)), 100)
	all := must(frames(chunk))
	for i, part := range all {
		if i != 1+numbersPart {
			part = must(decompress(part))
		}
		f.Add(uint8(i), part)
	}
	f.Fuzz(func(_ *testing.T, which uint8, plain []byte) {
		changed := coder{b: []byte{Version1, logLetter}}
		for i, part := range all {
			if i == int(which)%len(all) {
				if part = plain; i != 1+numbersPart {
					part = compress(nil, plain)
				}
			}
			changed.bytes(part)
		}
		_, _ = readLog(changed.b)
	})
}
