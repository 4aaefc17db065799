package postgres

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/stores"
)

const (
	cancelStatement = "cancel"
	queryCanceled   = "57014" // the error of a cancel, and of statement_timeout
)

// A detail is the Detail of a request.
type detail struct {
	mayWrite       bool // until the catalog is read, any function may
	sleeps         bool
	byChance       bool // see effect
	storesPick     bool // likewise
	sessionLock    int  // see effect
	unnamedUnknown bool // it binds the unnamed statement, which was parsed just before the checkpoint
	statements     int
	words          []string // of its last statement
	parse          *pgproto3.Parse
	bind           *pgproto3.Bind // or nil
	formats        []int16        // of its last statement's results
	pins           []pin
	asks, changes  []engine.Part // see rows.go
}

func detailOf(r *engine.Request) *detail { return r.Detail.(*detail) }

// A decoder follows the state of one connection through its requests.
type decoder struct {
	image    *image
	conn     *engine.Conn
	startup  map[string]string // or nil
	backend  uint32            // its live one, if its preamble says
	prepared map[string]*pgproto3.Parse
	setup    [][]byte // requests that changed the session's settings

	open, copying bool
	transaction   engine.Meaning // the sum of the open one's statements
	asks, changes []engine.Part  // likewise
}

// newDecoder returns a decoder that has seen a connection's preamble, and the given requests.
func (m *image) newDecoder(c *engine.Conn, past []*engine.Request) *decoder {
	d := &decoder{image: m, conn: c, prepared: map[string]*pgproto3.Parse{}}
	for rest := c.Preamble; len(rest) > 0; {
		size := cmp.Or(new(Engine).CutRequest(rest), len(rest))
		d.decode(&engine.Request{Bytes: rest[:size]})
		rest = rest[size:]
	}
	d.open, d.transaction, d.asks, d.changes = false, engine.Meaning{}, nil, nil
	for _, r := range past {
		d.decode(&engine.Request{Bytes: r.Bytes})
	}
	return d
}

// Decoder is for engine.Image.
func (m *image) Decoder(c *engine.Conn, past []*engine.Request) func(*engine.Request) {
	return m.newDecoder(c, past).decode
}

var randomUUID = regexp.MustCompile(`[0-9a-f]{8}-[0-9a-f]{4}-[47][0-9a-f]{3}-[0-9a-f]{4}-[0-9a-f]{12}`)

func (m *image) decodeRecording() {
	parallel.For(len(m.recording.Conns), func(i int) {
		c := m.recording.Conns[i]
		d := m.newDecoder(c, nil)
		for _, r := range c.Requests {
			d.decode(r)
			r.Late = r.Late && (r.Ends || errorIn(r.Answer) == nil)
			r.Random = r.Random || slices.Contains(detailOf(r).words, "insert") && randomUUID.Match(r.Answer)
			if e := errorIn(r.Answer); e != nil {
				r.Interrupted = e.Code == queryCanceled
			}
		}
	})
}

// startupOf returns the parameters with which a recorded connection logged in, or nil if they are not known.
func (m *image) startupOf(c *engine.Conn) map[string]string {
	const longestGreeting = 3 // two requests for encryption, and the startup message
	return m.newDecoder(c, c.Requests[:min(len(c.Requests), longestGreeting)]).startup
}

func databaseOf(startup map[string]string) string {
	return cmp.Or(startup["database"], startup["user"])
}

