// Package investigate answers a team's questions, and keeps the answers and the notes. The page, the API, the command line
// with --server, and MCP all come here, and so each question is written once.
//
// Invariant: every question passes through admit, which checks rights and writes the audit log before anything is done, and every
// answer passes through Ask, which masks it. Nothing that a caller sends is used as a path, a program or a flag.
//
// The work is done by the reprise command, in a child process. So an answer is the command line's, from the same workers, and a
// replay that crashes or runs out of memory does not take the server with it. See journal/team-server.md.
package investigate

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/team/access"
	"reprise.dev/reprise/internal/team/answer"
	"reprise.dev/reprise/internal/team/durable"
)

// Options say what a Service answers from.
type Options struct {
	Dir string // for all that it keeps
	FS  vfs.FS // of the records; the real one if nil
	Run Runner
	// Fleet is nil for one engineer's own session. There are then no investigations and no pins.
	Fleet Fleet
	// OwnFiles lets a question name folders and programs. It is for a caller who started this process, and so has its rights anyway.
	OwnFiles bool
	Scratch  string // the file of scratch stores that every rerun is given
	Probes   access.Probes
	URL      string // of the page
	// CloseAfter is how long an investigation stays open once nobody adds to it; 0 for ever.
	CloseAfter time.Duration
	AtOnce     int // how many commands run at a time
	Log        *slog.Logger
}

// UsuallyAtOnce suits a machine of a few cores whose fleet has workers.
const UsuallyAtOnce = 4

// A Service is safe for concurrent use.
type Service struct {
	Options
	ctx     context.Context // of the work that outlasts its question
	stop    context.CancelFunc
	working sync.WaitGroup
	lock    io.Closer
	audit   *auditLog
	slots   chan struct{}

	investigations *table[investigation]
	steps          *table[step]
	notes          *table[note]
	outcomes       *durable.Folder[outcome]
	unreadable     int // records, when it started

	opening  sync.Mutex // held while an investigation is looked for and, if there is none, stored
	changing sync.Map   // a *sync.Mutex for each investigation, held while its record or its pin is changed
	mu       sync.Mutex
	jobs     map[string]*job      // by the step's id
	verified map[string]time.Time // when each investigation's pins last were
}

// Open loads what is kept in a folder, which only one Service may use at a time.
func Open(o Options) (_ *Service, err error) {
	o.FS = cmp.Or(o.FS, vfs.Default)
	s := &Service{Options: o, jobs: map[string]*job{}, verified: map[string]time.Time{}, slots: make(chan struct{}, cmp.Or(o.AtOnce, UsuallyAtOnce))}
	if err := o.FS.MkdirAll(o.Dir, 0o700); err != nil {
		return nil, err
	}
	if s.lock, err = o.FS.Lock(filepath.Join(o.Dir, "lock")); err != nil {
		return nil, fmt.Errorf("%s cannot be locked; is another server using it? %w", o.Dir, err)
	}
	_ = os.Chmod(filepath.Join(o.Dir, "lock"), 0o600) // whoever can read it can hold it; a test's is not on the disk
	s.audit = newAuditLog(filepath.Join(o.Dir, "audit.jsonl"), o.Log)
	if err := s.load(); err != nil {
		return nil, errors.Join(err, s.lock.Close())
	}
	s.removeRemains()
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.working.Go(s.maintain)
	return s, nil
}

func (s *Service) load() (err error) {
	var errs [5]error
	s.investigations, errs[0] = openTable[investigation](s, "investigations")
	s.steps, errs[1] = openTable[step](s, "steps")
	s.notes, errs[2] = openTable[note](s, "notes")
	s.outcomes, errs[3] = durable.Open[outcome](s.FS, s.Dir, "answers")
	errs[4] = durable.SyncDir(s.FS, filepath.Dir(s.Dir))
	return errors.Join(errs[:]...)
}

// Close ends the commands that are running, and waits for them. No question may be under way.
func (s *Service) Close() error {
	s.stop()
	s.working.Wait()
	return s.lock.Close()
}

// tidy closes what is idle, tries again the pins that failed, checks the others, and deletes what has expired.
func (s *Service) tidy(now time.Time) {
	s.makeRoom(now)
	s.closeIdle(now)
	for _, in := range s.investigations.where(investigation.owesPin) {
		s.settlePin(s.ctx, in.ID)
	}
	s.noteGonePins()
	s.verifyOnePin()
	s.expire(now)
}

func (s *Service) maintain() {
	for tick := time.Tick(time.Minute); ; {
		s.tidy(time.Now())
		select {
		case <-tick:
		case <-s.ctx.Done():
			return
		}
	}
}

// A Manner is how a caller wants an answer.
type Manner struct {
	Wait    time.Duration // for a command to end; it then goes on, and the answer says so
	Results bool          // include what the command printed
}

// UsualWait is below the timeouts of most proxies and MCP clients.
const UsualWait = 25 * time.Second

// MaxQuestion bounds a question, in bytes.
const MaxQuestion = 64 << 10

// An Asker asks for one person, here or on another machine.
type Asker func(ctx context.Context, operation string, question json.RawMessage, m Manner) (*answer.Answer, error)

// For returns a person's Asker.
func (s *Service) For(p access.Person) Asker {
	return func(ctx context.Context, operation string, question json.RawMessage, m Manner) (*answer.Answer, error) {
		return s.Ask(ctx, p, operation, question, m)
	}
}

// A call is one question, as it is being answered.
type call struct {
	*Service
	Manner
	by        access.Person
	operation *Operation
	asked     json.RawMessage
	// unmasked is set if the answer comes of a step whose own right covers all that it says.
	unmasked bool
}

