package mongodb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/scratch/jail"
	"reprise.dev/reprise/internal/rerun/stores"
)

// options make the server start in a jail and run fast, and keep it from changing anything by its own clock.
var options = strings.Fields(`--nounixsocket --filePermissions=0777 --networkMessageCompressors=disabled --quiet --wiredTigerCacheSizeGB=0.25
	--wiredTigerEngineConfigString=log=(prealloc=false,file_max=1MB) --setParameter=ttlMonitorEnabled=false --setParameter=diagnosticDataCollectionEnabled=false
	--setParameter=disableLogicalSessionCacheRefresh=true --setParameter=cursorTimeoutMillis=86400000 --setParameter=shutdownTimeoutMillisForSignaledShutdown=0`)

// A server is a running mongod. It is an engine.Server.
type server struct {
	*image
	ctx     context.Context
	daemon  *jail.Daemon
	clients []client
	now     int64                    // its clock, as last set
	cursors map[int64]int64          // the copy's id of each cursor, by the one that services hold
	results map[string]engine.Answer // see attemptOf
	newIDs  uint32                   // how many it has made
}

func (m *image) start(ctx context.Context, dir string) (s *server, err error) {
	s = &server{image: m, ctx: ctx, cursors: map[int64]int64{}, results: map[string]engine.Answer{}}
	s.daemon, err = m.jail.StartDaemon(ctx, dir, func(socket string) []string {
		return append([]string{m.program, "--dbpath=/" + dir, "--bind_ip=" + socket}, options...)
	})
	return s, err
}

// SetClock is for engine.Server.
func (s *server) SetClock(clock int64) error {
	s.now = clock
	return nil
}

// Close is for engine.Server.
func (s *server) Close() {
	for _, c := range s.clients {
		c.Close()
	}
	s.daemon.Discard()
}

// A client is a connection to a scratch server.
type client struct{ *engine.Wire }

func (s *server) dial() (client, error) {
	conn, err := s.daemon.Dial()
	if err != nil {
		return client{}, err
	}
	c := client{engine.NewWire(s.ctx, conn)}
	s.clients = append(s.clients, c)
	return c, nil
}

func (c client) run(command bson.D) (bson.D, error) {
	answer, err := c.Call(encode(command, false), sizeOf)
	return bodyOf(answer), err
}

// mustRun is run, with a refusal as an error.
func (c client) mustRun(command bson.D) (bson.D, error) {
	answer, err := c.run(command)
	if refusal := refusalIn(answer); refusal != nil {
		return nil, fmt.Errorf("%s: %s", command[0].Key, text(field(refusal, "errmsg")))
	}
	return answer, err
}

// must is mustRun for the command that has some names and values in turn.
func (c client) must(database string, items ...any) (bson.D, error) {
	return c.mustRun(pairs(append(items, "$db", database)...))
}

// list returns all the documents of a command that opens a cursor.
func (c client) list(database, command string, of any) (bson.A, error) {
	answer, err := c.must(database, command, of, "cursor", pairs("batchSize", math.MaxInt32))
	return array(field(answer, "cursor", "firstBatch")), err
}

// refusalIn returns the first error in an answer, or nil.
func refusalIn(answer bson.D) bson.D {
	if all := array(field(answer, "writeErrors")); len(all) > 0 {
		return document(all[0])
	}
	if number(field(answer, "ok")) == 0 {
		return answer
	}
	return nil
}

// A session stands for one connection of a recorded process. It is an engine.Session.
type session struct {
	client
	server *server
	thread jail.Process    // that serves it, or 0
	held   *engine.Request // a hello that waits for a change of the server's role, which never comes
	alarm  int64
}

// Open is for engine.Server.
func (s *server) Open(*engine.Conn, []*engine.Request) engine.Session { return &session{server: s} }

func (s *session) connect() (err error) {
	if s.client, err = s.server.dial(); err != nil {
		return err
	}
	hello, err := s.must("admin", "isMaster", 1)
	s.thread = s.server.daemon.ThreadNamed(fmt.Sprint("conn", number(field(hello, "connectionId"))))
	return err
}

// Send is for engine.Session.
func (s *session) Send(r *engine.Request, like engine.Likeness) (engine.Answer, error) {
	if wait := awaits(detailOf(r).Body); wait > 0 {
		s.held, s.alarm = r, s.server.now+wait
		return s.Poll(false)
	}
	return s.answer(r, like)
}

// Poll is for engine.Session.
func (s *session) Poll(bool) (engine.Answer, error) {
	if s.held == nil {
		return engine.Answer{}, errors.New("no request to MongoDB waits")
	}
	if s.server.now < s.alarm {
		return engine.Answer{Wait: engine.ForData, Alarm: s.alarm}, nil
	}
	return s.answer(s.held, engine.Likeness{})
}

// ofTheRealServer are the fields of a command that a copy leaves out: it has no replicas, keeps no sessions, and must not go by its own speed.
var ofTheRealServer = strings.Fields("readConcern writeConcern maxTimeMS maxAwaitTimeMS topologyVersion client compression loadBalanced $db")

// dataErrors are the codes of the errors that come of what the store holds: a duplicate key, and a document that fails validation.
var dataErrors = map[int64]bool{11000: true, 121: true}

// answer makes a request.
func (s *session) answer(r *engine.Request, like engine.Likeness) (a engine.Answer, err error) {
	if s.Wire == nil {
		if err := s.connect(); err != nil {
			return a, err
		}
	}
	d := detailOf(r)
	var recorded bson.D
	if like.Twin != nil {
		recorded = bodyOf(like.Twin.Answer)
	}
	command := without(stores.WithoutMongoSession(d.Body), ofTheRealServer...)
	attempt := attemptOf(d.Body)
	if first, isRetry := s.server.results[attempt]; isRetry {
		first.Work = 0
		return first, nil
	}
	if like.InOrder {
		command = withRecordedIDs(command, recorded)
	} else {
		command = s.server.withNewIDs(command)
	}
	command = append(s.server.withOwnCursors(command), pairs("$db", cmp.Or(text(field(d.Body, "$db")), "admin"))...)
	before := s.server.jail.ProcessorTime(s.thread)
	answer, err := s.run(command)
	if err != nil {
		return a, err
	}
	if !like.InOrder && hasOwnID(command, answer) {
		a.Guess = "the store gives the new document an id by its clock"
	}
	a.Work = (s.server.jail.ProcessorTime(s.thread) - before).Microseconds()
	if refusal := refusalIn(answer); refusal != nil {
		a.Failed = true
		if !dataErrors[number(field(refusal, "code"))] {
			a.Guess = "the copy says: " + text(field(refusal, "errmsg"))
		}
	}
	if isHello(command) {
		answer = append(without(answer, "localTime", "topologyVersion"), s.server.role...)
	}
	if !d.MoreToCome {
		a.Bytes = encode(s.server.withShownCursor(d.Body, answer, recorded), d.IsLegacy)
	}
	if attempt != "" && !a.Failed {
		s.server.results[attempt] = a
	}
	return a, nil
}

// attemptOf returns what is the same in each attempt at a retryable write, or "" for another command. A replica set makes such a
// write once, and gives every later attempt the first result. The copy has no replicas, and so keeps those results itself.
func attemptOf(command bson.D) string {
	if field(command, "txnNumber") == nil {
		return ""
	}
	return string(encode(pairs("lsid", field(command, "lsid"), "txnNumber", field(command, "txnNumber"), command[0].Key, command[0].Value), false))
}

// Close is for engine.Session.
func (s *session) Close() error {
	if s.Wire == nil {
		return nil
	}
	return s.Wire.Close()
}
