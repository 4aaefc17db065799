// Package incident keeps one incident as a regression test, and runs that on other builds with no fleet.
//
// A checkpoint belongs to one binary, and holds every secret of its process. So a kept incident has none, and no log either. It has a
// script: the story's requests, the time that each message took, and the rows and keys that the story touched. Every process starts
// afresh under the simulated kernel, which makes the race the same on any machine.
//
// Invariant: a file is written only if the recorded builds show the symptom when they are run from it. That run is the control of every
// later one, and what it did is kept as the BASELINE. The symptom is called gone only if a run has done as much, with no new guess.
package incident

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/query/verdict"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/rerun/scratch"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/window"
)

const (
	version = 1
	// MostBytes bounds a file, which is meant for a repository.
	MostBytes = 10_000_000
)

// An Incident is the file, which is JSON. Its times are the recorded ones, in µs.
type Incident struct {
	Version int `json:"reprise_incident"`
	// Holds says in words what data the rest has.
	Holds   []string `json:"holds"`
	Symptom string   `json:"symptom"`
	About   string   `json:"about"`
	// IsAboutMadeUp says that a service made that text up, so that another run may have another.
	IsAboutMadeUp bool `json:"about_is_made_up,omitempty"`

	Processes []Process `json:"processes"`
	// Bystanders are the recording's other services. A build may be given for one, and is not run.
	Bystanders []string `json:"bystanders,omitempty"`
	// Begins is when the story does, and Until when a run ends.
	Begins   int64              `json:"begins_us"`
	Until    int64              `json:"until_us"`
	Requests []Request          `json:"requests"`
	Timings  []Timing           `json:"timings"`
	Routes   []simkernel.Route  `json:"routes,omitempty"`
	Trips    []simkernel.Trip   `json:"trips,omitempty"`
	Calls    []Call             `json:"calls,omitempty"`
	Sinks    []string           `json:"sinks,omitempty"`
	Files    map[string]*File   `json:"files,omitempty"`
	Stores   []*scratch.Fixture `json:"stores,omitempty"`
	Baseline Baseline           `json:"baseline"`
}

// A Process is one that the story needs.
type Process struct {
	rerun.Command
	Binary string `json:"binary"` // the same for those that ran one executable
	Starts int64  `json:"starts_us"`
	// Timer, if not 0, is when a background timer of its own fired and led to the story's events.
	Timer int64 `json:"timer_us,omitempty"`
}

// A Request is one from the outside, with its recorded reply. Both are as "reprise find" shows them.
type Request struct {
	Process  string `json:"process"`
	Address  string `json:"address"`
	TLS      bool   `json:"tls,omitempty"`
	Arrived  int64  `json:"arrived_us"`
	Answered int64  `json:"answered_us,omitempty"`
	Text     string `json:"request"`
	Reply    string `json:"reply,omitempty"`
	// Encoded is its body as it came, if it had a Content-Encoding. Text has that decompressed, and is the key to this; see lockedBy.
	Encoded []byte `json:"encoded_body,omitempty"`
	// IsExtra says that it is not the story's, but prepares what that needs.
	IsExtra bool `json:"extra,omitempty"`
}

// A Timing is one of the ways in which the requests are played.
type Timing struct {
	// Gaps scales the time between two requests that overlapped, and Step then adds to that between any two.
	Gaps float64 `json:"gaps"`
	Step int64   `json:"step_us,omitempty"`
	// IsPinned has no message come before its recorded time.
	IsPinned bool `json:"pinned,omitempty"`

	// slower, if not nil, has how much later each request's work is than in the baseline, and slowerTimers has the same for the background timers'.
	slower       []int64
	slowerTimers int64
	isSwapped    bool  // see Incident.swaps
	isApart      bool  // each request has a time to itself
	seed         int64 // gives the processes other random numbers
}

// isPlain reports whether the timing is one of the file's, and makes up for nothing.
func (t Timing) isPlain() bool { return t.slower == nil && t.seed == 0 }

