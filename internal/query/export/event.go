package export

import (
	"encoding/json"
	"regexp"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/codes"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/trace"
	"reprise.dev/reprise/internal/window"
)

// An event is all that an encoder may write of one line of a transcript.
type event struct {
	wanted bool

	// Reprise itself made these.
	id         format.EventID
	segment    *window.Segment
	kind       inspect.Kind
	time, wall time.Time
	uncertain  bool // it may be stamped before one of its causes
	peer       string
	reply      bool
	flow, call uint64
	fd         int32
	stream     uint64
	part       int // tells apart the later parts of bodies that share an event
	size       int // of what it said, in bytes
	detail     string

	// A service chose these. Each is empty unless it has the form that its protocol prescribes.
	method        string // a gRPC method, a store's verbs, or an HTTP verb; the path follows the verb only if asked for
	status        status
	trace, parent string // the ids of a W3C traceparent

	// A service wrote these, and they are empty unless asked for.
	fields         string // a JSON object
	body, metadata string
}

// A status is a reply's. At most one of its fields is set.
type status struct {
	http int
	grpc string // the name of a code
}

func (s status) String() string {
	if s.http != 0 {
		return strconv.Itoa(s.http)
	}
	return s.grpc
}

// title names an event in a viewer.
func (e *event) title() string { return strings.TrimSpace(string(e.kind) + " " + e.method) }

func (e *event) order() string {
	if e.uncertain {
		return "uncertain"
	}
	return ""
}

func (e *event) sizeText() string {
	if e.size == 0 {
		return ""
	}
	return strconv.Itoa(e.size)
}

// pathField asks for the paths of HTTP requests. The name is OpenTelemetry's.
const pathField = "url.path"

// A policy decides what leaves. It is an allow-list, so a mistake in it or in its options hides too much.
type policy struct {
	raw     bool
	show    []string
	matched map[string]bool
	outputs outputLines
	parts   map[*window.Segment]int // how many later parts of bodies each has had

	grpcMethods map[string]bool
}

func newPolicy(show []string, raw bool) *policy {
	p := &policy{raw: raw, matched: map[string]bool{}, outputs: outputLines{}, parts: map[*window.Segment]int{}, grpcMethods: map[string]bool{}}
	for _, name := range show {
		name = strings.TrimSpace(name)
		if _, repeated := p.matched[name]; !repeated {
			p.show = append(p.show, name)
			p.matched[name] = false
		}
	}
	return p
}

func (p *policy) unmatched() (names []string) {
	for _, name := range p.show {
		if !p.matched[name] {
			names = append(names, name)
		}
	}
	return names
}

// event must be given every line of a segment in order, wanted or not, since a line of output may take several.
func (p *policy) event(l *inspect.Line, wanted bool) *event {
	e := &event{
		wanted: wanted, id: l.ID, segment: l.Segment, kind: l.Kind, time: l.Time, wall: l.Wall, uncertain: l.OrderUncertain,
		peer: l.Peer, reply: l.Reply, flow: l.Flow, call: l.Call, size: l.Size, fd: l.Record.FD, stream: l.Record.Stream >> 32,
		detail: p.detail(l), method: p.method(l), status: statusOf(l),
	}
	if l.Kind == inspect.More {
		p.parts[l.Segment]++
		e.part = p.parts[l.Segment]
	}
	e.trace, e.parent = trace.ParseTraceparent(l.Traceparent)
	if len(p.show) > 0 {
		e.fields = p.fields(l, wanted)
	}
	if p.raw && l.Body != nil {
		e.body = *l.Body
		e.metadata = l.Metadata
	}
	return e
}

func (p *policy) detail(l *inspect.Line) string {
	switch {
	case l.Unconfirmed:
		return "its process was killed or stopped just then, so this may never have been written"
	case p.raw, l.Kind == "checkpoint", l.Kind == "signal", l.Kind == "exit", l.Kind == inspect.Fault:
		return l.Detail
	}
	return ""
}

