// Package engine is what package scratch needs of a kind of store. Times are in µs of the fleet's time, unless they are called clocks.
package engine

import (
	"context"
	"errors"
	"slices"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/stores"
	"reprise.dev/reprise/internal/shim/preamble"
	"reprise.dev/reprise/internal/window"
)

// An Engine restores one store from its backup.
type Engine interface {
	Protocol() stores.Protocol
	// CutRequest returns the size of the request that b begins with, or 0 if b holds only part of it.
	CutRequest(b []byte) int
	// CutAnswer returns the size of the answer to a request that b begins with, and reports whether b holds all of it.
	CutAnswer(request, b []byte) (size int, whole bool)
	// NeedsWholeWindow reports whether the backup is of a time before the window, so that every recorded write must be made again.
	NeedsWholeWindow() bool
	// Restore returns the store as it was at some time up to latest. It fills in the Meaning of each recorded request.
	Restore(ctx context.Context, recording *Recording, latest int64) (Image, error)
}

// Monitored is an Engine whose drivers watch the server on connections of their own. No data passes on those, so they keep their recorded answers.
type Monitored interface {
	// IsMonitor reports whether a request shows its connection to be one.
	IsMonitor(request []byte) bool
}

// Waiting is an Engine whose clients wait for data, and so may be doing that at their checkpoints.
type Waiting interface {
	// Awaited returns the request that an answer was to, though the log began some µs after its sending, or nil if that is not known. Later are
	// the requests that its process has made since. If the answer says that the time ran out, timeout is that time; otherwise it is 0.
	Awaited(answer []byte, waited int64, later [][]byte) (request []byte, timeout int64)
}

// An Image is a restored store, which never changes. It is safe for concurrent use.
type Image interface {
	State() *State
	// Doubt says why the image may not hold what the real store held of a subject at a time, or returns nil.
	Doubt(subject string, at int64) *Doubt
	// Decoder returns a function that fills in the Meaning of a connection's next requests, in order.
	Decoder(c *Conn, past []*Request) func(*Request)
	// Same reports whether an answer says what a recorded request's did.
	Same(recorded *Request, answer []byte) bool
	// Reordered reports whether an answer lists what a recorded request's did, but in another order.
	Reordered(recorded *Request, answer []byte) bool
	// DoubtAnswer says why the real store may not give an answer of the copy's that the recording does not vouch for, or returns nil.
	DoubtAnswer(r *Request, answer []byte) *Doubt
	// Start runs a server on a copy of the image.
	Start(ctx context.Context) (Server, error)
	Close()
}

// Premised is an Image whose backup may lack what could make the real store refuse a request, or change its data.
type Premised interface {
	// Premise returns what must hold of the store for an answer that the recording does not vouch for, or "".
	Premise(r *Request) string
}

// A State says what an Image is of.
type State struct {
	At     int64 // it holds the transactions that had ended by then
	Offset int64 // the store's clock, less the fleet's time
	// IsLogged reports whether the backup's log shows every write to a subject. It is nil if there is no log.
	IsLogged func(subject string) bool
	// Stranger describes a write there that no recorded client made, or is "".
	Stranger string
	// LacksSettings says why the store's timeouts and isolation level are not known, or is nil.
	LacksSettings *Doubt
	HasKeys       bool // its subjects are keys, and not tables
	FromSnapshot  bool
	// Dating, if not nil, has marked the requests as of its From. The recorded answers are to show which later ones the backup holds.
	Dating   *Dating
	Greeting []byte // with which the server begins each connection, or nil
	// Pool, if not 0, says that a pooler is in front of the store, and is the most transactions that it was seen to serve at once.
	Pool int
	// MostConnections, if not 0, is how many the real server is taken to let in. A copy lets in any number.
	MostConnections int
	// Skew is how far the store's clock may be from that Offset.
	Skew int64
}

// A Doubt is why the answers about a subject cannot be trusted.
type Doubt struct {
	Why, Remedy string
	// Constant says that only the subject's first value is unknown. Its recorded answers hold while its writes keep their order.
	Constant bool
	// Initial says that the doubt ends once a run has set the subject's whole value.
	Initial bool
}

// The remedies for what began before the logs, and for what no copy can show.
const (
	EarlierWindow = "pull a window that begins earlier"
	ApplyLive     = "apply the change live"
)

// A Server is a running copy, whose clock stands still until it is set.
type Server interface {
	SetClock(clock int64) error
	// Open returns a session in the state that a connection had after some requests.
	Open(c *Conn, past []*Request) Session
	Close()
}

// A Patience is for how long a store waits for a lock, and for the next request of a transaction.
type Patience struct{ Lock, Idle int64 }

