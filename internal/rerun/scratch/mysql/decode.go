package mysql

import (
	"bytes"
	"encoding/binary"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/query/protocols"
	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/stores"
	"reprise.dev/reprise/internal/shim/preamble"
)

// A decoder follows one connection.
type decoder struct {
	image       *image
	options     []byte   // of its login, or nil if they are not known; see preamble.MySQLOptions
	setup       [][]byte // the requests that have set it up
	next        []byte   // one that sets up only the next transaction
	statements  map[uint32]string
	open, older bool // a transaction is open, and it began before the log
	transaction engine.Meaning
}

// newDecoder returns one that has followed some requests.
func (m *image) newDecoder(c *engine.Conn, past []*engine.Request) *decoder {
	d := &decoder{image: m, statements: map[uint32]string{}}
	for rest := c.Preamble; ; {
		kind, payload, size := protocols.NextMySQL(rest)
		if rest = rest[size:]; size == 0 {
			break
		}
		switch kind {
		case preamble.MySQLLogin:
			d.options = payload
		case preamble.MySQLSetting:
			d.setup = append(d.setup, packet(0, payload))
		case preamble.MySQLStatement:
			d.statements[binary.LittleEndian.Uint32(payload)] = string(payload[4:])
		case preamble.MySQLTransaction:
			d.open, d.older = true, true
		}
	}
	for _, r := range past {
		d.decode(&engine.Request{Bytes: r.Bytes, Answer: r.Answer})
	}
	return d
}

// Decoder is for engine.Image.
func (m *image) Decoder(c *engine.Conn, past []*engine.Request) func(*engine.Request) {
	return m.newDecoder(c, past).decode
}

// sqlOf returns the text of the prepared statement that a request names.
func sqlOf(r *engine.Request) string {
	sql, _ := r.Detail.(string)
	return sql
}

func (d *decoder) decode(r *engine.Request) {
	const compresses = 0x20
	number, payload, _ := protocols.NextMySQL(r.Bytes)
	r.Meaning = engine.Meaning{Text: "a request", Omitted: d.older}
	switch {
	case number == 1:
		r.Text, r.Statement, r.Login, d.options = "a login", engine.LoginStatement, true, preamble.MySQLOptions(payload)
		if d.options == nil || d.options[0]&compresses != 0 {
			r.Unsupported = "asks for TLS or compression, which a copy of MySQL does not take"
		}
	case number != 0 || len(payload) == 0:
		r.Text, r.Login = "a password", true
	case d.options == nil:
		r.Unsupported = "is on a connection that was set up before the window; rebuild the service with this release"
	default:
		d.follow(r, payload)
	}
	t := &d.transaction
	t.Subjects, t.Changes, t.Values = union(t.Subjects, r.Subjects), union(t.Changes, r.Changes), union(t.Values, r.Values)
	if r.Ends {
		r.Subjects, r.Changes, r.Values = t.Subjects, t.Changes, t.Values
	}
	r.Text, r.LeavesOpen, r.Late = stores.Quote(r.Text), d.open, !d.open && len(r.Changes) > 0
	r.Racy, r.Repeatable = r.Racy && r.Late, len(r.Subjects) > 0 && len(r.Changes) == 0 && !r.Ends && !d.open
	if !d.open {
		d.transaction, d.older = engine.Meaning{}, false
	}
}

func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

func (d *decoder) follow(r *engine.Request, payload []byte) {
	switch command, text := payload[0], string(payload[1:]); {
	case command == query:
		r.Text, r.Asks = text, r.Bytes
		d.run(r, text)
	case command == prepare:
		r.Text, r.Statement, r.Detail, r.Fixed = "prepare "+text, "prepare "+text, text, true
		d.statements[stores.MySQLStatementID(payload[1:])] = text
		if len(r.Answer) > headerSize+4 && r.Answer[headerSize] == okay {
			d.statements[binary.LittleEndian.Uint32(r.Answer[headerSize+1:])] = text
		}
	case command == use:
		r.Text, r.Statement, r.Fixed, d.setup = "use "+text, "use", true, append(d.setup, r.Bytes)
	case command == ping, command == quit, command == deallocate:
		r.Statement, r.Fixed = map[byte]string{ping: "ping", quit: "quit", deallocate: "deallocate"}[command], true
	case len(payload) < 5 || command != execute && command != longData && command != restart:
		r.Unsupported = "is not a command that a scratch copy takes"
	default:
		sql, known := d.statements[binary.LittleEndian.Uint32(payload[1:])]
		if r.Detail = sql; !known {
			r.Unsupported = "uses a statement that is not known to have been prepared"
		} else if command == execute && len(payload) > 5 && payload[5]&1 != 0 {
			r.Unsupported = "opens a cursor, which a copy of MySQL does not take"
		} else if command == execute {
			r.Text, r.Asks = protocols.SpellMySQLExecution(sql, payload), append([]byte(sql), payload[5:]...)
			r.Values = parameterMark.Split(r.Text[len(sql):], -1)[1:]
			d.run(r, sql)
		}
	}
}

