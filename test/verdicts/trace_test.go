package verdicts

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/trace"
	"reprise.dev/reprise/internal/window"
)

// upDesks starts a back end and two fronts, on ports 7001 and 7002. The second front records at the messages level.
func (f *fleet) upDesks(env map[string]string) {
	for i, name := range []string{"back", "front", "other"} {
		own := map[string]string{"NAME": name, "BACK": f.at(7000), "GRPC": f.at(7100)}
		if maps.Copy(own, env); name == "back" {
			own["SERVE_GRPC"] = f.at(7100)
		}
		f.processes = append(f.processes, map[string]any{"name": name, "service": name, "host": "us-1", "command": []string{binaries + "/desk", f.at(7000 + i)}, "env": own})
	}
	f.up(7000, 7001, 7002)
	f.ok("mode", "set", "messages", "--service", "other")
}

// load makes requests from several clients at once, each in two of some ways and for one of three keys. It returns their ids.
func (f *fleet) load(prefix string, requests int, ways ...string) (ids []string) {
	for n := range requests {
		ids = append(ids, fmt.Sprintf("call-%s-%d.", prefix, n))
	}
	var next atomic.Int64
	var clients sync.WaitGroup
	for range 8 {
		clients.Go(func() {
			for n := int(next.Add(1)) - 1; n < requests; n = int(next.Add(1)) - 1 {
				f.call("GET", 7001+n%2, fmt.Sprintf("/%s/%s?id=%s&key=k%d", ways[n/2%len(ways)], ways[n/2/len(ways)%len(ways)], ids[n], n%3))
			}
		})
	}
	clients.Wait()
	f.call("GET", 7001, "/finish")
	f.call("GET", 7002, "/finish")
	return ids
}

// truth returns what the services printed of each request: for a verb and the request's id, the names of calls.
func (f *fleet) truth() map[[2]string][]string {
	truth := map[[2]string][]string{}
	logs, _ := filepath.Glob(f.dir + "/fleet/logs/*.out") // the pattern is good
	for _, log := range logs {
		text, err := os.ReadFile(log)
		f.must(err)
		for line := range strings.Lines(string(text)) {
			if words := strings.Fields(line); len(words) == 3 {
				truth[[2]string(words)] = append(truth[[2]string(words)], words[2])
			}
		}
	}
	return truth
}

var callName = regexp.MustCompile(`call-[a-z]+-\d+\.`)

// A traceJudge compares a window's traces with the truth.
type traceJudge struct {
	*fleet
	truth   map[[2]string][]string
	names   map[string]string           // of the call in each event, by the event's id
	events  map[string][]format.EventID // that hold each name
	methods map[string]int              // how many spans had each
}

func (f *fleet) newTraceJudge(dir string) (*traceJudge, *inspect.Inspector) {
	w, err := window.Open(f.dir + "/" + dir)
	f.must(err)
	in := inspect.New(w)
	j := &traceJudge{f, f.truth(), map[string]string{}, map[string][]format.EventID{}, map[string]int{}}
	f.must(in.Transcribe(f.Context(), inspect.Transcript{}, func(l *inspect.Line) error {
		if l.Kind == inspect.Send || l.Kind == inspect.Deliver {
			for _, name := range callName.FindAllString(*l.Body, -1) {
				j.names[l.ID.String()], j.events[name] = name, append(j.events[name], l.ID)
			}
		}
		return nil
	}))
	return j, in
}

