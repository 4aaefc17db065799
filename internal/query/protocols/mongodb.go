package protocols

import (
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/x/bsonx/bsoncore"
	"go.mongodb.org/mongo-driver/v2/x/mongo/driver/wiremessage"
)

const (
	mongoHeader = 16
	mongoQuery  = wiremessage.OpCode(2004) // now only for the first hello
)

func beginsMongo(b []byte) bool {
	m, size := nextMongo(b)
	return size > 0 && m.answers == 0 && len(m.documents) > 0
}

var mongoCommands = setOf(`abortTransaction aggregate authenticate buildInfo bulkWrite commitTransaction count create createIndexes delete distinct drop
	dropDatabase dropIndexes endSessions find findAndModify getMore hello insert isMaster killCursors listCollections listDatabases listIndexes ping
	saslContinue saslStart update`)

// The documents of these hold credentials.
var mongoSecrets = setOf("authenticate createUser hello isMaster saslContinue saslStart updateUser")

// mongo pairs commands with their answers by the ids in their headers.
type mongo struct{ pending map[int32]*Operation }

type mongoMessage struct {
	id, answers int32
	documents   []bsoncore.Document // the command or the answer first; none if it cannot be decompressed
	sequences   []string            // for each of those, the name of the sequence that it is in, or ""
	oneWay      bool
	isLegacy    bool
}

func nextMongo(b []byte) (m mongoMessage, size int) {
	if len(b) < mongoHeader {
		return m, 0
	}
	size = int(binary.LittleEndian.Uint32(b))
	if size < mongoHeader+4 || size > maxMessage {
		return m, malformed
	}
	if size > len(b) {
		return m, 0
	}
	_, id, answers, code, body, ok := wiremessage.ReadHeader(b[:size])
	m.id, m.answers = id, answers
	const queryNumbers, replyNumbers = 8, 20
	if code == wiremessage.OpCompressed {
		code, body = decompressMongo(body)
	}
	m.isLegacy = code != wiremessage.OpMsg
	switch code {
	case wiremessage.OpMsg:
		ok = m.readSections(body)
	case mongoQuery:
		_, body, _ = bsoncore.ReadKey(body[4:])
		_, ok = m.readDocument("", body[min(queryNumbers, len(body)):])
	case wiremessage.OpReply:
		_, ok = m.readDocument("", body[min(replyNumbers, len(body)):])
	case wiremessage.OpCompressed:
	default:
		ok = false
	}
	if !ok {
		return m, malformed
	}
	return m, size
}

// decompressMongo returns the code and the body of the message that an OP_COMPRESSED holds. If it cannot, the code stays as it is.
func decompressMongo(b []byte) (code wiremessage.OpCode, body []byte) {
	const header, mostRatio = 9, 1000 // the code, the size and the compressor
	if len(b) < header {
		return wiremessage.OpCompressed, nil
	}
	size, packed := int(binary.LittleEndian.Uint32(b[4:])), b[header:]
	if size < 4 || size > min(maxMessage, mostRatio*len(b)) {
		return wiremessage.OpCompressed, nil
	}
	read := func(r io.Reader, err error) {
		if err == nil {
			body, _ = io.ReadAll(io.LimitReader(r, int64(size))) // its size shows a failure
		}
	}
	switch wiremessage.CompressorID(b[header-1]) {
	case wiremessage.CompressorNoOp:
		body = packed
	case wiremessage.CompressorSnappy:
		if n, err := s2.DecodedLen(packed); err == nil && n == size {
			body, _ = s2.Decode(nil, packed) // likewise
		}
	case wiremessage.CompressorZLib:
		read(zlib.NewReader(bytes.NewReader(packed)))
	case wiremessage.CompressorZstd:
		read(zstd.NewReader(bytes.NewReader(packed), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxMessage)))
	}
	if len(body) != size {
		return wiremessage.OpCompressed, nil
	}
	return wiremessage.OpCode(binary.LittleEndian.Uint32(b)), body
}

func (m *mongoMessage) readDocument(sequence string, b []byte) (rest []byte, ok bool) {
	document, rest, ok := bsoncore.ReadDocument(b)
	m.documents, m.sequences = append(m.documents, document), append(m.sequences, sequence)
	return rest, ok && document.Validate() == nil
}

