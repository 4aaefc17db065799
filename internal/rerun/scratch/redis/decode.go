package redis

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/stores"
)

// everyKey is the subject of the commands that list or remove all keys. Every write changes it.
const everyKey = "every key"

// existenceOf begins a second subject of a counter that was 0 or did not exist. Every command can tell those apart, but for one that counts.
const existenceOf = "the existence of "

// A decoder follows the state of one connection through its commands.
type decoder struct {
	image              *image
	protocol, database string
	queuing            bool // between MULTI and EXEC
	picks              bool // one of the queued commands does
	hasUser            bool
	transaction        engine.Meaning // the sum of the watched keys and the queued commands
}

// A detail is the Detail of a request.
type detail struct {
	args     []string
	keys     []string
	database string
	isOfUser bool // its connection has logged in by name
	queued   bool
	blocks   bool
	writes   bool
	picks    bool // see chance.go; of an EXEC, that any of its commands does
}

func detailOf(r *engine.Request) *detail { return r.Detail.(*detail) }

func (m *image) newDecoder(c *engine.Conn, past []*engine.Request) *decoder {
	d := &decoder{image: m, protocol: "2", database: "0"}
	if c.IsOlderThanLog() && c.Preamble == nil { // its shim did not keep its HELLO, so go by how it was told of missing keys
		isVersion2 := func(r *engine.Request) bool { return r.Conn.Process == c.Process && string(r.Answer) == "$-1\r\n" }
		if !slices.ContainsFunc(m.recording.Requests, isVersion2) {
			d.protocol = "3"
		}
	}
	for rest := c.Preamble; len(rest) > 0; {
		size := cmp.Or(new(Engine).CutRequest(rest), len(rest))
		d.decode(&engine.Request{Bytes: rest[:size]})
		rest = rest[size:]
	}
	for _, r := range past {
		d.decode(&engine.Request{Bytes: r.Bytes})
	}
	return d
}

// Decoder is for engine.Image.
func (m *image) Decoder(c *engine.Conn, past []*engine.Request) func(*engine.Request) {
	return m.newDecoder(c, past).decode
}

func subjectOf(database, key string) string {
	if database == "0" {
		return "key " + strconv.Quote(key)
	}
	return "key " + strconv.Quote(key) + " of database " + database
}

var (
	unsupported = []string{"subscribe", "psubscribe", "ssubscribe", "monitor", "flushall", "flushdb", "swapdb", "move", "wait", "fcall", "fcall_ro"}
	aboutServer = []string{"auth", "hello", "client", "command"}
	listing     = []string{"keys", "scan", "dbsize", "randomkey"}
	counting    = []string{"incr", "decr", "incrby", "decrby"}
	storing     = []string{"set", "setnx", "getset", "hset", "hsetnx", "hmset", "lpush", "rpush", "xadd", "zadd", "expireat", "pexpireat"}
	timed       = []string{"time", "ttl", "pttl", "httl", "hpttl", "expiretime", "pexpiretime", "xadd", "xpending", "xclaim", "xautoclaim", "xinfo", "object"}
)

func (d *decoder) decode(r *engine.Request) {
	args := arguments(r.Bytes)
	d.hasUser = d.hasUser || namesUser(args)
	detail := &detail{args: args, database: d.database, isOfUser: d.hasUser}
	r.Meaning = engine.Meaning{Detail: detail}
	if len(args) == 0 {
		r.Text, r.Unsupported = "a request", "is not a command of Redis"
		return
	}
	name := args[0]
	r.Statement, r.Text = name, stores.Quote(strings.Join(args, " "))
	command, err := d.image.describe(args)
	detail.keys, detail.blocks, detail.writes = command.keys, command.blocks, command.writes
	r.Blocks = command.blocks
	for _, key := range command.keys {
		r.Subjects = append(r.Subjects, subjectOf(d.database, key))
	}
	if command.writes {
		r.Changes = append(slices.Clone(r.Subjects), everyKey)
	}
	switch {
	case err != nil:
		r.Unsupported = "cannot be decoded: " + err.Error()
	case slices.Contains(unsupported, name), name == "client" && hasOption(args[:min(len(args), 2)], "tracking", "reply", "pause"):
		r.Unsupported = "is a command that a scratch copy does not take"
	case name == "auth", name == "hello":
		r.Text = stores.Quote(name) // without the password
		if name == "hello" && len(args) > 1 {
			d.protocol = args[1]
		}
	case name == "select" && len(args) == 2:
		d.database = args[1]
	case name == "time":
		r.Subjects = []string{engine.TheClock}
	case slices.Contains(listing, name), isScript(name) && len(command.keys) == 0:
		r.Subjects = []string{everyKey}
	case name == "mset", name == "setex", name == "psetex", name == "set" && len(args) > 2 && !hasOption(args[3:], "nx", "xx", "get", "keepttl", "ifeq"):
		r.Defines, r.Subjects = r.Subjects, nil
	case name == "del", name == "unlink", name == "getdel", name == "getset":
		r.Defines = r.Subjects
	}
	if isScript(name) && len(command.keys) > 0 && !d.image.declaresKeys(args) || strings.HasPrefix(name, "sort") && hasOption(args[1:], "by", "get") {
		r.Subjects = append(r.Subjects, everyKey)
	}
	d.addExistence(r)
	if !slices.Contains(storing, name) || hasOption(args, "gt", "lt", "ch") {
		r.Asks = r.Bytes
	}
	r.Timed, r.Lifetimes = d.image.calls(args, timed), d.image.lifetimes(args, r.ClientClock)
	r.Dated, r.Compares = d.image.givesDeadline(args), name == "time"
	// The copy's clock is the rerun's, and what a client asks about its own connection decides nothing.
	detail.picks = d.image.picks(args) || command.varies && !r.Timed && !slices.Contains(aboutServer, name)
	r.Random = detail.picks && unordered[name] == 0 || r.Timed
	r.Fixed = slices.Contains(aboutServer, name)
	r.Values, r.Repeatable = command.keys, !command.writes && !command.blocks && len(r.Subjects) > 0 && name != "watch"
	d.followTransaction(r, name)
	r.LeavesOpen = d.queuing || len(d.transaction.Subjects) > 0
}

