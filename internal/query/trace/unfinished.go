package trace

import (
	"bytes"
	"cmp"
	"debug/elf"
	"debug/gosym"
	"fmt"
	"io"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/query/work"
	"reprise.dev/reprise/internal/window"
)

// states puts in words the work that a process has at the end of a life.
var states = map[work.State]string{
	work.Running:    "a goroutine is still at work for",
	work.Queued:     "no goroutine has yet taken up the work of",
	work.Armed:      "a timer is still set for",
	work.Registered: "a context.AfterFunc has yet to run for",
}

// followUp asks for more of a span's process for as long as its work goes on, and says so if that outlasts the life.
func (b *builder) followUp(n *node, s *Span) {
	l, left := n.life, b.unfinished(n)
	end := l.segments[len(l.segments)-1]
	b.want(l.process, n.end(), n.end()+hindsight, false)
	if b.isSmall() && b.in.IsLazy() { // as a pulled one is read
		b.want(l.process, 0, b.in.To, false)
	}
	if len(left) > 0 || n.isUnanswered() && n.closed == 0 {
		next := end.To
		if later := l.process.Segment(end.Last + 1); later != nil {
			next = later.From
		}
		doubled := next + max(next-n.end(), hindsight)
		b.want(l.process, n.end(), min(doubled, n.end()+reach), true)
	}
	if n.awaitsReply() {
		b.lacks(s.ID, fmt.Sprintf("%s is followed until %s, when %s has no reply yet", s.Process, showTime(end.To), s.ID))
	}
	for _, state := range left {
		if what := states[state]; what != "" {
			b.lacks(s.ID, fmt.Sprintf("%s is followed until %s, when %s %s", s.Process, showTime(end.To), what, s.ID))
		}
	}
}

// awaitsReply reports whether a call has no reply, and its caller is not seen to give up.
func (n *node) awaitsReply() bool {
	return n.kind == Client && !n.answered && n.wire == nil && n.closed == 0 &&
		!slices.ContainsFunc(n.parents, func(parent *node) bool { return parent.expiryAfter(n) != nil })
}

// unfinished returns the states of a request's work that is not seen to end, in order.
func (t *Tracer) unfinished(n *node) (left []work.State) {
	for _, w := range t.workLeft(n) {
		left = append(left, w.State)
	}
	slices.Sort(left)
	return slices.Compact(left)
}

// workLeft returns that work, in a fixed order.
func (t *Tracer) workLeft(n *node) (left []Work) {
	if !n.handles() {
		return nil
	}
	if n.life.held[n.identity] {
		left = append(left, Work{State: work.Queued})
	}
	for _, p := range n.life.work.Unfinished[work.Request(n.identity)] {
		w := Work{State: p.State}
		if p.Function != 0 {
			w.Function = t.functionAt(n.life.process, p.Function)
		}
		if !isUpkeep(p.State, w.Function) {
			left = append(left, w)
		}
	}
	slices.SortFunc(left, func(a, b Work) int { return cmp.Or(cmp.Compare(a.State, b.State), cmp.Compare(a.Function, b.Function)) })
	return left
}

// upkeep has the packages whose goroutines and timers only look after connections and deadlines. A request that happens
// to open a connection starts some, and they do nothing more for it.
var upkeep = []string{
	"context", "database/sql", "internal", "net", "os/signal", "runtime", "golang.org/x/net/http2", "google.golang.org/grpc",
	"github.com/jackc", "github.com/lib/pq", "github.com/go-sql-driver/mysql", "github.com/redis/go-redis", "go.mongodb.org/mongo-driver",
	"github.com/nats-io/nats%2ego",
}

func isUpkeep(state work.State, function string) bool {
	if state == work.Armed && strings.HasPrefix(function, "context.") { // nobody cancelled it, so a context.AfterFunc may wait for it
		return false
	}
	return IsLibrarys(function)
}

// IsLibrarys reports whether a function is of a library whose goroutines and timers only look after its own connections.
func IsLibrarys(function string) bool {
	return slices.ContainsFunc(upkeep, func(path string) bool {
		return strings.HasPrefix(function, path+".") || strings.HasPrefix(function, path+"/")
	})
}

// functionAt names the function at an address in a process. It returns "" if that cannot be told.
func (t *Tracer) functionAt(p *window.Process, pc uint32) string {
	table, known := t.symbols[p.Binary]
	if !known { // a process that is at the messages level throughout has no binary of its own in the window
		hasIt := func(q *window.Process) bool { return q.Binary == p.Binary && len(q.Executable) > 0 }
		if i := slices.IndexFunc(t.in.Processes, hasIt); i >= 0 {
			table = readSymbols(t.in.Executable(t.in.Processes[i]))
		}
		t.symbols[p.Binary] = table
	}
	if table == nil {
		return ""
	}
	if f := table.PCToFunc(uint64(pc)); f != nil {
		return f.Name
	}
	return ""
}

// readSymbols returns nil for a binary that cannot be read. All its goroutines then count as work.
func readSymbols(binary io.Reader) *gosym.Table {
	whole, err := io.ReadAll(binary)
	if err != nil {
		return nil
	}
	file, err := elf.NewFile(bytes.NewReader(whole))
	if err != nil || file.Section(".gopclntab") == nil || file.Section(".text") == nil {
		return nil
	}
	lines, err := file.Section(".gopclntab").Data()
	if err != nil {
		return nil
	}
	table, _ := gosym.NewTable(nil, gosym.NewLineTable(lines, file.Section(".text").Addr)) // nil on an error
	return table
}
