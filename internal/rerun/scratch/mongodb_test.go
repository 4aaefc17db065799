package scratch

import (
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/scratch/mongodb"
	"reprise.dev/reprise/test/needs"
)

// asBSON returns the document that some JSON spells, with single quotes for double ones.
func asBSON(t *testing.T, json string) []byte {
	var document bson.D
	err := bson.UnmarshalExtJSON([]byte(strings.ReplaceAll(json, "'", `"`)), false, &document)
	b, marshalErr := bson.Marshal(document)
	if err != nil || marshalErr != nil {
		t.Fatal(json, err, marshalErr)
	}
	return b
}

func asMongoMessage(document []byte) []byte {
	const opMsg, before = 2013, 21
	header := make([]byte, before)
	binary.LittleEndian.PutUint32(header, uint32(before+len(document)))
	binary.LittleEndian.PutUint32(header[12:], opMsg)
	return append(header, document...)
}

func TestACopyOfMongoDBGivesTheRealAnswerOrAGuess(t *testing.T) {
	needs.Programs(t)
	dump := t.TempDir()
	if err := os.Mkdir(dump+"/shop", 0o700); err != nil {
		t.Fatal(err)
	}
	for name, contents := range map[string][]byte{
		"seats.bson":          slices.Concat(asBSON(t, `{'_id': 1, 'seat': 'a'}`), asBSON(t, `{'_id': 2, 'seat': 'b'}`)),
		"seats.metadata.json": []byte(`{"indexes": [{"key": {"seat": 1}, "name": "one", "unique": true}]}`),
		"taken.metadata.json": []byte(`{"options": {"viewOn": "seats", "pipeline": []}}`),
		"fresh.metadata.json": []byte(`{"options": {"viewOn": "seats", "pipeline": [{"$match": {"$expr": {"$gt": ["$at", "$$NOW"]}}}]}}`),
		"holds.metadata.json": []byte(`{"indexes": [{"key": {"at": 1}, "name": "ends", "expireAfterSeconds": 1}]}`),
	} {
		if err := os.WriteFile(dump+"/shop/"+name, contents, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	sentAt := func(c command, ms int64) *engine.Request {
		r := c.sentAt(ms)
		r.Bytes, r.Answer = asMongoMessage(asBSON(t, "{"+c.text+", '$db': 'shop'}")), asMongoMessage(asBSON(t, "{"+c.answer+", 'ok': 1.0}"))
		return r
	}
	found := func(batch, documents, id string) string {
		return "'cursor': {'" + batch + "': [" + documents + "], 'id': {'$numberLong': '" + id + "'}, 'ns': 'shop.seats'}"
	}
	const id = `{'$oid': '0123456789abcdef01234567'}`
	const retried = `'update': 'seats', 'updates': [{'q': {'_id': 1}, 'u': {'$inc': {'paid': 1}}}], 'lsid': {'id': 7}, 'txnNumber': 1`
	upsert := func(seat, id string, was, is int64) command {
		return command{
			`'update': 'seats', 'updates': [{'q': {'seat': '` + seat + `'}, 'u': {'$set': {'n': 1}}, 'upsert': true}]`,
			`'n': 1, 'upserted': [{'index': 0, '_id': {'$oid': '` + id + `'}}], 'nModified': 0`, was, is,
		}
	}
	insert := command{`'insert': 'seats', 'documents': [{'_id': 3, 'seat': 'zed'}]`, `'n': 1`, 300, 300}
	for name, c := range map[string]struct {
		commands       []command
		answers, guess string
	}{
		"a read that now follows a write": {[]command{{`'find': 'seats', 'filter': {'_id': 3}`, found("firstBatch", "", "0"), 200, 400}, insert}, "zed", ""},
		"a read of a view":                {[]command{{`'distinct': 'taken', 'key': 'seat', 'query': {'_id': 3}`, `'values': []`, 200, 400}, insert}, "zed", ""},
		"a unique index": {[]command{
			{`'update': 'seats', 'updates': [{'q': {'_id': 1}, 'u': {'$set': {'seat': 'c'}}}]`, `'n': 1, 'nModified': 1`, 200, 400},
			{`'insert': 'seats', 'documents': [{'_id': 3, 'seat': 'a'}]`, `'n': 1`, 300, 300},
		}, "E11000", ""},
		"a cursor": {[]command{
			{`'find': 'seats', 'batchSize': 1`, found("firstBatch", `{'_id': 1, 'seat': 'a'}`, "777"), 200, 200},
			{`'getMore': {'$numberLong': '777'}, 'collection': 'seats'`, found("nextBatch", `{'_id': 2, 'seat': 'b'}`, "0"), 250, 400}, insert,
		}, "zed", ""},
		"an upsert's id": {[]command{
			{`'update': 'seats', 'updates': [{'q': {'seat': 'zed'}, 'u': {'$set': {'n': 1}}, 'upsert': true}]`, `'n': 1, 'upserted': [{'index': 0, '_id': ` + id + `}], 'nModified': 0`, 200, 200},
			{`'distinct': 'seats', 'key': 'seat', 'query': {'_id': ` + id + `}`, `'values': ['zed']`, 300, 400},
		}, "zed", ""},
		"upserts that swap, sorted by their ids": {[]command{
			upsert("ann", "6553f1000000000000000001", 200, 400), upsert("bob", "6553f1000000000000000002", 300, 300),
			{`'find': 'seats', 'filter': {'n': 1}, 'sort': {'_id': 1}, 'limit': 1, 'projection': {'_id': 0, 'seat': 1}`, found("firstBatch", `{'seat': 'ann'}`, "0"), 900, 900},
		}, "bob", ""},
		"a write that is tried again": {[]command{
			{retried, `'n': 1, 'nModified': 1`, 200, 200}, {retried, `'n': 1, 'nModified': 1`, 250, 400},
			{`'distinct': 'seats', 'key': 'seat', 'query': {'paid': 1}`, `'values': ['a']`, 900, 950},
		}, "values", ""},
		"a view that reads the clock":   {[]command{{`'count': 'fresh'`, `'n': 0`, 200, 400}}, "", "reads its clock"},
		"an operator that is not known": {[]command{{`'count': 'seats', 'query': {'$expr': {'$eq': ['$seat', {'$toHashedIndexKey': 1}]}}`, `'n': 0`, 200, 400}}, "", "its own state"},
		"documents that expire":         {[]command{{`'count': 'holds'`, `'n': 0`, 200, 400}}, "", "expire"},
		"the store's clock": {[]command{
			{`'count': 'seats', 'query': {'at': {'$exists': true}}`, `'n': 0`, 200, 400},
			{`'update': 'seats', 'updates': [{'q': {'_id': 1}, 'u': {'$currentDate': {'at': true}}}]`, `'n': 1, 'nModified': 1`, 300, 300},
		}, "", "by its clock"},
		"a backup of another time": {[]command{{`'count': 'seats'`, `'n': 7`, 200, 400}}, "", "does not give the recorded answer"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			answers, guesses := rerunOn(t, &mongodb.Engine{Dump: dump, Bindir: needs.MongoDB}, sentAt, c.commands)
			if !strings.Contains(guesses, c.guess) || c.guess == "" && (guesses != "" || !strings.Contains(answers, c.answers)) {
				t.Errorf("the answers are %q, and the guesses %q", answers, guesses)
			}
		})
	}
}

func TestACommandThatALimitedUserOfMongoDBIsNotSeenToMakeIsAGuess(t *testing.T) {
	needs.Programs(t)
	for role, isGuess := range map[string]bool{"readWrite": false, "read": true} {
		dump := t.TempDir()
		user := asBSON(t, `{'_id': 'shop.app', 'user': 'app', 'db': 'shop', 'credentials': {}, 'roles': [{'role': '`+role+`', 'db': 'shop'}]}`)
		if err := errors.Join(os.Mkdir(dump+"/admin", 0o700), os.WriteFile(dump+"/admin/system.users.bson", user, 0o600)); err != nil {
			t.Fatal(err)
		}
		read, write := request("", 1, 2, 0), request("", 3, 4, 0)
		read.Bytes, read.Answer = asMongoMessage(asBSON(t, `{'count': 'seats', '$db': 'shop'}`)), asMongoMessage(asBSON(t, `{'n': 0, 'ok': 1}`))
		write.Bytes = asMongoMessage(asBSON(t, `{'insert': 'seats', 'documents': [{}], '$db': 'shop'}`))
		image, err := (&mongodb.Engine{Dump: dump, Bindir: needs.MongoDB}).Restore(t.Context(), &engine.Recording{Requests: []*engine.Request{read}}, 0)
		if err != nil {
			t.Fatal(err)
		}
		defer image.Close()
		if image.Decoder(nil, nil)(write); image.DoubtAnswer(write, nil) != nil != isGuess || image.DoubtAnswer(read, nil) != nil {
			t.Errorf("with the role %s, the doubt is %v", role, image.DoubtAnswer(write, nil))
		}
	}
}
