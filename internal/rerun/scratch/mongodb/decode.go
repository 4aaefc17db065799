package mongodb

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"

	"reprise.dev/reprise/internal/query/protocols"
	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/stores"
)

// A detail is the Detail of a request.
type detail struct {
	protocols.MongoMessage
	name string // of its command
}

func detailOf(r *engine.Request) *detail { return r.Detail.(*detail) }

var (
	// ofOneCollection are the commands that name all they touch by their first value, unless they have a linking stage.
	ofOneCollection = strings.Fields("aggregate count create createindexes delete distinct drop dropindexes find findandmodify getmore insert listindexes update")
	linking         = strings.Fields("$lookup $graphLookup $unionWith $out $merge")
	storing         = strings.Fields("$out $merge")
	timed           = strings.Fields("$currentDate $$NOW $$CLUSTER_TIME")
	// ofAnyCollection are the other commands that a copy answers as the real server would.
	ofAnyCollection = strings.Fields("bulkwrite collmod dropdatabase listcollections renamecollection")
)

// Decoder is for engine.Image. A command names all the state that it uses.
func (m *image) Decoder(*engine.Conn, []*engine.Request) func(*engine.Request) { return m.decode }

func (m *image) decode(r *engine.Request) {
	message, _ := protocols.NextMongo(r.Bytes)
	command := message.Body
	d := &detail{message, stores.MongoCommand(command)}
	r.Meaning = engine.Meaning{Detail: d, Text: "a request", Statement: d.name}
	if command == nil || d.IsLegacy && !isHello(command) {
		r.Unsupported = "is not a command that a scratch copy takes"
		return
	}
	r.Text = stores.ShowMongo(command)
	if !stores.MongoTouchesData(d.name) {
		r.Fixed, r.Login = true, strings.HasPrefix(d.name, "sasl")
		if r.Login {
			r.Statement = map[string]string{"saslstart": engine.LoginStatement}[d.name]
		}
		return
	}
	words := map[string]bool{}
	walk("", without(stores.WithoutMongoSession(command)[1:], "$db", "readConcern", "writeConcern"), func(name string, value any) {
		words[name], words[text(value)], r.Random = true, true, r.Random || isUnfollowed(name, value)
		switch v := value.(type) {
		case string:
			r.Values = append(r.Values, v)
		case bson.ObjectID:
			r.Values, r.Fresh = append(r.Values, v.Hex()), append(r.Fresh, v[:]...)
		case bool:
			r.Racy = r.Racy || name == "upsert" && v
		}
	})
	uses := func(some []string) bool {
		return slices.ContainsFunc(some, func(word string) bool { return words[word] })
	}
	collection := text(field(command, "$db")) + "." + cmp.Or(text(command[0].Value), text(field(command, "collection")))
	r.Statement, r.Subjects, r.Asks = d.name+" "+collection, []string{collection}, encode(stores.WithoutMongoSession(command), false)
	if !slices.Contains(ofOneCollection, d.name) {
		r.Subjects, r.Random = slices.Sorted(maps.Keys(m.collections)), r.Random || !slices.Contains(ofAnyCollection, d.name)
	} else if uses(linking) {
		r.Subjects = append(r.Subjects, m.named(r.Values)...)
	}
	r.Subjects = m.withSources(r.Subjects)
	if reads := stores.MongoOnlyReads(d.name) || d.name == "aggregate" && !uses(storing); reads {
		r.Repeatable = d.name != "getmore"
	} else {
		r.Changes, r.Late = r.Subjects, true
	}
	r.Timed = uses(timed)
	r.Random = r.Random || slices.ContainsFunc(r.Subjects, func(subject string) bool { return m.unfollowed[subject] && (m.views[subject] != nil || r.Late) })
	switch {
	case field(command, "autocommit") != nil:
		r.Unsupported = "is part of a transaction, which a scratch copy does not take"
	case words["$changeStream"], words["tailable"]:
		r.Unsupported = "asks for notifications"
	}
}

// named returns the collections, of any database, that have one of some names.
func (m *image) named(names []string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.collections)), func(subject string) bool {
		_, name, _ := strings.Cut(subject, ".")
		return !slices.Contains(names, name)
	})
}

// withSources adds to some collections those that the views among them may read.
func (m *image) withSources(subjects []string) []string {
	for i := 0; i < len(subjects); i++ {
		if words := m.views[subjects[i]]; words != nil {
			subjects = append(subjects, slices.DeleteFunc(m.named(words), func(source string) bool { return slices.Contains(subjects, source) })...)
		}
	}
	return subjects
}

// ofReplicas are the fields of an answer that tell of the real server's replicas, or put an error in words.
var ofReplicas = []string{"$clusterTime", "operationTime", "electionId", "opTime", "errmsg"}

// Same is for engine.Image.
func (*image) Same(recorded *engine.Request, answer []byte) bool {
	gist := func(message []byte) string {
		body := without(bodyOf(message), ofReplicas...)
		return string(encode(with(body, "ok", number(field(body, "ok"))), false))
	}
	return gist(recorded.Answer) == gist(answer)
}

// Reordered is for engine.Image. Same takes the documents in their order.
func (*image) Reordered(*engine.Request, []byte) bool { return false }

// DoubtAnswer is for engine.Image.
func (m *image) DoubtAnswer(r *engine.Request, _ []byte) *engine.Doubt {
	if r.Random {
		return &engine.Doubt{Why: "the store picks it at random, or reads its clock or its own state", Remedy: engine.ApplyLive}
	}
	if m.allowed != nil && r.IsAboutData() && !m.allowed[r.Statement] && detailOf(r).name != "getmore" {
		return &engine.Doubt{Why: "some of the store's users have limited roles, and the recording does not show that this one may " + r.Statement, Remedy: engine.ApplyLive}
	}
	return nil
}