// A Call is a request of HTTP that one of the story's processes made, to an outside server or to another service.
type Call struct {
	Address string `json:"address,omitempty"`
	Service string `json:"service,omitempty"`
	Text    string `json:"request"`
	Reply   string `json:"reply"`
	Took    int64  `json:"took_us"`
}

// A File is what the recorded builds found under one name as they started. A name that ends in a slash has a folder's listing.
type File struct {
	IsAbsent bool   `json:"absent,omitempty"`
	IsFolder bool   `json:"folder,omitempty"`
	Bytes    []byte `json:"bytes,omitempty"`
}

// A Baseline is what the recorded builds did when they were run from the file.
type Baseline struct {
	// Raiser is the service that showed the symptom, and Words are those of the symptom that its binary had.
	Raiser string `json:"raiser"`
	Words  string `json:"words,omitempty"`
	// Shown is the text that matched, unless other lines look like it. Prints are checksums of the raiser's earlier lines, without their numbers.
	Shown  string   `json:"shown,omitempty"`
	Prints []uint32 `json:"prints,omitempty"`
	// IsPrinted says that the symptom was output, and not in a message.
	IsPrinted bool `json:"printed,omitempty"`
	// Statuses are those of the replies to the requests, and Paces are those of their work.
	Statuses []int  `json:"statuses"`
	Paces    []Pace `json:"paces"`
	// MostSlept is the longest that a request's work did. If that was at random, ShownInTrials counts the seeds that gave the symptom.
	MostSlept     int64 `json:"most_slept_us,omitempty"`
	ShownInTrials int   `json:"shown_in_trials,omitempty"`
	// Conduct is that of the first timing's run; see Incident.conduct.
	Conduct []string `json:"conduct"`
	// Failing are the routes that gave nothing but errors, other than as the symptom.
	Failing []string `json:"failing,omitempty"`
	// Guesses were made in those runs too, and did not keep the symptom away.
	Guesses   []string `json:"guesses,omitempty"`
	Exits     []string `json:"exits,omitempty"` // the processes that did
	UsesStore bool     `json:"uses_store,omitempty"`
	// Timers has those of each process that has a Timer. Pending counts, by service, the story's work that was left as a run ended.
	Timers  map[string]Timers `json:"timers,omitempty"`
	Pending map[string]int    `json:"pending,omitempty"`
	// Spreads has, by service and method, the story's requests that several replicas served.
	Spreads map[string]Spread `json:"spreads,omitempty"`
}

// A Spread is how many requests were served, and by how many processes.
type Spread struct {
	Requests  int `json:"requests"`
	Processes int `json:"processes"`
}

// Timers are those that one process fired in the background, from the story's first on.
type Timers struct {
	All verdict.Timers `json:"all"`
	// OfStory names those that led to the story's events.
	OfStory []string `json:"of_story"`
}

// Encode returns the file.
func (inc *Incident) Encode() ([]byte, error) {
	var b strings.Builder
	e := json.NewEncoder(&b)
	e.SetEscapeHTML(false)
	e.SetIndent("", "\t")
	if err := e.Encode(inc); err != nil {
		return nil, err
	}
	if b.Len() >= MostBytes {
		return nil, fmt.Errorf("the incident needs %d MB, and a file may have under %d; it holds %s", b.Len()/1e6, MostBytes/1_000_000, strings.Join(inc.Holds, "; "))
	}
	return []byte(b.String()), nil
}

// Decode reads a file, which its owner may have edited.
func Decode(b []byte) (*Incident, error) {
	inc := new(Incident)
	err := json.Unmarshal(b, inc)
	switch {
	case inc.Version > version:
		return nil, fmt.Errorf("a later release of Reprise wrote it, in format %d", inc.Version)
	case err != nil:
		return nil, fmt.Errorf("it is damaged, or not a file of `reprise keep`: %w", err)
	case inc.Version != version:
		return nil, errors.New("it is not a file of `reprise keep`")
	}
	if err := inc.check(); err != nil {
		return nil, fmt.Errorf("it is damaged: %w", err)
	}
	return inc, nil
}