func (d *decoder) decode(r *engine.Request) {
	detail := new(detail)
	r.Meaning = engine.Meaning{Detail: detail, Repeatable: true, Fixed: true, Asks: r.Bytes}
	for _, m := range split(r.Bytes) {
		if err := d.follow(r, m); err != nil {
			r.Unsupported = "cannot be decoded: " + err.Error()
		}
	}
	r.Text, r.Repeatable = stores.Quote(cmp.Or(r.Text, r.Statement)), r.Repeatable && len(r.Subjects) > 0
	r.LeavesOpen = d.open || d.copying
	d.transaction.Subjects, d.transaction.Changes = union(d.transaction.Subjects, r.Subjects), union(d.transaction.Changes, r.Changes)
	d.transaction.Values = union(d.transaction.Values, r.Values)
	if d.asks, d.changes = append(d.asks, detail.asks...), append(d.changes, detail.changes...); r.Ends {
		detail.asks, detail.changes = slices.Clip(d.asks), slices.Clip(d.changes)
		r.Subjects, r.Changes, r.Values = d.transaction.Subjects, d.transaction.Changes, d.transaction.Values
	}
	r.Late = !r.LeavesOpen && len(r.Changes) > 0 && !detail.sleeps && detail.sessionLock <= 0
	r.Racy = r.Racy && r.Late && !slices.Contains(r.Subjects, advisoryLocks)
	r.Claims = detail.sessionLock > 0
	r.FreesAll = slices.Contains(detail.words, "pg_advisory_unlock_all") || slices.Equal(detail.words, []string{"discard", "all"})
	if !r.LeavesOpen {
		d.transaction, d.asks, d.changes = engine.Meaning{}, nil, nil
	}
}

// follow takes one message of a request.
func (d *decoder) follow(r *engine.Request, m message) (err error) {
	switch m.Kind {
	case 0:
		return d.followOpening(r, m)
	case 'K': // only in a preamble
		d.backend = backendIn(m)
	case 'p':
		r.Login, r.Text = true, "a password"
	case 'P':
		parse := new(pgproto3.Parse)
		err = parse.Decode(m.Body)
		d.prepared[parse.Name], r.Repeatable = parse, r.Repeatable && parse.Name == ""
		r.Statement += "prepare " + parse.Query + ";"
	case 'C':
		var closing pgproto3.Close
		if err = closing.Decode(m.Body); closing.ObjectType == 'S' {
			delete(d.prepared, closing.Name)
		}
	case 'B':
		var bind pgproto3.Bind
		err = bind.Decode(m.Body)
		d.followBind(r, &bind)
	case 'Q':
		var query pgproto3.Query
		err = query.Decode(m.Body)
		d.execute(r, &pgproto3.Parse{Query: query.String}, nil, nil, func() []byte { return encode(&query) })
	case 'c', 'f':
		r.Ends, r.Statement, r.Repeatable, d.copying = true, "the rows of a COPY", false, false
	case 'D', 'E', 'S', 'X', 'd':
	default:
		return fmt.Errorf("a message of kind %q", m.Kind)
	}
	return err
}

func (d *decoder) followOpening(r *engine.Request, m message) error {
	switch {
	case opensWith(m, cancelRequest):
		r.Statement, r.Cancels = cancelStatement, true
	case opensWith(m, sslRequest), opensWith(m, gssRequest):
		r.Login, r.Statement = true, "encrypt"
	default:
		var startup pgproto3.StartupMessage
		err := startup.Decode(m.Body)
		r.Login, r.Statement, d.startup = true, engine.LoginStatement, startup.Parameters
		return err
	}
	return nil
}

// statement returns a prepared one, or nil.
func (d *decoder) statement(name string) *pgproto3.Parse {
	if d.prepared[name] == nil && d.conn.IsOlderThanLog() {
		if sql, ok := d.image.recording.Prepared(d.conn, name); ok {
			d.prepared[name] = &pgproto3.Parse{Name: name, Query: sql}
		}
	}
	return d.prepared[name]
}

