package incident

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/verdict"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/rerun/httpwire"
	"reprise.dev/reprise/internal/rerun/simkernel"
)

// This file runs an incident on other builds. A build that serves nothing has no symptom either, so its absence needs evidence.

// A Result is what some builds made of an incident. Its verdict is cured, persists or inconclusive.
type Result struct {
	Verdict verdict.Verdict `json:"verdict"`
	Reason  string          `json:"reason"`
	// Notes say what became of each service for which no build was given.
	Notes []string `json:"notes,omitempty"`
}

// Test runs the incident on some binaries, which are given by service. It uses a temporary folder.
func (inc *Incident) Test(ctx context.Context, builds map[string][]byte) (*Result, error) {
	p := &player{Incident: inc, executables: map[string][]byte{}, find: rerun.LocalFile}
	notes, lacking := p.cast(builds)
	if len(lacking) > 0 {
		return &Result{verdict.Inconclusive, fmt.Sprintf("The recording cannot stand in for %s. Give --binary %s=PATH.",
			strings.Join(lacking, ", "), strings.Join(lacking, "=PATH --binary ")), notes}, nil
	}
	var err error
	if p.dir, err = os.MkdirTemp("", "reprise-test-"); err != nil {
		return nil, err
	}
	defer os.RemoveAll(p.dir)
	defer p.close()
	if err := p.load(ctx); err != nil {
		return nil, err
	}
	// Most builds that have the bug show it at once.
	runs, err := p.playAll(ctx, inc.Timings[:1])
	if err == nil && len(runs[0].Symptoms) == 0 {
		var others []*run
		others, err = p.playAll(ctx, inc.Timings[1:])
		runs = append(runs, others...)
	}
	if err != nil {
		return nil, err
	}
	result := p.judge(runs)
	result.Notes = notes
	return result, nil
}

// cast gives each process its executable. A service with no build has that of one which was recorded on the same executable. Failing
// that, its recorded replies stand in for it, if it did nothing else. It returns the services for which neither will do.
func (p *player) cast(builds map[string][]byte) (notes, lacking []string) {
	for _, process := range p.Processes {
		p.executables[process.Name] = builds[process.Service]
		if builds[process.Service] != nil {
			continue
		}
		twin := slices.IndexFunc(p.Processes, func(other Process) bool { return other.Binary == process.Binary && builds[other.Service] != nil })
		switch {
		case twin >= 0:
			p.executables[process.Name] = builds[p.Processes[twin].Service]
			notes = append(notes, fmt.Sprintf("%s ran on the build of %s, since they were one executable in the recording.", process.Service, p.Processes[twin].Service))
		case p.onlyReplies(process.Service):
			notes = append(notes, process.Service+" did not run: its recorded replies stood in for it.")
		default:
			lacking = append(lacking, process.Service)
		}
	}
	return sorted(notes), sorted(lacking)
}

// onlyReplies reports whether all that a service did for the story was to answer other services' requests of HTTP.
func (inc *Incident) onlyReplies(service string) bool {
	for _, p := range inc.Processes {
		isEntry := slices.ContainsFunc(inc.Requests, func(r Request) bool { return r.Process == p.Name })
		isRaw := slices.ContainsFunc(inc.Routes, func(r simkernel.Route) bool { return r.Process == p.Name && r.Latency != 0 })
		usesStore := false
		for _, s := range inc.Stores {
			for _, t := range s.Trips {
				usesStore = usesStore || t.Process == p.Name
			}
		}
		if p.Service == service && (isEntry || isRaw || usesStore || p.Timer != 0) {
			return false
		}
	}
	return service != inc.Baseline.Raiser && !slices.ContainsFunc(inc.Trips, func(t simkernel.Trip) bool { return t.From == service && (!t.Reply || isGRPC(t.Method)) })
}

func isGRPC(method string) bool { return strings.HasPrefix(method, "/") }