// addExistence adds the second subjects of the counters that a command names.
func (d *decoder) addExistence(r *engine.Request) {
	for _, key := range detailOf(r).keys {
		switch subject := subjectOf(d.database, key); {
		case !d.image.counters[subject]:
		case slices.Contains(counting, r.Statement), !slices.Contains(r.Subjects, subject):
			r.Defines = append(r.Defines, existenceOf+subject)
		case !slices.Contains(d.transaction.Defines, existenceOf+subject):
			r.Subjects = append(r.Subjects, existenceOf+subject)
		}
	}
}

// followTransaction moves the effects of queued commands to their EXEC.
func (d *decoder) followTransaction(r *engine.Request, name string) {
	t := &d.transaction
	switch {
	case name == "multi":
		d.queuing = true
	case name == "exec":
		r.Subjects, r.Changes, r.Defines, r.Values, r.Ends = t.Subjects, t.Changes, t.Defines, t.Values, true
		r.Asks, r.Lifetimes, r.Timed, r.Random, r.Dated = t.Asks, t.Lifetimes, t.Timed, t.Random, t.Dated
		detailOf(r).picks = d.picks
		r.Text = stores.Quote("exec, on " + strings.Join(slices.Compact(slices.Clone(t.Values)), " "))
		fallthrough
	case name == "discard", name == "unwatch" && !d.queuing:
		d.queuing, d.picks, *t = false, false, engine.Meaning{}
	case name == "watch", d.queuing:
		t.Subjects, t.Changes = slices.Concat(t.Subjects, r.Subjects), slices.Concat(t.Changes, r.Changes)
		t.Defines, t.Values = slices.Concat(t.Defines, r.Defines), slices.Concat(t.Values, r.Values)
		t.Asks, t.Lifetimes = append(t.Asks, r.Asks...), append(t.Lifetimes, r.Lifetimes...)
		t.Dated = t.Dated || r.Dated
		t.Timed, t.Random, d.picks = t.Timed || r.Timed, t.Random || r.Random, d.picks || detailOf(r).picks
		r.Subjects, r.Changes, r.Defines, r.Repeatable, detailOf(r).queued = nil, nil, nil, false, d.queuing
	}
}

func isScript(name string) bool { return strings.HasPrefix(name, "eval") }

// A description is what the server says of a command.
type description struct {
	keys           []string
	writes, blocks bool
	varies         bool // the same data may give another answer
}

// oneKey is added to the flags of a command whose only key is its first argument, and container to those of one that has subcommands.
const oneKey, container = "one key", "container"

func hasOneKey(info []value, flags []string) bool {
	const firstKey, lastKey = 3, 4
	isAboutData := slices.Contains(flags, "write") || slices.Contains(flags, "readonly")
	return isAboutData && !slices.Contains(flags, "movablekeys") && len(info) > lastKey && string(info[firstKey].Text) == "1" && string(info[lastKey].Text) == "1"
}

// flagsOf returns the flags and the tips that the server gives a command. Those of one like XGROUP are its subcommand's. The caller holds m.mu.
func (m *image) flagsOf(name string, rest []string) ([]string, error) {
	const flagsAt, tipsAt, subcommandsAt = 2, 7, 9
	flags, known := m.flags[name]
	if !known {
		answer, err := m.reference.admin.call("command", "info", name)
		if err != nil {
			return nil, err
		}
		if len(answer.Items) == 1 && len(answer.Items[0].Items) > flagsAt {
			info := answer.Items[0].Items
			if flags = texts(info[flagsAt]); hasOneKey(info, flags) {
				flags = append(flags, oneKey)
			}
			if len(info) > subcommandsAt { // from Redis 7 on
				if flags = append(flags, texts(info[tipsAt])...); len(info[subcommandsAt].Items) > 0 {
					flags = append(flags, container)
				}
			}
		}
		m.flags[name] = flags
	}
	if slices.Contains(flags, container) && len(rest) > 0 {
		return m.flagsOf(name+"|"+strings.ToLower(rest[0]), nil)
	}
	return flags, nil
}

// describe asks the image's own server, so that every command of the installed release is understood.
func (m *image) describe(args []string) (description, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	flags, err := m.flagsOf(args[0], args[1:])
	if err != nil {
		return description{}, err
	}
	d := description{
		writes: slices.Contains(flags, "write") || isScript(args[0]), blocks: slices.Contains(flags, "blocking"),
		varies: slices.Contains(flags, "nondeterministic_output") || slices.Contains(flags, "random") || slices.Contains(flags, "admin"),
	}
	if slices.Contains(flags, oneKey) && len(args) > 1 { // which spares a round trip for nearly every request
		d.keys = args[1:2:2]
		return d, nil
	}
	request := strings.Join(args, "\x00")
	if known, ok := m.descriptions[request]; ok {
		return known, nil
	}
	keys, err := m.reference.admin.call(append([]string{"command", "getkeys"}, args...)...) // the answer is an error if it has none
	if d.keys = texts(keys); err == nil {
		m.descriptions[request] = d
	}
	return d, err
}