func (m *mongoMessage) readSections(b []byte) bool {
	flags, b, ok := wiremessage.ReadMsgFlags(b)
	m.oneWay = flags&wiremessage.MoreToCome != 0
	if flags&wiremessage.ChecksumPresent != 0 {
		b = b[:max(0, len(b)-4)]
	}
	for ok && len(b) > 0 {
		if wiremessage.SectionType(b[0]) == wiremessage.SingleDocument {
			b, ok = m.readDocument("", b[1:])
			continue
		}
		var section []byte // a length, a name, and documents
		var name string
		if section, b, ok = bsoncore.ReadDocument(b[1:]); ok {
			name, section, ok = bsoncore.ReadKey(section[4:])
		}
		for ok && len(section) > 0 {
			section, ok = m.readDocument(name, section)
		}
	}
	return ok
}

// spell returns the documents as JSON. One that is malformed within is left out.
func (m *mongoMessage) spell(o *Operation, d *Decoded) (text []byte) {
	d.Whole = d.Whole && len(m.documents) > 0
	for i, document := range m.documents {
		if i > 0 {
			text = append(text, ' ')
		}
		json, err := bson.MarshalExtJSON(bson.Raw(document), false, false)
		text, d.Whole = append(text, withoutExponents(json)...), d.Whole && err == nil
	}
	if mongoSecrets[o.Verb] || mongoSecrets[o.Target] {
		d.addUnshown(text)
		return nil
	}
	return text
}

var jsonStringOrExponent = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|[\d.]+E[+-]\d+`)

// withoutExponents rewrites the doubles that package bson has written as 1.25E+06.
func withoutExponents(json []byte) []byte {
	if !bytes.Contains(json, []byte("E+")) && !bytes.Contains(json, []byte("E-")) {
		return json
	}
	return jsonStringOrExponent.ReplaceAllFunc(json, func(token []byte) []byte {
		if x, err := strconv.ParseFloat(string(token), 64); err == nil {
			return appendFloat(nil, x, 64)
		}
		return token
	})
}

func (c *mongo) request(b []byte, m *message) int {
	next, size := nextMongo(b)
	if size <= 0 {
		return size
	}
	if len(c.pending) > maxPending {
		return malformed
	}
	o := &Operation{Protocol: MongoDB, Verb: otherVerb, Answered: next.oneWay}
	if len(next.documents) > 0 {
		if command, err := next.documents[0].IndexErr(0); err == nil && mongoCommands[command.Key()] {
			o.Verb = command.Key()
			o.Target, _ = command.Value().StringValueOK()
		} else if err == nil {
			o.Target = command.Key()
		}
	}
	m.asks(o, next.spell(o, m.decoded))
	if !next.oneWay {
		c.pending[next.id] = o
	}
	return size
}

func (c *mongo) answer(b []byte, m *message) int {
	next, size := nextMongo(b)
	o := c.pending[next.answers]
	if size <= 0 || o == nil { // a monitor is sent further answers
		return size
	}
	delete(c.pending, next.answers)
	m.answers(o, next.spell(o, m.decoded))
	o.Answered = true
	if len(next.documents) == 0 {
		return size
	}
	answer := next.documents[0]
	if n, ok := answer.Lookup("n").AsInt64OK(); ok {
		o.Outcome = countRows(fmt.Sprint(n))
	}
	for _, name := range []string{"firstBatch", "nextBatch"} {
		if batch, ok := answer.Lookup("cursor", name).ArrayOK(); ok {
			rows, _ := batch.Values()
			o.Outcome = countRows(fmt.Sprint(len(rows)))
		}
	}
	errors := [][]string{{"errmsg"}, {"writeErrors", "0", "errmsg"}, {"writeConcernError", "errmsg"}}
	if o.Verb == "bulkWrite" {
		errors = append(errors, sumUpBulkWrite(o, answer))
	}
	for _, path := range errors {
		if text, ok := answer.Lookup(path...).StringValueOK(); ok {
			o.Failed, o.Outcome = true, extend("", []byte(text))
		}
	}
	return size
}

// sumUpBulkWrite gives that command its outcome, and returns the path to its first error. Its cursor has results, and no documents.
func sumUpBulkWrite(o *Operation, answer bsoncore.Document) (path []string) {
	count := func(name string) int64 {
		n, _ := answer.Lookup(name).AsInt64OK()
		return n
	}
	o.Outcome = countRows(fmt.Sprint(count("nInserted") + count("nUpserted") + count("nMatched") + count("nDeleted")))
	if o.Failed = count("nErrors") > 0; o.Failed {
		o.Outcome = fmt.Sprint(count("nErrors"), " of its writes failed")
	}
	batch, _ := answer.Lookup("cursor", "firstBatch").ArrayOK()
	results, _ := batch.Values() // one that is malformed has none
	first := slices.IndexFunc(results, func(result bsoncore.Value) bool {
		document, _ := result.DocumentOK()
		return document.Lookup("errmsg").Type != 0
	})
	return []string{"cursor", "firstBatch", strconv.Itoa(first), "errmsg"}
}
