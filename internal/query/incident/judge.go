package incident

import (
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
	"reprise.dev/reprise/internal/query/trace"
	"reprise.dev/reprise/internal/query/verdict"
	"reprise.dev/reprise/internal/rerun"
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
	var doubt string
	if err == nil && !slices.ContainsFunc(runs, (*run).hasSymptom) {
		var others []*run
		others, doubt, err = p.playAtPace(ctx)
		runs = append(runs, others...)
	}
	if err != nil {
		return nil, err
	}
	result := p.judge(runs, doubt)
	if result.Notes = notes; inc.lacksMachine() {
		result.Notes = append(notes, lacksMachineNote)
	}
	if result.Verdict != verdict.Cured {
		return result, nil
	}
	if doubt, err = p.refusedAlone(ctx, runs[0]); err == nil && doubt == "" && inc.lacksMachine() {
		doubt, err = p.onOtherMachines(ctx)
	}
	if doubt != "" {
		result.Verdict, result.Reason = verdict.Inconclusive, doubt+"."
	}
	return result, err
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

// judge takes the runs, and any doubt that their rivals have met.
func (p *player) judge(runs []*run, unmet string) *Result {
	var doubt string
	for _, r := range runs {
		if len(r.Symptoms) == 0 {
			continue
		}
		first := r.Symptoms[0]
		shown := fmt.Sprintf("%s shows %.160q, with %v.", first.Process, strings.Join(strings.Fields(first.Text), " "), r.timing)
		guess := p.newGuess(r, first.Time)
		if guess == "" && r.timing.isSwapped {
			guess = "one of them then came before a reply that it had followed, which its client may always wait for"
		}
		if guess == "" {
			return &Result{Verdict: verdict.Persists, Reason: shown}
		}
		doubt = cmp.Or(doubt, shown+" But "+guess)
	}
	for _, r := range runs {
		if r.timing.isPlain() {
			doubt = cmp.Or(doubt, p.exit(r), p.newGuess(r, p.Incident.Until), p.unserved(r), p.unfired(r), p.unfinished(r))
		}
		if line := p.lookalike(r, p.Baseline.Shown); line != "" {
			doubt = cmp.Or(doubt, fmt.Sprintf("%.160q looks like the symptom in another form. If it is, change the file's symptom", line))
		}
	}
	if doubt = cmp.Or(doubt, p.gathered(runs[0]), p.unheard(runs), unmet); doubt != "" {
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
	case t.slower != nil:
		text = "the rival requests moved by as much as these builds are slower or quicker"
	case t.seed != 0:
		text = "other random numbers"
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

// status returns that of the reply to one of the incident's requests, or 0.
func (r *run) status(request int) int {
	if r.Replies[request] == nil {
		return 0
	}
	return statusOf(r.Replies[request].Status)
}

// turnedAway describes requests from the outside that were served in the baseline, and no longer get to the story's work. It may return "".
// A fix may well refuse the loser of a race. It does not refuse every rival, or send one elsewhere.
func (inc *Incident) turnedAway(r *run) string {
	formal := []int{
		http.StatusMovedPermanently, http.StatusFound, http.StatusTemporaryRedirect, http.StatusPermanentRedirect,
		http.StatusUnauthorized, http.StatusMethodNotAllowed, http.StatusUnsupportedMediaType,
	}
	served := map[bool][]bool{} // for those that may change something, and for the others
	for i, was := range inc.Baseline.Statuses {
		request, is := inc.Requests[i], r.status(i)
		if line, _, _ := strings.Cut(request.Text, "\n"); is != was && slices.Contains(formal, is) {
			return fmt.Sprintf("%.100s now gets %d", line, is)
		}
		if was != 0 && was < http.StatusBadRequest && !request.IsExtra {
			served[mayChange(request.Text)] = append(served[mayChange(request.Text)], is < http.StatusBadRequest)
		}
	}
	if changes := len(served[true]) > 0; len(served[changes]) > 0 && !slices.Contains(served[changes], true) {
		return "Every request from the outside that does the story's work was refused"
	}
	return ""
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
	if refusal := inc.turnedAway(r); refusal != "" {
		return refusal + hidden
	}
	if requests, _ := r.storeRequests(inc.Begins); inc.Baseline.UsesStore && requests == 0 {
		return "The story no longer reaches any store" + hidden
	}
	return ""
}

// spreadsOf returns those of a run's requests of the story that more than one process of a service may serve.
func (inc *Incident) spreadsOf(r *run) map[string]Spread {
	all, seen := map[string]Spread{}, map[[2]string]bool{}
	for _, m := range r.Said {
		service := r.services[m.Process]
		isReplica := func(p Process) bool { return p.Service == service && p.Name != m.Process }
		if m.Kind != inspect.Deliver || m.Reply || m.Part || m.Protocol != "" || m.Method == nil || !r.InStory[m.ID] || !slices.ContainsFunc(inc.Processes, isReplica) {
			continue
		}
		route := service + ": " + madeUp.ReplaceAllString(*m.Method, "N")
		spread := all[route]
		if spread.Requests++; !seen[[2]string{route, m.Process}] {
			spread.Processes++
		}
		all[route], seen[[2]string{route, m.Process}] = spread, true
	}
	return all
}

// gathered describes rivals that a run has fewer processes serve than the baseline did, so that a mutex parts them. It may return "".
func (inc *Incident) gathered(r *run) string {
	spreads := inc.spreadsOf(r)
	for _, route := range slices.Sorted(maps.Keys(spreads)) {
		if was, is := inc.Baseline.Spreads[route], spreads[route]; is.Requests >= was.Requests && is.Processes < was.Processes {
			return fmt.Sprintf("The story's requests to %s reached %d replicas with the recorded builds, and now reach %d, so the symptom may only be hidden", route, was.Processes, is.Processes)
		}
	}
	return ""
}

// timersOf returns those of a run's processes that have a Timer.
func (inc *Incident) timersOf(r *run) map[string]Timers {
	all := map[string]Timers{}
	for _, p := range inc.Processes {
		if p.Timer == 0 {
			continue
		}
		var firings []trace.Sleeper
		var ofStory []string
		for _, s := range r.Wakeups {
			if s.Process != p.Name || s.Time < p.Timer-rerun.ModelError.Microseconds() || s.Sleeper.Function == "" {
				continue
			}
			if firings = append(firings, s.Sleeper); r.InStory[s.ID] {
				ofStory = append(ofStory, verdict.TimerName(s.Sleeper))
			}
		}
		all[p.Name] = Timers{verdict.CountTimers(firings), sorted(ofStory)}
	}
	return all
}

// unfired says which of the story's background timers a run lacks, or returns "".
func (inc *Incident) unfired(r *run) string {
	const hidden = "from then on, so the symptom may only be hidden"
	timers := inc.timersOf(r)
	for _, p := range inc.Processes {
		if p.Timer != 0 && r.wakeupFrom(p.Name, p.Timer-rerun.ModelError.Microseconds()) == 0 {
			return fmt.Sprintf("A background timer of %s led to the symptom, and none fires %s", p.Name, hidden)
		}
		was := inc.Baseline.Timers[p.Name]
		for _, name := range was.OfStory {
			if !timers[p.Name].All.Covers(was.All, name) {
				return fmt.Sprintf("A background timer of %s in %s led to the symptom, and is not seen to fire %s", p.Name, name, hidden)
			}
		}
	}
	return ""
}

// unfinished describes work of the story that a run leaves under way, and the baseline did not. It may return "".
func (inc *Incident) unfinished(r *run) string {
	if inc.lacksMachine() { // such a file does not say what its baseline left
		return ""
	}
	for _, service := range slices.Sorted(maps.Keys(r.Pending)) {
		if left := r.Pending[service]; len(left) > inc.Baseline.Pending[service] {
			return fmt.Sprintf("The story has not finished, so the symptom may only be hidden: as the run ends, in %s %s", service, left[len(left)-1])
		}
	}
	return ""
}