func (p *player) judge(runs []*run) *Result {
	var doubt string
	for _, r := range runs {
		if len(r.Symptoms) == 0 {
			continue
		}
		first := r.Symptoms[0]
		shown := fmt.Sprintf("%s shows %.160q, with %v.", first.Process, strings.Join(strings.Fields(first.Text), " "), r.timing)
		guess := p.newGuess(r, first.Time)
		if guess == "" {
			return &Result{Verdict: verdict.Persists, Reason: shown}
		}
		doubt = cmp.Or(doubt, shown+" But "+guess)
	}
	for _, r := range runs {
		doubt = cmp.Or(doubt, p.exit(r), p.newGuess(r, p.Incident.Until), p.unserved(r), p.unfired(r))
	}
	if doubt = cmp.Or(doubt, p.reworded(runs[0])); doubt != "" {
		return &Result{Verdict: verdict.Inconclusive, Reason: strings.TrimSuffix(doubt, ".") + "."}
	}
	timings := "the timing"
	if len(runs) > 1 {
		timings = fmt.Sprintf("any of %d timings", len(runs))
	}
	return &Result{Verdict: verdict.Cured, Reason: fmt.Sprintf("The builds serve the story's requests, with no new guess, and do not show the symptom with %s. The recorded builds did.", timings)}
}

func (t Timing) String() string {
	text := "the recorded timing"
	switch {
	case t.Gaps == 0:
		text = "the rival requests at once"
	case t.Gaps != 1:
		text = "the rival requests closer together"
	case t.Step != 0:
		text = fmt.Sprintf("the later of the rival requests moved by %+g ms", float64(t.Step)/1000)
	}
	if t.IsPinned {
		text += ", and no message before its recorded time"
	}
	return text
}

var number = regexp.MustCompile(`\d+`)

// guesses returns the run's, each with a name that is the same in other runs. The holds that give messages their latencies are none.
func (r *run) guesses() map[string]simkernel.Guess {
	all := map[string]simkernel.Guess{}
	for _, g := range r.Outcome.Guesses {
		name := fmt.Sprintf("%s, %s: %s", r.services[g.Process], g.Peer, number.ReplaceAllString(g.Why, "N"))
		if first, seen := all[name]; g.Peer != "the change" && (!seen || g.Time.Before(first.Time)) {
			all[name] = g
		}
	}
	return all
}

// newGuess describes the first guess by a time that the baseline lacks, or returns "".
func (inc *Incident) newGuess(r *run, by int64) string {
	var first *simkernel.Guess
	all := r.guesses()
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if g := all[name]; !slices.Contains(inc.Baseline.Guesses, name) && g.Time.UnixMicro() <= by && (first == nil || g.Time.Before(first.Time)) {
			first = &g
		}
	}
	if first == nil {
		return ""
	}
	text := fmt.Sprintf("%s needed something that the kept incident lacks, of %s: %s", first.Process, first.Peer, first.Why)
	if strings.Contains(first.Remedy, "--binary") {
		text += ". To settle it, " + first.Remedy
	}
	return text
}

// exit describes a process that has ended, with its last words, or returns "".
func (inc *Incident) exit(r *run) string {
	for _, ended := range r.Account.Ended {
		if slices.Contains(inc.Baseline.Exits, ended.Process) && r.services[ended.Process] != inc.Baseline.Raiser {
			continue
		}
		var printed string
		for _, m := range r.Said {
			if m.Kind == inspect.Output && m.Process == ended.Process && m.Body != nil {
				printed += *m.Body
			}
		}
		if i := strings.Index(printed, "panic: "); i >= 0 {
			printed, _, _ = strings.Cut(printed[i:], "\n")
		}
		lines := strings.Split(strings.TrimSpace(printed), "\n")
		return fmt.Sprintf("%s exited, having printed %.200q", ended.Process, lines[len(lines)-1])
	}
	if r.Outcome.Ended != "" {
		return "The run ends early, where " + r.Outcome.Ended
	}
	return ""
}

// statuses returns those of the HTTP replies from a time on, by service and method.
func (r *run) statuses(from int64) map[string][]int {
	all := map[string][]int{}
	for _, m := range r.Said {
		if m.Kind == inspect.Send && m.Reply && !m.Part && m.Body != nil && m.Protocol == "" && !isGRPC(*m.Method) && m.Record.Time >= from {
			route := r.services[m.Process] + ": " + *m.Method
			all[route] = append(all[route], statusOf(*m.Body))
		}
	}
	return all
}

// failing returns the routes that give nothing but the errors of a server that is broken, or lacks them, each with the first.
func (r *run) failing(from int64) (routes []string) {
	isServed := func(status int) bool {
		return status < http.StatusInternalServerError && status != http.StatusNotFound && status != http.StatusMethodNotAllowed
	}
	for route, statuses := range r.statuses(from) {
		if !slices.ContainsFunc(statuses, isServed) {
			routes = append(routes, fmt.Sprint(route, " with ", statuses[0]))
		}
	}
	return sorted(routes)
}

