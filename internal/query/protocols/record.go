package protocols

import (
	"github.com/zeebo/xxh3"

	"reprise.dev/reprise/internal/shim/abi"
)

// A Record stands for the contents of a message in a queue. It is equal at the producer and at the consumer.
type Record struct {
	Key   uint64 // an abi.RecordKey
	Queue uint64 // a hash of the name of its list, stream or subject
	Kind  RecordKind
	hash  xxh3.Uint128
}

// A RecordKind says who may take a record.
type RecordKind uint8

// The kinds.
const (
	Published RecordKind = iota + 1 // each subscriber, once
	Listed                          // one consumer in all
	Streamed                        // any consumer, any number of times; the server gave it an id of its own
	ForServer                       // nobody: the server acts on it
)

func queueOf(name string) uint64 { return xxh3.HashString(name) }

func newRecord(kind RecordKind, subject string, payload []byte) Record {
	queue := queueOf(subject)
	return Record{abi.RecordKey(subject, payload), queue, kind, xxh3.Hash128Seed(payload, queue)}
}