// Ask answers a question. Any error is an *answer.Refusal.
func (s *Service) Ask(ctx context.Context, p access.Person, operation string, asked json.RawMessage, m Manner) (*answer.Answer, error) {
	c := &call{Service: s, Manner: m, by: p, operation: Find(operation), asked: asked}
	q, err := c.admit(operation)
	if err != nil {
		return nil, c.refusal(err)
	}
	a, err := q.answer(ctx, c)
	if err != nil {
		return nil, c.refusal(err)
	}
	a.Operation, a.State = cmp.Or(a.Operation, operation), cmp.Or(a.State, answer.Done)
	if !c.unmasked && !p.Rights.Has(access.Read|access.Bodies) {
		a.Mask()
	}
	return a, nil
}

// refusal withholds an error's words from someone who may not see what they might quote.
func (c *call) refusal(err error) error {
	if r, ok := errors.AsType[*answer.Refusal](err); ok {
		return r
	}
	c.Log.Error("cannot answer", "who", c.by.Name, "error", err)
	if c.by.Rights.Has(access.Read | access.Bodies) {
		return answer.Refuse(answer.Broken, "%.2000s", err.Error())
	}
	return answer.Refuse(answer.Broken, "the server could not do that, and its log says why")
}

// admit decodes a question, and refuses it unless the caller has every right that it needs, and it is in the audit log.
func (c *call) admit(name string) (question, error) {
	op := c.operation
	if op == nil || !c.offers(op) {
		return nil, answer.Refuse(answer.Absent, "there is no operation %.40q here", name)
	}
	if len(bytes.TrimSpace(c.asked)) == 0 {
		c.asked = json.RawMessage("{}")
	}
	q := reflect.New(op.Question).Interface().(question)
	malformed := decodeStrictly(c.asked, q)
	need := need{rights: op.Needs, why: op.Name}
	if c.by.Rights.Has(need.rights) && malformed == nil {
		need = cmp.Or(q.needs(c), need)
	}
	var refusal error
	switch {
	case c.by.Rights == access.None && !op.anyone:
		refusal = answer.Refuse(answer.Denied, "%s is in no group that has a right here; ask whoever runs this server", c.by.Name)
	case !c.by.Rights.Has(need.rights):
		refusal = answer.Refuse(answer.Denied, "%s needs the right %s, which %s lacks%s", need.why, strings.Join((need.rights&^c.by.Rights).Names(), " and "), c.by.Name, need.advice)
	case malformed != nil:
		return nil, answer.Refuse(answer.Invalid, "%s cannot take these arguments: %.300s", op.Name, malformed.Error())
	case op.anyone:
		return q, nil
	}
	entry := AuditEntry{Who: c.by.Name, Subject: c.by.Subject, Operation: op.Name, Refused: refusal != nil}
	// Anyone whom the provider knows can be refused, so that must not be a way to fill the disk.
	const longestRefused = 1 << 10
	if malformed == nil && (refusal == nil || c.by.Rights != access.None && len(c.asked) <= longestRefused) {
		entry.Question = c.asked
	}
	if err := c.audit.write(entry, op.polled || refusal != nil); err != nil && refusal == nil && !op.urgent {
		return nil, fmt.Errorf("nothing is done that the audit log cannot record: %w", err)
	}
	return q, refusal
}

func decodeStrictly(text []byte, into any) error {
	if len(text) > MaxQuestion {
		return fmt.Errorf("they are over %d bytes", MaxQuestion)
	}
	if !json.Valid(text) || !utf8.Valid(text) { // the decoder would replace the bytes, and another text would be sought
		return errors.New("they are not JSON in UTF-8")
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	return decoder.Decode(into)
}

func (s *Service) offers(op *Operation) bool { return s.Fleet != nil || !op.shared }

// Audit records something that a person did other than ask, such as signing in.
func (s *Service) Audit(p access.Person, what string) error {
	return s.audit.write(AuditEntry{Who: p.Name, Subject: p.Subject, Operation: what}, false)
}

// newID returns one with 50 random bits. Rights do not rest on its being secret.
func newID(kind string) string { return kind + "-" + strings.ToLower(rand.Text()[:10]) }

// A table is a durable folder, with a copy in memory. A record is put there once it is on disk.
type table[T any] struct {
	folder *durable.Folder[T]
	mu     sync.Mutex
	byID   map[string]T
}

func openTable[T any](s *Service, name string) (*table[T], error) {
	folder, err := durable.Open[T](s.FS, s.Dir, name)
	if err != nil {
		return nil, err
	}
	byID, unreadable, err := folder.All()
	for _, err := range unreadable {
		s.Log.Error("a record is damaged, and is left out; restore it from a backup", "error", err)
	}
	s.unreadable += len(unreadable)
	return &table[T]{folder: folder, byID: byID}, err
}

func (t *table[T]) put(id string, record T) error {
	if err := t.folder.Put(id, record); err != nil {
		return err
	}
	t.remember(id, record)
	return nil
}

// remember changes only the copy in memory.
func (t *table[T]) remember(id string, record T) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.byID[id] = record
}

func (t *table[T]) remove(id string) error {
	t.mu.Lock()
	delete(t.byID, id)
	t.mu.Unlock()
	return t.folder.Remove(id)
}

func (t *table[T]) get(id string) (record T, found bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	record, found = t.byID[id]
	return record, found
}

// where returns some records, in no order.
func (t *table[T]) where(wanted func(T) bool) (records []T) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, record := range t.byID {
		if wanted(record) {
			records = append(records, record)
		}
	}
	return records
}