func (r *run) succeeds() bool {
	return slices.ContainsFunc(r.Replies, func(m *httpwire.Message) bool { return m != nil && statusOf(m.Status) < http.StatusBadRequest })
}

// storeRequests counts those from a time on.
func (r *run) storeRequests(from int64) (all, writes int) {
	for _, c := range r.stores {
		for _, request := range c.Requests {
			if request.Sent >= from {
				all, writes = all+1, writes+min(len(request.Changes), 1)
			}
		}
	}
	return all, writes
}

// unserved says what part of the story's work a run has not done, or returns "".
func (inc *Incident) unserved(r *run) string {
	const hidden = ", so the symptom may only be hidden"
	for i, request := range inc.Requests {
		if r.Replies[i] == nil && !request.IsExtra {
			line, _, _ := strings.Cut(request.Text, "\n")
			return fmt.Sprintf("%s did not answer %.100s at %s%s", request.Process, line, request.Address, hidden)
		}
	}
	for _, route := range r.failing(inc.Begins) {
		if !slices.Contains(inc.Baseline.Failing, route) {
			return "Every request failed at " + route + hidden
		}
	}
	if inc.Baseline.Succeeds && !r.succeeds() {
		return "Every request from the outside was refused" + hidden
	}
	if requests, _ := r.storeRequests(inc.Begins); inc.Baseline.UsesStore && requests == 0 {
		return "The story no longer reaches any store" + hidden
	}
	return ""
}

// unfired says which of the story's background timers a run lacks, or returns "".
func (inc *Incident) unfired(r *run) string {
	for _, p := range inc.Processes {
		if p.Timer != 0 && r.wakeupFrom(p.Name, p.Timer-rerun.ModelError.Microseconds()) == 0 {
			return fmt.Sprintf("A background timer of %s led to the symptom, and none fires from then on, so the symptom may only be hidden", p.Name)
		}
	}
	return ""
}

var plainWord = regexp.MustCompile(`\b[[:alpha:]]+\b`)

// conduct sums up what a run did, but for the symptom: each service's statuses and calls of gRPC, the words of the replies to the outside, and the writes to stores.
// A line about one service begins with its name and a colon.
func (inc *Incident) conduct(r *run) (all []string) {
	for route, statuses := range r.statuses(inc.Begins) {
		all = append(all, fmt.Sprint(route, " ", slices.Sorted(slices.Values(statuses))))
	}
	calls := map[string]int{}
	for _, m := range r.Said {
		if m.Kind == inspect.Send && !m.Part && m.Protocol == "" && isGRPC(*m.Method) && m.Record.Time >= inc.Begins {
			calls[r.services[m.Process]+": "+*m.Method]++
		}
	}
	for method, n := range calls {
		all = append(all, fmt.Sprint(method, " ", n))
	}
	symptom := regexp.MustCompile(inc.Symptom)
	for i, reply := range r.Replies {
		if reply != nil && !inc.Requests[i].IsExtra && !symptom.Match(reply.Body) {
			all = append(all, fmt.Sprintf("reply %d says %.100s", i+1, bytes.Join(plainWord.FindAll(reply.Body, -1), []byte(" "))))
		}
	}
	_, writes := r.storeRequests(inc.Begins)
	return append(sorted(all), fmt.Sprint(writes, " writes to stores"))
}

// reworded objects if a build can no longer say the symptom's words, and does nothing else differently.
func (p *player) reworded(first *run) string {
	b := p.Baseline
	i := slices.IndexFunc(p.Processes, func(process Process) bool { return process.Service == b.Raiser })
	conduct := p.conduct(first)
	isChanged := func(line string) bool {
		isStubbed := func(process Process) bool {
			return p.executables[process.Name] == nil && strings.HasPrefix(line, process.Service+": ")
		}
		return !slices.Contains(conduct, line) && !slices.ContainsFunc(p.Processes, isStubbed)
	}
	if bytes.Contains(p.executables[p.Processes[i].Name], []byte(b.Words)) || slices.ContainsFunc(b.Conduct, isChanged) {
		return ""
	}
	return fmt.Sprintf("The build of %s no longer has the words %q, and otherwise does as the recorded one did. If they were changed, change the file's symptom", b.Raiser, b.Words)
}