func (d *decoder) followBind(r *engine.Request, bind *pgproto3.Bind) {
	parse := d.statement(bind.PreparedStatement)
	if parse == nil {
		r.Statement = "execute " + bind.PreparedStatement
		detailOf(r).unnamedUnknown = bind.PreparedStatement == ""
		if d.conn.IsOlderThanLog() {
			r.Unsupported = "uses a statement that was prepared before the window; rebuild the service with this release"
		}
		return
	}
	var values []string
	for i, b := range bind.Parameters {
		values = append(values, stores.ShowParameter(b, formatOf(bind.ParameterFormatCodes, i) == 1, r.ClientClock))
	}
	detailOf(r).formats = bind.ResultFormatCodes
	d.execute(r, parse, bind, values, func() []byte {
		unnamed := *bind
		unnamed.PreparedStatement, unnamed.DestinationPortal = "", ""
		return encode(&pgproto3.Parse{Query: parse.Query, ParameterOIDs: parse.ParameterOIDs}, &unnamed, &pgproto3.Execute{}, &pgproto3.Sync{})
	})
}

func formatOf(codes []int16, i int) int16 {
	if len(codes) == 0 {
		return 0
	}
	return codes[min(i, len(codes)-1)]
}

// execute adds some SQL to a request's meaning. Alone returns a request that runs only that.
func (d *decoder) execute(r *engine.Request, parse *pgproto3.Parse, bind *pgproto3.Bind, values []string, alone func() []byte) {
	detail, text := detailOf(r), parse.Query
	if len(values) > 0 {
		text += " [" + strings.Join(values, ", ") + "]"
	}
	r.Text = strings.TrimPrefix(r.Text+"; "+text, "; ")
	r.Statement, r.Values = r.Statement+parse.Query+";", append(r.Values, values...)
	parsed := d.image.catalog.parse(parse.Query)
	asks, changes := d.image.catalog.partsOf(parsed, parse, bind)
	detail.asks, detail.changes = append(detail.asks, asks...), append(detail.changes, changes...)
	statements, settings := parsed.statements, 0
	for i, words := range statements {
		detail.statements, detail.words, detail.parse, detail.bind = detail.statements+1, words, parse, bind
		verb, effect := words[0], parsed.effects[i]
		r.Repeatable = r.Repeatable && !effect.writes && !effect.sleeps && (verb == "select" || verb == "with")
		switch {
		case verb == "begin", verb == "start":
			d.open = true
		case verb == "commit", verb == "end", verb == "rollback", verb == "abort":
			r.Ends, d.open = true, slices.Contains(words, "to") || slices.Contains(words, "chain")
		case verb == "listen":
			r.Unsupported = "asks for notifications"
		case isSetting(words):
			settings++
		default:
			r.Subjects, r.Fixed = union(r.Subjects, effect.subjects), r.Fixed && aboutServer.MatchString(strings.Join(words, " "))
			if effect.writes {
				r.Changes = union(r.Changes, effect.subjects)
			}
			detail.mayWrite, detail.sleeps = detail.mayWrite || effect.writes || effect.calls && d.image.catalog.tables == nil, detail.sleeps || effect.sleeps
			r.Racy, r.Excludes = r.Racy || effect.racy, r.Excludes || effect.excludes
			detail.byChance, detail.storesPick = detail.byChance || effect.byChance, detail.storesPick || effect.storesPick
			r.Random, r.Compares = detail.byChance, r.Compares || effect.compares
			detail.sessionLock = cmp.Or(effect.sessionLock, detail.sessionLock)
			r.Values = append(r.Values, literals(words)...)
		}
	}
	if settings > 0 && settings == len(statements) {
		d.setup = append(d.setup, alone())
	}
}

var aboutServer = regexp.MustCompile(`^show |^select (version|current_database|current_schema|current_user)( \( \))?$`)

// isSetting reports whether a statement changes only its session.
func isSetting(words []string) bool {
	switch words[0] {
	case "set", "reset", "prepare", "deallocate", "discard":
		return true
	}
	return len(words) > 1 && words[0] == "select" && words[1] == "set_config" && !slices.Contains(words, "from")
}

// literals returns the quoted values among some words.
func literals(words []string) (values []string) {
	for _, word := range words {
		if strings.HasPrefix(word, "'") {
			values = append(values, strings.Trim(word, "'"))
		}
	}
	return values
}