var (
	parameterMark = regexp.MustCompile(` \?\d+=`)
	// token matches a comment that is not run, a quoted value, a name or a number, or a semicolon.
	token = regexp.MustCompile(`(?s)/\*[^!M].*?\*/|(?:-- |#)[^\n]*|'(?:[^'\\]|\\.)*'|"(?:[^"\\]|\\.)*"|` + "`[^`]*`" + `|[\w$\x80-\x{10ffff}]+|;`)

	clocks   = strings.Fields("now current_timestamp current_date current_time curdate curtime localtime localtimestamp unix_timestamp utc_timestamp utc_date utc_time")
	waiting  = strings.Fields("sleep get_lock benchmark master_pos_wait source_pos_wait master_gtid_wait")
	writing  = strings.Fields("insert update delete replace share nextval setval call create alter drop truncate rename")
	defining = strings.Fields("create alter drop truncate rename")
)

// wordsOf returns those of each statement in some SQL, in lower case, and the values that are spelled out in it.
func wordsOf(sql string) (statements [][]string, values []string) {
	var words []string
	for _, t := range append(token.FindAllString(sql, -1), ";") {
		switch n := len(words); {
		case strings.EqualFold(t, "for") && n >= 2 && words[n-2] == "next" && words[n-1] == "value":
			words = append(words[:n-2], "nextval")
		case t == ";" && words != nil:
			statements, words = append(statements, words), nil
		case t[0] == '\'', t[0] == '"':
			values = append(values, t[1:len(t)-1])
		case '0' <= t[0] && t[0] <= '9' && strings.Trim(t, "0123456789") == "":
			values = append(values, t)
		case !strings.Contains(";/-#", t[:1]):
			words = append(words, strings.ToLower(strings.Trim(t, "`")))
		}
	}
	return statements, values
}

func hasAny(words, some []string) bool {
	return slices.ContainsFunc(words, func(word string) bool { return slices.Contains(some, word) })
}

// run adds what some SQL does to a request's meaning.
func (d *decoder) run(r *engine.Request, sql string) {
	statements, values := wordsOf(sql)
	r.Values = append(r.Values, values...)
	for _, words := range statements {
		r.Statement += strings.Join(words, " ") + ";"
		switch verb := words[0]; {
		case verb == "begin", verb == "start":
			d.open, d.next = true, nil
		case verb == "commit", verb == "rollback":
			r.Ends, d.open = true, d.open && hasAny(words, []string{"to", "chain"})
		case verb == "savepoint", verb == "release":
		case verb == "set" && (hasAny(words, []string{"global", "select", "timestamp"}) || slices.Contains(words, "autocommit") && !hasAny(slices.Concat(values, words), []string{"1", "on", "true"})),
			slices.Contains([]string{"lock", "xa", "load", "kill", "handler", "prepare", "execute"}, verb), hasAny(words, waiting):
			r.Unsupported = "locks, waits or sets what a copy of MySQL does not follow"
		case verb == "set" && len(words) > 1 && words[1] == "transaction":
			d.next = r.Bytes
		case verb == "set", verb == "use":
			if r.Fixed = len(statements) == 1; sqlOf(r) != "" || !r.Fixed {
				r.Unsupported = "sets up its session in a way that a copy of MySQL does not follow"
			}
			d.setup = append(slices.DeleteFunc(d.setup, func(b []byte) bool { return bytes.Equal(b, r.Bytes) }), r.Bytes)
		default:
			d.touch(r, words, sql)
		}
	}
}

