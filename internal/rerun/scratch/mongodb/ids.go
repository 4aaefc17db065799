package mongodb

import (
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

// upserting returns a statement that gives an id to the document which it may insert. Its filter and its update have the given names.
func upserting(statement bson.D, filter, update string, id any) bson.D {
	operators, namesID := document(field(statement, update)), false
	walk("", bson.A{field(statement, filter), operators}, func(name string, _ any) { namesID = namesID || name == "_id" })
	if namesID || len(operators) == 0 || !strings.HasPrefix(operators[0].Key, "$") { // a replacement must not change an older document's id
		return statement
	}
	return with(statement, update, with(operators, "$setOnInsert", with(document(field(operators, "$setOnInsert")), "_id", id)))
}