var (
	grpcMethod = regexp.MustCompile(`^/[A-Za-z_][\w.]*/[A-Za-z_]\w*$`)
	httpVerb   = regexp.MustCompile(`^(GET|HEAD|POST|PUT|PATCH|DELETE|CONNECT|OPTIONS|TRACE|QUERY|PROPFIND|PROPPATCH|MKCOL|COPY|MOVE|LOCK|UNLOCK)$`)
)

func (p *policy) method(l *inspect.Line) string {
	if l.Method == nil || *l.Method == "" {
		return ""
	}
	if p.raw || p.isGRPCMethod(*l.Method) {
		return *l.Method
	}
	if l.Protocol != "" {
		return l.Verbs
	}
	verb := verbOf(*l.Method)
	if _, showsPaths := p.matched[pathField]; showsPaths && verb != otherMethod {
		return *l.Method
	}
	return verb
}

// otherMethod is OpenTelemetry's name for a method that is not known.
const otherMethod = "_OTHER"

func verbOf(method string) string {
	if verb, _, isHTTP := strings.Cut(method, " "); isHTTP && httpVerb.MatchString(verb) {
		return verb
	}
	return otherMethod
}

// MaskedMethod returns what an export with no options holds of an RPC's method: all of gRPC's, and HTTP's verb.
func MaskedMethod(method string) string {
	if method == "" || grpcMethod.MatchString(method) {
		return method
	}
	return verbOf(method)
}

// isGRPCMethod remembers some of its answers, since a match takes microseconds, and all cores wait for it.
func (p *policy) isGRPCMethod(method string) bool {
	const maxRemembered = 1024
	if p.grpcMethods[method] {
		return true
	}
	is := grpcMethod.MatchString(method)
	if is && len(p.grpcMethods) < maxRemembered {
		p.grpcMethods[method] = true
	}
	return is
}

// fields returns the values of the fields that were asked for. Its keys are the names as they were
// asked for: the rest of a value's path may be a map's key, which is the service's data.
func (p *policy) fields(l *inspect.Line, wanted bool) string {
	values := map[string][]any{}
	add := func(name string, value any) {
		values[name] = append(values[name], value)
		p.matched[name] = p.matched[name] || wanted
	}
	if _, showsPaths := p.matched[pathField]; showsPaths && l.IsHTTP() && l.Kind != inspect.More && !l.Reply {
		add(pathField, requestTarget(*l.Body).path)
	}
	p.leaves(l, func(path []byte, value any) {
		for _, name := range p.show {
			if endsIn(path, name) {
				add(name, value)
			}
		}
	})
	if len(values) == 0 {
		return ""
	}
	object := map[string]any{}
	for name, all := range values {
		object[name] = all
		if len(all) == 1 {
			object[name] = all[0]
		}
	}
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(object) // strings, booleans and parsed numbers always encode
	return strings.TrimSpace(text.String())
}

// endsIn reports whether a name is the last keys of a dotted path, in any case.
func endsIn(path []byte, name string) bool {
	start := len(path) - len(name)
	return name != "" && start >= 0 && (start == 0 || path[start-1] == '.') && strings.EqualFold(string(path[start:]), name)
}

func statusOf(l *inspect.Line) status {
	if !l.Reply || l.Body == nil || l.Kind == inspect.More {
		return status{}
	}
	if l.IsHTTP() {
		first, _, _ := strings.Cut(*l.Body, "\n")
		if code, err := strconv.Atoi(first); err == nil && code >= 100 && code <= 999 {
			return status{http: code}
		}
	}
	if !l.IsStatus() {
		return status{}
	}
	name, _, _ := strings.Cut(*l.Body, ": ")
	for code := codes.OK; code <= codes.Unauthenticated; code++ {
		if name == code.String() {
			return status{grpc: name}
		}
	}
	return status{grpc: codes.Unknown.String()}
}