func (inc *Incident) check() error {
	if _, err := regexp.Compile(inc.Symptom); err != nil {
		return err
	}
	const longest = 3600e6 // µs
	names := map[string]bool{}
	for _, p := range inc.Processes {
		if names[p.Name] || len(p.Args) == 0 || p.Starts > inc.Begins || p.Starts < inc.Begins-longest {
			return fmt.Errorf("process %q is listed twice, has no arguments, or does not start just before the story", p.Name)
		}
		names[p.Name] = true
	}
	for _, r := range inc.Requests {
		if _, ok := parse(r.Text); !ok || !names[r.Process] || r.Arrived < inc.Begins || r.Arrived > inc.Until {
			return fmt.Errorf("the request %.40q is not one of HTTP, to a listed process, during the story", r.Text)
		}
	}
	switch {
	case inc.Symptom == "" || len(inc.Timings) == 0 || !slices.Contains(inc.Services(), inc.Baseline.Raiser):
		return errors.New("it lacks the symptom, the timings or the service that showed the symptom")
	case len(inc.Baseline.Statuses) != len(inc.Requests) || len(inc.Baseline.Paces) != len(inc.Requests):
		return errors.New("its baseline is of other requests")
	case inc.Until <= inc.Begins || inc.Until > inc.Begins+longest:
		return errors.New("its story does not end within an hour")
	case slices.Contains(inc.Stores, nil) || slices.Contains(slices.Collect(maps.Values(inc.Files)), nil):
		return errors.New("a store or a file is empty")
	}
	return nil
}

// Services returns those that it runs.
func (inc *Incident) Services() (all []string) {
	for _, p := range inc.Processes {
		all = append(all, p.Service)
	}
	return sorted(all)
}

// NoteBystanders takes all the processes of the recorded fleet.
func (inc *Incident) NoteBystanders(fleet []*window.Process) {
	for _, p := range fleet {
		if !slices.Contains(inc.Services(), p.Service) {
			inc.Bystanders = sorted(append(inc.Bystanders, p.Service))
		}
	}
}

func sorted(all []string) []string { return slices.Compact(slices.Sorted(slices.Values(all))) }

// describe fills in Holds.
func (inc *Incident) describe() {
	add := func(format string, args ...any) { inc.Holds = append(inc.Holds, fmt.Sprintf(format, args...)) }
	var variables, files []string
	for _, p := range inc.Processes {
		for _, setting := range p.Env {
			name, _, _ := strings.Cut(setting, "=")
			variables = append(variables, name)
		}
	}
	extras := len(slices.DeleteFunc(slices.Clone(inc.Requests), func(r Request) bool { return !r.IsExtra }))
	add("the story's requests from the outside (%d), with their headers, bodies and replies", len(inc.Requests)-extras)
	if extras > 0 {
		add("other requests that the symptom needs (%d), likewise", extras)
	}
	if len(inc.Calls) > 0 {
		add("the story's HTTP calls to other servers (%d), with their bodies and replies", len(inc.Calls))
	}
	add("the arguments and addresses of %s, and the values of these variables: %s", strings.Join(inc.Services(), ", "), strings.Join(sorted(variables), ", "))
	for name, f := range inc.Files {
		if len(f.Bytes) > 0 {
			files = append(files, name)
		}
	}
	if len(files) > 0 {
		add("these files: %s", strings.Join(sorted(files), ", "))
	}
	for _, s := range inc.Stores {
		const most = 20
		held := slices.Clone(s.Held[:min(len(s.Held), most)])
		if more := len(s.Held) - most; more > 0 {
			held = append(held, fmt.Sprint(more, " more"))
		}
		if s.Script != "" {
			held = append(held, "the schema, and the roles without their passwords")
		}
		if len(s.Omitted) > 0 {
			held = append(held, "a checksum of each other key's name")
		}
		if len(held) == 0 {
			held = []string{"nothing"}
		}
		add("from %s at %s: %s", s.Kind, s.Address, strings.Join(held, ", "))
	}
	add("no process's memory, no binary, and no log")
}
