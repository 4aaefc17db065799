package stores

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"

	"reprise.dev/reprise/internal/query/protocols"
)

// The commands of MongoDB that touch no data, and those that only read. A view may link any two collections, so only two reads commute.
var (
	mongoNoData = setOf("buildinfo endsessions hello ismaster killcursors ping saslcontinue saslstart")
	mongoReads  = setOf("count distinct find getmore listcollections listdatabases listindexes")
	// mongoSession are the fields of a command that come of its driver's state, and do not change its answer.
	mongoSession = setOf("lsid txnNumber $clusterTime $readPreference")
)

// MongoCommand returns the name of a command, in lower case.
func MongoCommand(body bson.D) string {
	if len(body) == 0 {
		return ""
	}
	return strings.ToLower(body[0].Key)
}

// MongoTouchesData reports whether a command may read or change any.
func MongoTouchesData(command string) bool { return !mongoNoData[command] }

// MongoOnlyReads reports whether a command surely changes no data.
func MongoOnlyReads(command string) bool { return mongoReads[command] }

// WithoutMongoSession returns a command without the fields that come of its driver's state.
func WithoutMongoSession(body bson.D) bson.D {
	return slices.DeleteFunc(slices.Clone(body), func(e bson.E) bool { return mongoSession[e.Key] })
}

// mongoRequest returns the command that is all of b, or nil.
func mongoRequest(b []byte) bson.D {
	if m, size := protocols.NextMongo(b); size == len(b) {
		return m.Body
	}
	return nil
}

// mongoParts cuts a command into its names and values. A new document's ObjectId is left out, since it holds a time and a counter.
func mongoParts(request []byte) (parts [][]byte) {
	var add func(value any, isNew bool)
	add = func(value any, isNew bool) {
		switch v := value.(type) {
		case bson.D:
			for _, e := range v {
				parts = append(parts, []byte(e.Key))
				if _, isID := e.Value.(bson.ObjectID); !isID || !isNew || e.Key != "_id" {
					add(e.Value, e.Key == "documents")
				}
			}
		case bson.A:
			for _, item := range v {
				add(item, isNew)
			}
		case bson.DateTime:
			parts = append(parts, binary.BigEndian.AppendUint64(nil, uint64(v)))
		default:
			parts = append(parts, fmt.Appendf(nil, "%T %v", v, v))
		}
		parts = append(parts, nil)
	}
	if body := mongoRequest(request); body != nil {
		add(WithoutMongoSession(body), false)
	}
	return parts
}

// ShowMongo puts a command in words.
func ShowMongo(body bson.D) string {
	if !MongoTouchesData(MongoCommand(body)) { // it may hold a credential
		return abridge(body[0].Key)
	}
	text, _ := bson.MarshalExtJSON(WithoutMongoSession(body), false, false) // it has been unmarshalled
	return abridge(strings.NewReplacer(`"`, "", `"$db":`, "in ").Replace(string(text)))
}

// AnswerTo returns a recorded answer as the server would address it to another request like its own.
func (p Protocol) AnswerTo(request, answer []byte) []byte {
	const requestID, responseTo, header = 4, 8, 16
	if p == MySQL {
		return mysqlAnswerTo(request, answer)
	}
	if p != MongoDB || len(request) < header || len(answer) < header {
		return answer
	}
	answer = slices.Clone(answer)
	copy(answer[responseTo:][:4], request[requestID:])
	return answer
}

// mongoDecoder is a decoder. A command names all the state that it uses.
type mongoDecoder struct{}

func (mongoDecoder) setUp(int, []byte) {}

func (mongoDecoder) decode(c *Call) (ops []*op, ok bool) {
	heartbeat := &op{call: c, text: "a heartbeat", in: &transaction{begin: c, end: c}, scope: scope{tables: []string{}}, blind: true, waits: true}
	if len(c.Request) == 0 { // a driver's monitor is sent further answers
		m, _ := protocols.NextMongo(c.Answer)
		return []*op{heartbeat}, slices.ContainsFunc(m.Body, func(e bson.E) bool { return e.Key == "maxWireVersion" })
	}
	body := mongoRequest(c.Request)
	name := MongoCommand(body)
	if !MongoTouchesData(name) {
		return []*op{heartbeat}, true
	}
	shape := MongoDB.Shape(c.Request, c.Clock)
	o := &op{call: c, in: heartbeat.in, shape: shape, statement: name, writes: !mongoReads[name], readsClock: strings.Contains(shape, clockMark)}
	if o.writesClock = o.writes && o.readsClock; body != nil {
		o.text = ShowMongo(body)
	}
	return []*op{o}, body != nil
}
