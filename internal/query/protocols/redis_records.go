package protocols

import (
	"regexp"
	"strings"

	"github.com/zeebo/xxh3"
)

// A redisCommand is an operation, with what is needed to tell the records that it puts or takes.
type redisCommand struct {
	*Operation
	key, destination string
	offered          []Record // its Puts, unless it fails
	fields           uint64   // the digestOf those that it adds to a stream
}

var (
	redisWaits   = setOf("BLPOP BRPOP BLMPOP BLMOVE BRPOPLPUSH XREAD XREADGROUP XCLAIM XAUTOCLAIM")
	redisTries   = setOf("LPOP RPOP LMPOP LMOVE RPOPLPUSH")
	redisScripts = setOf("EVAL EVALSHA FCALL")
	sortedTakes  = setOf("ZPOPMIN ZPOPMAX ZMPOP BZPOPMIN BZPOPMAX BZMPOP ZRANGE ZREVRANGE ZRANGEBYSCORE ZREVRANGEBYSCORE")
	entryID      = regexp.MustCompile(`^\d+-\d+$`)
)

// WaitsForRecords reports whether the operation is a consumer's request for more.
func (o *Operation) WaitsForRecords() bool { return redisWaits[o.Verb] }

// TriesForRecords reports whether the operation takes from a queue without waiting, as not only consumers do.
func (o *Operation) TriesForRecords() bool { return redisTries[o.Verb] }

// MayPutUnseen reports whether the operation may have put a record in a queue that is made of a script or a sorted set.
func (o *Operation) MayPutUnseen() bool {
	return redisScripts[o.Verb] && !strings.HasPrefix(o.Outcome, "NOSCRIPT") || o.Verb == "ZADD" && !o.Failed
}

// MayTakeUnseen reports whether it may have taken one from such a queue.
func (o *Operation) MayTakeUnseen() bool {
	return (redisScripts[o.Verb] || sortedTakes[o.Verb]) && !o.Failed
}

func newRedisCommand(o *Operation, args []RESP) *redisCommand {
	c := &redisCommand{Operation: o}
	if len(args) == 0 {
		return c
	}
	c.key = string(args[0].Text)
	if o.Verb == "XADD" {
		c.fields = digestOf(fieldsAdded(args[1:]))
	}
	for i, arg := range args[1:] {
		switch o.Verb {
		case "PUBLISH", "SPUBLISH":
			c.offered = append(c.offered, newRecord(Published, c.key, arg.Text))
		case "LPUSH", "RPUSH", "LPUSHX", "RPUSHX":
			c.offered = append(c.offered, newRecord(Listed, c.key, arg.Text))
		case "LMOVE", "BLMOVE", "RPOPLPUSH", "BRPOPLPUSH":
			if i == 0 {
				c.destination = string(arg.Text)
			}
		}
	}
	o.Puts = c.offered
	return c
}

// fieldsAdded returns the names and values among the arguments that follow XADD's key.
func fieldsAdded(args []RESP) []RESP {
	for i := 0; i < len(args); i++ {
		switch strings.ToUpper(string(args[i].Text)) {
		case "NOMKSTREAM", "KEEPREF", "DELREF", "ACKED":
		case "MAXLEN", "MINID", "LIMIT":
			i++
			if i < len(args) && (string(args[i].Text) == "=" || string(args[i].Text) == "~") {
				i++
			}
		default: // the id
			return args[i+1:]
		}
	}
	return nil
}

func digestOf(fields []RESP) (digest uint64) {
	for _, f := range fields {
		digest = xxh3.HashSeed(f.Text, digest)
	}
	return digest
}

// newEntry returns a stream's record. Its id is made from the millisecond, so an entry on another server often has the same.
func newEntry(stream string, id []byte, fields uint64) Record {
	r := newRecord(Streamed, stream, id)
	r.hash.Lo ^= fields
	return r
}

// conclude takes the command's result, which its Answer already has in words.
func (c *redisCommand) conclude(result RESP, m *message) {
	c.Answered, c.Failed, c.Outcome = true, result.IsError(), c.Answer
	c.settlePuts()
	switch c.Verb {
	case "BLPOP", "BRPOP", "BLMPOP", "LMPOP", "XREAD", "XREADGROUP":
		takeKeyedRecords("MSG", result, m)
	case "LPOP", "RPOP":
		takeElements("MSG", c.key, result, m)
	case "LMOVE", "BLMOVE", "RPOPLPUSH", "BRPOPLPUSH":
		if result.Kind != '$' {
			return
		}
		moved := takeRecord("MSG", c.key, newRecord(Listed, c.key, result.Text), result, m)
		if c.destination != c.key {
			moved.Puts = []Record{newRecord(Listed, c.destination, result.Text)}
		}
	case "XCLAIM":
		takeEntries("MSG", c.key, result, m)
	case "XAUTOCLAIM": // a cursor comes first
		if len(result.Items) > 1 {
			takeEntries("MSG", c.key, result.Items[1], m)
		}
	}
}

// settlePuts sets Puts to what the command's answer shows it to have added.
func (c *redisCommand) settlePuts() {
	switch {
	case c.Failed, c.Answer == "0" && (c.Verb == "LPUSHX" || c.Verb == "RPUSHX"):
		c.Puts = nil
	case c.Verb == "XADD" && entryID.MatchString(c.Answer):
		c.Puts = []Record{newEntry(c.key, []byte(c.Answer), c.fields)}
	default:
		c.Puts = c.offered
	}
}

// takeKeyedRecords adds an operation for each record in an answer that has the names of lists or streams, each with what it gave.
func takeKeyedRecords(verb string, answer RESP, m *message) {
	pairs := answer.Items
	if len(pairs) > 0 && pairs[0].Kind == '*' {
		pairs = nil
		for _, pair := range answer.Items {
			pairs = append(pairs, pair.Items...)
		}
	}
	if len(pairs) == 2 {
		takeElements(verb, string(pairs[0].Text), pairs[1], m)
	}
	for i := 1; i < len(pairs); i += 2 {
		takeEntries(verb, string(pairs[i-1].Text), pairs[i], m)
	}
}

// takeElements takes one element of a list, or an array of them.
func takeElements(verb, list string, given RESP, m *message) {
	for _, element := range append([]RESP{given}, given.Items...) {
		if element.Kind == '$' {
			takeRecord(verb, list, newRecord(Listed, list, element.Text), element, m)
		}
	}
}

// takeEntries takes an array of a stream's entries, each of which begins with its id.
func takeEntries(verb, stream string, entries RESP, m *message) {
	for _, entry := range entries.Items {
		if len(entry.Items) >= 2 {
			takeRecord(verb, stream, newEntry(stream, entry.Items[0].Text, digestOf(entry.Items[1].Items)), entry, m)
		}
	}
}

func takeRecord(verb, key string, r Record, shown RESP, m *message) *Operation {
	o := &Operation{Protocol: Redis, Verb: verb, Answer: extend("", shown.spell([]byte("MSG "+key+" "))), Answered: true, Record: r}
	m.answers(o, nil)
	return o
}