// touch is run for a statement that may be about data, given the SQL that it is in.
func (d *decoder) touch(r *engine.Request, words []string, sql string) {
	d.next = nil
	reached := d.image.reach(words)
	subjects := slices.DeleteFunc(slices.Clone(reached), func(word string) bool { return !d.image.tables[word] })
	for i, word := range words[1:] { // a table that the backup lacks is a subject too
		if slices.Contains([]string{"from", "join", "into", "table", "exists"}, words[i]) && !slices.Contains([]string{"select", "if", "dual"}, word) || i == 0 && words[0] == "update" {
			subjects = append(subjects, word)
		}
	}
	isOwnUnfollowed := !slices.Contains(defining, words[0]) && (d.image.callsUnfollowed(sql) || len(subjects) > 0 && strings.Contains(sql, "@@"))
	r.Timed, r.Random = r.Timed || hasAny(reached, clocks), r.Random || isOwnUnfollowed || hasAny(reached, ownState) || slices.Contains(reached, unknownCall)
	r.Compares = r.Compares || comparesClock(words, sql) || !hasAny(words, clocks) && hasAny(reached, clocks) && hasAny(reached, []string{"where", "if"})
	if len(subjects) == 0 && (r.Timed || r.Random) {
		subjects = []string{engine.TheClock}
	}
	r.Subjects = union(r.Subjects, subjects)
	r.Fixed = len(r.Subjects) == 0
	if hasAny(words, writing) || d.image.callsWriter(words) {
		r.Changes = union(r.Changes, subjects)
		r.Racy = r.Racy || slices.Contains(reached, "select") && !slices.Contains(reached, "for")
	}
	if slices.Contains(defining, words[0]) {
		r.Excludes, r.Ends, d.open = true, d.open, false
	}
}

var inequality = regexp.MustCompile(`(?i)[^<-]>|<[^>]|between`)

// comparesClock reports whether a statement's own words may compare the clock with a time. Before its WHERE, a write only stores the time.
func comparesClock(words []string, sql string) bool {
	if where := slices.Index(words, "where"); where >= 0 && words[0] != "select" {
		words = words[where:]
	}
	return hasAny(words, clocks) && inequality.MatchString(sql)
}

// Same is for engine.Image. It leaves out a statement's id, the descriptions of columns, and how the server says that it went about its work.
func (*image) Same(recorded *engine.Request, answer []byte) bool {
	if recorded.Login || len(answer) <= headerSize || len(recorded.Answer) <= headerSize {
		return bytes.Equal(recorded.Answer, answer)
	}
	if recorded.Bytes[headerSize] == prepare {
		return bytes.Equal(stores.MySQL.AnswerTo(recorded.Bytes, recorded.Answer), stores.MySQL.AnswerTo(recorded.Bytes, answer))
	}
	return reflect.DeepEqual(gist(recorded.Answer), gist(answer))
}

func gist(answer []byte) []result {
	all := resultsIn(answer)
	for i := range all {
		all[i].status &= inTransaction
	}
	return all
}

// Reordered is for engine.Image.
func (m *image) Reordered(recorded *engine.Request, answer []byte) bool {
	sorted := func(answer []byte) []result {
		all := gist(answer)
		for _, x := range all {
			slices.SortFunc(x.rows, bytes.Compare)
		}
		return all
	}
	isUnordered := recorded.IsAboutData() && !strings.Contains(recorded.Statement, " order by ")
	return isUnordered && !m.Same(recorded, answer) && reflect.DeepEqual(sorted(recorded.Answer), sorted(answer))
}

// DoubtAnswer is for engine.Image.
func (m *image) DoubtAnswer(r *engine.Request, _ []byte) *engine.Doubt {
	if r.Random {
		return &engine.Doubt{Why: "the store picks it at random, or reads its own state", Remedy: engine.ApplyLive}
	}
	if r.Timed && m.state.LacksSettings != nil {
		return &engine.Doubt{Why: "it reads the store's clock, whose time zone is not known", Remedy: m.state.LacksSettings.Remedy}
	}
	return m.doubtRights(r)
}