// Impatient is a Server whose real one may have timeouts that its backup lacks.
type Impatient interface {
	// Limit has the sessions that are opened from now on wait no longer than that, unless the store's data or the client gives them a timeout.
	Limit(Patience)
}

// A Session is one connection to a Server. It has one request at a time.
type Session interface {
	// Send makes a request. It returns when that is answered, or waits for another session or for the clock.
	Send(r *Request, like Likeness) (Answer, error)
	// Poll does the same for a request that was waiting. With wake, the server first looks at its clock.
	// A session that is idle is polled too, at the Alarm of its last answer.
	Poll(wake bool) (Answer, error)
	// Close returns once the session's locks are free.
	Close() error
}

// A Likeness says which recorded request a request stands for, so that a server can generate the same values for it.
type Likeness struct {
	Twin    *Request // or nil
	InOrder bool     // every write to its subjects so far was made as in the recording
}

// An Answer is what has come of a request.
type Answer struct {
	Wait Wait
	// Alarm is the next clock at which a request that waits may time out or end its sleep, or an idle session may time out; or 0.
	Alarm  int64
	Bytes  []byte
	Failed bool   // it is an error, so the request did not do all its work
	Forced bool   // the request asks for a random member, and there was only one
	End    bool   // the server then closed the connection
	Work   int64  // the processor time that the copy spent on it, in µs, or 0 if that is not known
	Limit  int64  // for how long the store may let it run and wait, or 0
	Guess  string // why the real store may have answered otherwise, or ""
	// OtherOrder, if not nil, has the same rows in another order in which the real store may give them. HasMoreOrders says that there may be a third.
	OtherOrder    []byte
	HasMoreOrders bool
	// Margin, if not 0, stands for the request's distance from an uncertain deadline. The recording vouches only for the distance that it had.
	Margin int64
	// Held is how many more bytes than the image a store in memory now holds, after a write. ItemSize is that of the
	// largest item that the request has stored or read, if a server can be set to refuse one so large. Either may be 0.
	Held, ItemSize int64
}

// A Wait is what a request is waiting for.
type Wait int

// The waits.
const (
	Answered Wait = iota
	ForLock       // or for its timeout; the request goes on even if its client leaves
	ForClock
	ForData // or for its timeout; the request ends if its client leaves
)

// A Recording is what a window has of one store.
type Recording struct {
	Conns    []*Conn
	Requests []*Request // in order of sending
	// From is when the logs of all its processes have begun, and Until when the last request may have been sent.
	From, Until int64
	WindowFrom  int64 // when the window begins; what comes before is its run-up
	Whole       bool  // it begins with the window
	// Offsets are the clocks of the window's processes, less the fleet's time.
	Offsets []int64
	// Memory returns that of a connection's process at its checkpoint, and Prepared finds a statement there.
	Memory   func(*Conn) stores.Memory
	Prepared func(c *Conn, name string) (sql string, ok bool)
}

// ClockOffset is the clock of the store's first client, less the fleet's time.
func (r *Recording) ClockOffset() int64 { return r.Requests[0].ClientClock - r.Requests[0].Sent }

// Skew is how far from ClockOffset the store's clock may be. Nothing shows that clock, so it may be like any in the window.
func (r *Recording) Skew() (most int64) {
	note := func(offset int64) { most = max(most, offset-r.ClockOffset(), r.ClockOffset()-offset) }
	for _, offset := range r.Offsets {
		note(offset)
	}
	for _, request := range r.Requests {
		note(request.ClientClock - request.Sent)
	}
	return most
}

// SlightSkew is the most, in µs, that decides nothing: a rerun may move any request by as much.
const SlightSkew = 5000

// IsEncrypted reports whether any connection uses TLS.
func (r *Recording) IsEncrypted() bool {
	return slices.ContainsFunc(r.Conns, func(c *Conn) bool { return c.Keys != nil })
}

// A Conn is a connection to a store.
type Conn struct {
	Process *window.Process
	Opening *baseline.Opening // nil if a rerun made it
	// OfNewBuild says that its process is not in the recording.
	OfNewBuild bool
	// IsOther says that its process gives only its recorded statements, and is not in the rerun's window.
	IsOther bool
	// OnlyCounts says that an engine has made it up, of the other clients' increments of one key.
	OnlyCounts bool
	// Preamble has the messages that set up the connection before its process's checkpoint, if the shim kept them.
	Preamble []byte
	// Prelude is what came before its first request: the handshake of TLS, or the answer to a request from before the checkpoint.
	Prelude []*baseline.Exchange
	// Keys are those of its TLS at its first request, or nil.
	Keys     *preamble.Keys
	Requests []*Request
	// MayHold are the subjects on which it may have locks from before the log, which a copy lacks, and Frees is when it gave those up, or 0.
	MayHold []string
	Frees   int64
}

