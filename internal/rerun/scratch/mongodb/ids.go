package mongodb

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"

	"reprise.dev/reprise/internal/rerun/stores"
)

// The server picks the ids of cursors and of upserted documents at random. A service that still follows its log holds the recorded ones.

// withShownCursor gives an answer's cursor the id that its service holds, or the recorded one, or else one that is the same in every rerun.
func (s *server) withShownCursor(command, answer, recorded bson.D) bson.D {
	own := number(field(answer, "cursor", "id"))
	if own == 0 {
		return answer
	}
	shown := number(field(command, "getMore"))
	if shown == 0 {
		shown = number(field(recorded, "cursor", "id"))
	}
	if shown == 0 {
		shown = int64(len(s.cursors) + 1)
	}
	s.cursors[shown] = own
	return with(answer, "cursor", with(document(field(answer, "cursor")), "id", shown))
}

// withOwnCursors gives a command the copy's ids of the cursors that it names.
func (s *server) withOwnCursors(command bson.D) bson.D {
	own := func(shown any) any {
		if id, ok := s.cursors[number(shown)]; ok {
			return id
		}
		return shown // it was opened before the backup, and the copy refuses it
	}
	switch stores.MongoCommand(command) {
	case "getmore":
		return with(command, command[0].Key, own(command[0].Value))
	case "killcursors":
		var ids bson.A
		for _, shown := range array(field(command, "cursors")) {
			ids = append(ids, own(shown))
		}
		return with(command, "cursors", ids)
	}
	return command
}

// withRecordedIDs has a command's upserts give their documents the ids that a recorded answer shows.
func withRecordedIDs(command, recorded bson.D) bson.D {
	if id := field(recorded, "lastErrorObject", "upserted"); id != nil {
		return upserting(command, "query", "update", id)
	}
	for _, upserted := range array(field(recorded, "upserted")) {
		updates := slices.Clone(array(field(command, "updates")))
		if i := int(number(field(document(upserted), "index"))); i < len(updates) {
			updates[i] = upserting(document(updates[i]), "q", "u", field(document(upserted), "_id"))
			command = with(command, "updates", updates)
		}
	}
	return command
}

// withNewIDs is for a command that the recording lacks, or that follows other writes. Its upserts get ids as the real server makes them:
// of the time, and of a counter that is beyond those of the recorded ones. So they sort in the order in which they are now made.
func (s *server) withNewIDs(command bson.D) bson.D {
	give := func(statement bson.D, filter, update string) bson.D {
		if field(statement, "upsert") != true {
			return statement
		}
		id := s.lastID
		s.newIDs++
		binary.BigEndian.PutUint32(id[:], uint32(s.now/1e6))
		binary.BigEndian.PutUint32(id[8:], binary.BigEndian.Uint32(id[8:])+s.newIDs)
		return upserting(statement, filter, update, id)
	}
	if updates := slices.Clone(array(field(command, "updates"))); len(updates) > 0 {
		for i := range updates {
			updates[i] = give(document(updates[i]), "q", "u")
		}
		return with(command, "updates", updates)
	}
	return give(command, "query", "update")
}

// upsertedIDs returns the ObjectIds of the documents that an answer shows to have been upserted.
func upsertedIDs(answer bson.D) (ids []bson.ObjectID) {
	walk("", bson.A{field(answer, "upserted"), field(answer, "lastErrorObject", "upserted")}, func(_ string, value any) {
		if id, ok := value.(bson.ObjectID); ok {
			ids = append(ids, id)
		}
	})
	return ids
}

// hasOwnID reports whether the copy has made an id for an upsert, which it does by this machine's clock.
func hasOwnID(command, answer bson.D) bool {
	ids := upsertedIDs(answer)
	walk("", command, func(_ string, value any) {
		ids = slices.DeleteFunc(ids, func(id bson.ObjectID) bool { return value == any(id) })
	})
	return len(ids) > 0
}

func later(a, b bson.ObjectID) bson.ObjectID {
	if bytes.Compare(a[:], b[:]) < 0 {
		return b
	}
	return a
}

// upserting returns a statement that gives an id to the document which it may insert. Its filter and its update have the given names.
func upserting(statement bson.D, filter, update string, id any) bson.D {
	operators, namesID := document(field(statement, update)), false
	walk("", bson.A{field(statement, filter), operators}, func(name string, _ any) { namesID = namesID || name == "_id" })
	if namesID || len(operators) == 0 || !strings.HasPrefix(operators[0].Key, "$") { // a replacement must not change an older document's id
		return statement
	}
	return with(statement, update, with(operators, "$setOnInsert", with(document(field(operators, "$setOnInsert")), "_id", id)))
}
