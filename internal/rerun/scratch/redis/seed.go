package redis

import (
	"slices"
	"strconv"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

// An outcome is a command with its recorded answer.
type outcome struct {
	*detail
	answer value
}

// outcomes returns the commands that a request carried out: itself, or for EXEC those that were queued.
func outcomes(r *engine.Request) (all []outcome) {
	d, answer := detailOf(r), parse(r.Answer)
	if d.queued || r.Statement == "watch" {
		return nil
	}
	if r.Statement != "exec" {
		return []outcome{{d, answer}}
	}
	for i, queued := range r.Conn.Requests[max(r.Index-len(answer.Items), 0):r.Index] {
		all = append(all, outcome{detailOf(queued), answer.Items[i]})
	}
	return all
}

// seedFromFirstReads returns the commands that give each key the value which its first recorded command shows, and notes those keys as known.
// The rehearsal then checks those values against every later answer.
func (m *image) seedFromFirstReads() (commands [][]string) {
	m.known, m.counters = map[string]bool{}, map[string]bool{}
	absent := map[string]bool{}
	settled := map[string]bool{} // its first value is known, or has been overwritten
	for at, r := range m.recording.Requests {
		for _, o := range outcomes(r) {
			for i, key := range o.keys {
				subject := subjectOf(o.database, key)
				if settled[subject] || r.Follows != nil || m.recording.MayMissWrite(r) || isServedLater(r, subject, m.recording.Requests[at+1:]) {
					continue
				}
				seed, shown := firstValue(o.args, i, o.answer)
				m.known[subject], settled[subject] = shown, shown || len(r.Changes) > 0
				absent[subject] = shown && len(seed) <= 1
				m.counters[subject] = absent[subject] && slices.Contains(counting, o.args[0])
				if shown && len(seed) > 1 {
					commands = append(commands, []string{"select", o.database}, slices.Insert(seed, 1, key))
				}
			}
		}
	}
	m.findMayExpire(absent)
	return commands
}

// isServedLater reports whether a blocking pop may have waited for one of the requests that follow it. It then shows nothing of its key.
func isServedLater(r *engine.Request, subject string, later []*engine.Request) bool {
	for _, other := range later {
		if other.Sent >= r.Answered || r.Statement != "blpop" && r.Statement != "brpop" {
			break
		}
		if slices.Contains(other.Changes, subject) && (other.Statement == "lpush" || other.Statement == "rpush") {
			return true
		}
	}
	return false
}

// firstValue reports whether an answer shows all that a command's i-th key held before it. It returns the command that
// sets that, without the key. A key that did not exist needs none.
func firstValue(args []string, i int, answer value) (seed []string, shown bool) {
	if answer.Kind == 0 || answer.IsError() {
		return nil, false
	}
	asString := func(v value) ([]string, bool) {
		if v.Kind == '_' {
			return nil, true
		}
		return []string{"set", string(v.Text)}, true
	}
	number, isNull := string(answer.Text), answer.Kind == '_'
	switch name := args[0]; name {
	case "get", "getdel", "getex", "getset":
		return asString(answer)
	case "mget":
		if i < len(answer.Items) {
			return asString(answer.Items[i])
		}
	case "set":
		if hasOption(args[3:], "get") {
			return asString(answer)
		}
		return nil, hasOption(args[3:], "nx") && !isNull || hasOption(args[3:], "xx") && isNull
	case "incr", "decr", "incrby", "decrby":
		return counterBefore(args, number), true
	case "hgetall":
		return append([]string{"hset"}, texts(answer)...), true
	case "smembers":
		return append([]string{"sadd"}, texts(answer)...), true
	case "lrange":
		return append([]string{"rpush"}, texts(answer)...), args[2] == "0" && args[3] == "-1"
	case "setnx":
		return nil, number == "1"
	case "lpush", "rpush":
		return nil, number == strconv.Itoa(len(args)-2)
	case "exists", "del", "unlink", "llen", "scard", "hlen", "zcard":
		return nil, number == "0"
	case "ttl", "pttl":
		return nil, number == "-2"
	case "lpop", "rpop", "blpop", "brpop":
		return nil, isNull
	}
	return nil, false
}

// counterBefore returns the seed of a counter, given the value that a command left it with. One that was 0 may not have existed, and has none.
func counterBefore(args []string, after string) []string {
	n, _ := strconv.ParseInt(after, 10, 64) // the server took and gave integers
	by := amountOf(&detail{args: args})
	if n == by {
		return nil
	}
	return []string{"set", strconv.FormatInt(n-by, 10)}
}
