package format

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

// anyRecord returns a record whose fields are each zero, small or anything at all, so that the
// model's predictions are sometimes right.
func anyRecord(rng *rand.Rand) abi.Record {
	n := func() uint64 { return [...]uint64{0, 0, rng.Uint64N(4), rng.Uint64N(300), rng.Uint64()}[rng.IntN(5)] }
	r := abi.Record{
		Kind: abi.Kind(rng.IntN(int(abi.Fault) + 2)), Flags: abi.Flags(n()), Op: abi.Op(n()),
		Seq: n(), Time: int64(n()), Mono: int64(n()), Wall: int64(n()), FD: int32(n()), Digest: uint32(n()),
		Result: int64(n()), Peer: n(), Conn: n(), Sent: n(), Offset: n(), Stream: n(), Checks: n(),
	}
	for range n() % 9 {
		r.Data = append(r.Data, byte(n()))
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

func FuzzLog(f *testing.F) {
	chunk, _ := anyLog(rand.New(rand.NewPCG(1, 0)), 20)
	f.Add(chunk)
	f.Fuzz(func(_ *testing.T, chunk []byte) { _, _ = readLog(chunk) })
}

// FuzzLogParts changes a chunk beneath its compression, where FuzzLog seldom gets.
func FuzzLogParts(f *testing.F) {
	chunk, _ := anyLog(rand.New(rand.NewPCG(1, 0)), 100)
	parts := must(frames(chunk))
	for i, part := range parts {
		f.Add(uint8(i), must(decompress(part)))
	}
	f.Fuzz(func(_ *testing.T, which uint8, plain []byte) {
		changed := coder{b: []byte{Version, logLetter}}
		for i, part := range parts {
			if i == int(which)%len(parts) {
				part = compress(nil, plain)
			}
			changed.bytes(part)
		}
		_, _ = readLog(changed.b)
	})
}
