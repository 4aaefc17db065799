package format

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

func TestPayloadsThatAreCompressedEarlyKeepTheirPlaces(t *testing.T) {
	for seed := range byte(5) {
		source := rand.NewChaCha8([32]byte{seed})
		random := rand.New(source)
		var w LogWriter
		written := map[ProcessID][][]byte{}
		for range 200 {
			id := ProcessID(1 + random.IntN(5))
			data := make([]byte, 1+random.IntN([]int{100, packAt / 8}[(int(id)+int(seed))%2])) // every other process is busy
			_, _ = source.Read(data[:len(data)/4])                                             // it cannot fail
			w.Append(id, &abi.Record{Kind: abi.Write, Flags: abi.AtMessages | abi.Kept, Seq: uint64(len(written[id])), Result: int64(len(data)), Data: data})
			written[id] = append(written[id], data)
		}
		log, err := ParseLog(w.Finish())
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for id, all := range written {
			records := log.Records(id)
			for i, want := range all {
				if r := new(abi.Record); !records.Next(r) || !bytes.Equal(r.Data, want) {
					t.Fatalf("seed %d: record %d of process %d has other bytes: %v", seed, i, id, records.Err())
				}
			}
		}
	}
}