// IsOlderThanLog reports whether the connection was made before its process's checkpoint.
func (c *Conn) IsOlderThanLog() bool { return c.Opening != nil && c.Opening.Opened == 0 }

// A Request is what a client sends before it waits for an answer.
type Request struct {
	Conn        *Conn
	Bytes       []byte
	Seq         uint64 // of the write that completed it
	Sent        int64
	ClientClock int64
	Meaning

	// The rest is set only in a recorded request.
	Index  int // among its connection's
	Answer []byte
	// Unanswered says that the log or the connection ended first. Answered and Finished are then that time.
	Unanswered         bool
	Answered, Finished int64  // when the first and the last bytes of the answer were read
	Reads              []Read // those whose last byte is in the answer
	Restored           bool   // the image holds its effect already
	// Inferred says that it was sent before the log began; see Waiting. IsUntimed says that Sent is then only the latest time for that.
	Inferred, IsUntimed bool
	// Follows, if set, is the request that the answers show to have taken effect just before it.
	Follows *Request
	// StandsFor is set if its connection OnlyCounts. It is the recorded request, or one that was near.
	StandsFor *Request
}

// Recorded returns the request as its process made it.
func (r *Request) Recorded() *Request {
	if r.StandsFor != nil {
		return r.StandsFor
	}
	return r
}

// A Read is a recorded one, with what it brought once any TLS is undone.
type Read struct {
	baseline.Input
	Plain   []byte
	Records uint64 // the sequence number of the next TLS record
	Partial bool   // some of that record has been read
}

// A Meaning is what a request does.
type Meaning struct {
	Text      string   // for people
	Statement string   // the same in requests that differ only in their values
	Values    []string // its parameters; of a commit, those of its transaction
	// Subjects are the tables or keys on which its answer may depend, and Changes those that it may lock or change.
	Subjects, Changes []string
	// Defines are those whose whole value it sets.
	Defines []string
	// Asks is what its answer is to: its bytes, or those of the commands that it commits, but not those that only store their values.
	Asks []byte
	// Lifetimes are the times to live that it gives its Changes, in µs from its sending. One that is not known is 0.
	Lifetimes []int64
	// Fresh has the ids that its client may have made up, and that may differ from those of the recorded request which it stands for.
	Fresh []byte

	Login       bool // it is a step of logging in, which a copy does not repeat
	Fixed       bool // its answer depends only on which server is asked, as its version does
	Ends        bool // it ends a transaction that an earlier request began
	LeavesOpen  bool // going by its words, a transaction is open after it
	Cancels     bool // it cancels the statement of another connection
	Claims      bool // it asks for a lock that outlasts transactions
	FreesAll    bool // it frees every such lock of its connection
	Excludes    bool // it may lock whole tables, and so wait for their readers
	Blocks      bool // it may wait for data, so its latency says nothing of the store
	Repeatable  bool // making it twice does no harm
	Late        bool // it takes effect just before its answer, as a commit does once it is on disk
	Racy        bool // it reads, writes and commits with no lock, so another request may come between those
	Timed       bool // its answer may depend on the store's clock
	Compares    bool // it may compare that clock with a time
	Dated       bool // it may give a time to live as a reading of its client's clock
	Random      bool // its answer may have something that the store picks, and a copy cannot pick again
	Interrupted bool // the real store gave it up, at a cancel or a timeout
	Undated     bool // it is another client's, and the image may or may not hold its effect; see Divided
	Omitted     bool // it is part of a transaction that began before the log, so a copy cannot make it
	// IdleUntil is a time before which it changed nothing, though it had been sent; or 0.
	IdleUntil int64
	// StoreClock, if not 0, is what the store's clock read as it began.
	StoreClock int64
	// Unsupported says why a copy cannot stand in for the store from this request on, or is "".
	Unsupported string

	Detail any // the engine's own
}

// IsAboutData reports whether the request reads or writes anything that the store holds.
func (m *Meaning) IsAboutData() bool { return len(m.Subjects)+len(m.Changes) > 0 }

// TheClock is the subject of a request that asks only the time.
const TheClock = "the clock"

// LoginStatement is the Statement of the request that lets a client in.
const LoginStatement = "login"

// ErrNeedsWholeWindow is how Restore asks for a recording that is Whole.
var ErrNeedsWholeWindow = errors.New("the backup lacks writes from earlier in the window")

// Unsupported is the error for a recording that no copy can stand in for. The rerun then uses the recorded answers.
type Unsupported string

func (u Unsupported) Error() string { return string(u) }
