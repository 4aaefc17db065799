// Package mongodb is the engine for scratch copies of MongoDB.
//
// A copy is one server with no replicas, so it takes no transaction or change stream. No command then waits for another. Its
// clock cannot be set, so whatever reads that is a guess. The ids of cursors and of upserted documents are the recorded ones,
// while the writes keep their order.
package mongodb

import (
	"cmp"
	"encoding/binary"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"reprise.dev/reprise/internal/query/protocols"
	"reprise.dev/reprise/internal/rerun/stores"
)

// An Engine restores a copy of a server's data folder, or else the output of mongodump. It is an engine.Engine and an engine.Monitored.
type Engine struct {
	Snapshot, Dump string
	Bindir         string // may be ""
}

// Protocol is for engine.Engine.
func (*Engine) Protocol() stores.Protocol { return stores.MongoDB }

// NeedsWholeWindow is for engine.Engine.
func (*Engine) NeedsWholeWindow() bool { return true }

const headerSize = 16

// sizeOf returns that of the message which b begins with, or 0 if b holds only part of it. What is no message is taken whole.
func sizeOf(b []byte) int {
	const largest = 48 << 20
	if len(b) < headerSize {
		return 0
	}
	switch size := int(binary.LittleEndian.Uint32(b)); {
	case size < headerSize, size > largest:
		return len(b)
	case size <= len(b):
		return size
	}
	return 0
}

// CutRequest is for engine.Engine.
func (*Engine) CutRequest(b []byte) int { return sizeOf(b) }

// CutAnswer is for engine.Engine.
func (*Engine) CutAnswer(request, b []byte) (size int, whole bool) {
	if m, _ := protocols.NextMongo(request); m.MoreToCome {
		return 0, true
	}
	size = sizeOf(b)
	return size, size > 0
}

// IsMonitor is for engine.Monitored.
func (*Engine) IsMonitor(request []byte) bool { return awaits(bodyOf(request)) > 0 }

// awaits returns for how long a hello asks to be held, in µs, or 0.
func awaits(command bson.D) int64 {
	if !isHello(command) {
		return 0
	}
	return number(field(command, "maxAwaitTimeMS")) * 1000
}

func isHello(command bson.D) bool {
	name := stores.MongoCommand(command)
	return name == "hello" || name == "ismaster"
}

func bodyOf(message []byte) bson.D {
	m, _ := protocols.NextMongo(message)
	return m.Body
}

// encode returns a message with no ids: an OP_MSG, or else the answer to an OP_QUERY.
func encode(body bson.D, isLegacy bool) []byte {
	const opReply, opMsg = 1, 2013
	code, prefix := uint32(opMsg), make([]byte, 5) // no flags, and one document
	if isLegacy {
		code, prefix = opReply, append(make([]byte, 16), 1, 0, 0, 0) // no flags, cursor or offset, and one document
	}
	document, _ := bson.Marshal(body) // its values came of package bson
	header := binary.LittleEndian.AppendUint32(make([]byte, headerSize-4), code)
	binary.LittleEndian.PutUint32(header, uint32(headerSize+len(prefix)+len(document)))
	return slices.Concat(header, prefix, document)
}

// field returns the value at a path of names, or nil.
func field(document bson.D, path ...string) (value any) {
	for _, name := range path {
		i := slices.IndexFunc(document, func(e bson.E) bool { return e.Key == name })
		if i < 0 {
			return nil
		}
		value = document[i].Value
		document, _ = value.(bson.D)
	}
	return value
}

// with returns a copy of a document in which a field has a value.
func with(document bson.D, name string, value any) bson.D {
	document = slices.Clone(document)
	if i := slices.IndexFunc(document, func(e bson.E) bool { return e.Key == name }); i >= 0 {
		document[i].Value = value
		return document
	}
	return append(document, bson.E{Key: name, Value: value})
}

// without returns a copy of a document that lacks some fields.
func without(document bson.D, names ...string) bson.D {
	return slices.DeleteFunc(slices.Clone(document), func(e bson.E) bool { return slices.Contains(names, e.Key) })
}

// pairs returns the document that has some names and values in turn.
func pairs(items ...any) (document bson.D) {
	for pair := range slices.Chunk(items, 2) {
		document = append(document, bson.E{Key: pair[0].(string), Value: pair[1]})
	}
	return document
}

// These give the zero value for one of another type.

func text(value any) string {
	s, _ := value.(string)
	return s
}

func document(value any) bson.D {
	d, _ := value.(bson.D)
	return d
}

func array(value any) bson.A {
	a, _ := value.(bson.A)
	return a
}

func number(value any) int64 {
	small, _ := value.(int32)
	large, _ := value.(int64)
	fraction, _ := value.(float64)
	return cmp.Or(int64(small), large, int64(fraction))
}

// walk visits every value within one, with the name of its field.
func walk(name string, value any, visit func(name string, value any)) {
	visit(name, value)
	for _, e := range document(value) {
		walk(e.Key, e.Value, visit)
	}
	for _, item := range array(value) {
		walk(name, item, visit)
	}
}