// checkTraces demands that each request's trace, from each of its calls, is the truth. Only a trace that says that
// notes were lost may lack anything. It returns how many spans had each method.
func (f *fleet) checkTraces(dir string, requests []string) map[string]int {
	j, in := f.newTraceJudge(dir)
	tracer, equal, atMessages := trace.New(in), 0, 0
	for _, request := range requests {
		t, err := tracer.Trace(f.Context(), j.events[request][0])
		f.must(err)
		missing := fmt.Sprint(t.Missing)
		if strings.Contains(missing, "messages level") {
			atMessages++
		}
		if lacking := j.compare(t, strings.Contains(missing, "has no timers")); len(lacking) == 0 {
			equal++
		} else if !strings.Contains(missing, "may be left out") {
			f.Errorf("the trace of %s (%s, %s) lacks %v; it says %v and %v", request, t.Spans[0].ID, t.Spans[0].Method, lacking, t.Missing, t.Uncertain)
		}
		if last := t.Spans[len(t.Spans)-1]; last.Protocol == "" && !slices.ContainsFunc(t.Spans, func(s trace.Span) bool { return s.Shared }) {
			again, err := tracer.Trace(f.Context(), last.Events[0])
			f.must(err)
			if again.Spans[0].ID != t.Spans[0].ID {
				f.Errorf("%s is in the trace of %s, and its own begins at %s", last.ID, t.Spans[0].ID, again.Spans[0].ID)
			}
		}
	}
	f.Logf("%d of %d traces equal the truth; %d crossed the messages level. Spans: %v", equal, len(requests), atMessages, j.methods[""])
	if equal < len(requests)*9/10 {
		f.Error("too many traces lost notes")
	}
	return j.methods
}

// compare reports whatever a trace has that is not its own, and returns what it lacks.
func (j *traceJudge) compare(t *trace.Trace, lacksTimers bool) (lacking []string) {
	nameOf := func(s trace.Span) string {
		if s.Protocol != "" {
			return callName.FindString(cmp.Or(s.Statement, s.Answer))
		}
		return j.names[s.ID]
	}
	for _, s := range t.Spans {
		j.methods[s.Method]++
		j.methods[""]++
		j.methods["rests on "+string(s.Uncertain)]++
		name := nameOf(s)
		var got []string
		for _, child := range t.Spans {
			if child.Parent != nil && *child.Parent == s.ID && nameOf(child) != "" {
				got = append(got, nameOf(child))
				if child.From.Before(s.From) || child.To.Before(child.From) {
					j.Errorf("%s runs from %v to %v, beneath a span that begins at %v", child.ID, child.From, child.To, s.From)
				}
			}
		}
		want := j.truth[[2]string{"MADE", name}]
		if s.Kind == trace.Client || s.Kind == trace.Producer {
			want = nil
			if name != "" && len(j.events[name]) > 1 { // it was delivered
				want = []string{name}
			}
		}
		for _, call := range got {
			if !slices.Contains(want, call) && !slices.Contains(j.truth[[2]string{"HIDDEN", name}], call) {
				j.Errorf("%s (%s, %s) is given %s, which is another's work", name, s.ID, s.Method, call)
			}
		}
		for _, call := range want {
			if !slices.Contains(got, call) && len(j.events[call]) > 0 { // one that timed out may never have been sent
				lacking = append(lacking, call)
			}
		}
		timers := len(slices.DeleteFunc(slices.Clone(s.Marks), func(m trace.Mark) bool { return m.Kind != "timer" }))
		if s.Kind == trace.Server && !lacksTimers && timers < len(j.truth[[2]string{"SLEPT", name}]) {
			lacking = append(lacking, "a timer")
		}
	}
	return lacking
}

func TestTracesEqualTheServicesOwnLogs(t *testing.T) {
	f := newFleet(t)
	f.upDesks(nil)
	from := time.Now()
	requests := f.load("client", 1000,
		"pool", "list", "dispatcher", "batch", "grpc", "http2", "ticking", "lazy", "retry", "timeout", "children", "flight", "afterwards")
	requests = append(requests, f.load("drainer", 30, "drainer")...)
	f.pull("w", from, time.Now().Add(time.Second), "--partial")
	counts := f.checkTraces("w", requests)
	for _, basis := range []trace.Basis{"", trace.Goroutine, trace.Channel, trace.Parent} {
		f.Logf("%d spans rest on %q", counts["rests on "+string(basis)], basis)
		if counts["rests on "+string(basis)] < 100 {
			t.Errorf("too few spans rest on %q", basis)
		}
	}
}
