package mask

import (
	"regexp"
	"strings"
)

// A Stream masks the consecutive writes to one output, or the pieces of one direction of a connection.
// A write may end anywhere, so a name in one write hides its value in the next.
//
// After a masked name in text that cannot be parsed, the stream hides everything until a line that begins
// a new log record outside a quoted value, or until a write ends with a line, no quote or bracket is open, and the next line is not indented.
type Stream struct {
	mask    Mask
	partial string // the end of the unfinished line, if there is one
	hiding  bool
	mayEnd  bool // the value that is being hidden looked complete at the end of the last write
	value   extent
}

// Stream begins at the first byte of a stream.
func (m Mask) Stream() *Stream { return &Stream{mask: m} }

// Resume begins at an unknown place in a stream, which may be inside a masked value.
func (m Mask) Resume() *Stream { return &Stream{mask: m, hiding: len(m) > 0} }

// overlap is how much of an unfinished line is searched again with the next write: enough for a name whose every byte is escaped.
const overlap = 512

// recordStart matches the start of a line as loggers write one: a time, or the usual first keys.
var recordStart = regexp.MustCompile(`^(?:\[?\d{4}[-/]\d\d[-/]\d\d[ T]\d\d:\d\d|[IWEF]\d{4} \d\d:\d\d|(?:time|ts|level|msg)=|\{"(?:time|timestamp|ts|level|msg|message)":)`)

// Output masks the next write of lines. Words that follow no masked name are left alone.
func (s *Stream) Output(text string) string {
	if len(s.mask) == 0 || text == "" {
		return text
	}
	var out, withheld strings.Builder
	flush := func() {
		if withheld.Len() > 0 {
			out.WriteString(Withheld(withheld.String()) + "\n")
			withheld.Reset()
		}
	}
	for line := range strings.Lines(text) {
		if shown := s.line(line); shown == "" {
			withheld.WriteString(line)
		} else {
			flush()
			out.WriteString(shown)
		}
	}
	flush()
	s.mayEnd = s.partial == "" && s.value.complete()
	return out.String()
}

// Body masks the next piece that was sent or received, as Mask.Body does, unless it is inside a masked value.
func (s *Stream) Body(piece string) string {
	if len(s.mask) == 0 || piece == "" {
		return piece
	}
	masked := s.mask.Body(piece)
	parsed := masked != Withheld(piece)
	if parsed && (!s.hiding || s.value.complete()) {
		*s = Stream{mask: s.mask}
		return masked
	}
	s.Output(piece)
	return Withheld(piece)
}

// line returns what may be shown of a line, or of as much of one as a write holds.
func (s *Stream) line(line string) (shown string) {
	before := s.partial
	text, ended := strings.CutSuffix(line, "\n")
	if s.partial = ""; !ended {
		s.partial = before + text
		s.partial = s.partial[max(0, len(s.partial)-overlap):]
	}
	indented := strings.IndexByte(" \t\r\n", line[0]) >= 0 || strings.HasPrefix(line, "- ") // YAML need not indent a list
	if s.hiding && before == "" && (s.mayEnd && !indented || recordStart.MatchString(line) && !s.value.inString()) {
		s.hiding = false
	}
	s.mayEnd = false
	if s.hiding {
		s.value.read(line)
		s.track(before, line)
		return ""
	}

	safe, found := s.mask.find(before + text)
	if !found {
		return line
	}
	if before == "" && ended {
		if masked, ok := s.mask.record(text); ok {
			return masked + "\n"
		}
	}
	s.hiding, s.value = true, extent{}
	s.value.begin((before + line)[safe:])
	if safe <= len(before) {
		return ""
	}
	return s.mask.Text(before + text)[len(before):] + " (the rest of the line is withheld)" + line[len(text):]
}

// track notes a masked name in text that is being hidden, since its value may outlast the one before it.
func (s *Stream) track(before, line string) {
	if s.value.open() {
		return
	}
	if safe, found := s.mask.find(before + line); found {
		s.value = extent{}
		s.value.begin((before + line)[safe:])
	}
}

var pairShape = regexp.MustCompile(`^([^\s="]+)=("(?:[^"\\]|\\.)*"|[^\s="]*)(?: |$)`)

// record masks a line in which the end of every value is certain: a JSON object, or the name=value
// pairs of a logger, which quotes any value that holds a space.
func (m Mask) record(line string) (masked string, ok bool) {
	if strings.HasPrefix(line, "{") {
		return m.json(line)
	}
	if !recordStart.MatchString(line) {
		return "", false
	}
	var pairs []string
	for line != "" {
		pair := pairShape.FindStringSubmatch(line)
		if pair == nil {
			return "", false
		}
		name, value := pair[1], pair[2]
		switch {
		case m.isKey(name) && (strings.HasPrefix(value, `"`) || !strings.ContainsAny(value, "{[('`") && value != ""):
			value = Hidden
		case m.holds(name), m.holds(value) && !strings.HasPrefix(value, `"`):
			return "", false
		case m.holds(value):
			value = `"` + m.Text(value[1:len(value)-1]) + `"`
		}
		pairs, line = append(pairs, name+"="+value), line[len(pair[0]):]
	}
	return strings.Join(pairs, " "), true
}

// An extent follows the text after a masked name, to tell whether its value may go on.
type extent struct {
	depth    int  // of brackets, and of PEM blocks
	quote    byte // the one that is open, or 0
	escaped  bool
	named    bool // nothing but the name has been read, so a quote closes the name
	dangling bool // the last thing read was the name or a separator
	last     byte // read, apart from white space
	quoted   int  // how much of a string that began after = or : has been read, or 0
}

func (e *extent) begin(afterName string) {
	e.named, e.dangling = true, true
	e.read(afterName)
}

func (e *extent) read(text string) {
	for i := range len(text) {
		c := text[i]
		switch {
		case e.escaped:
			e.escaped = false
		case c == '\\':
			e.escaped = true
		case (c == '"' || c == '\'') && e.named:
			e.named = false
			continue
		case c == e.quote:
			e.quote, e.quoted = 0, 0
		case e.quoted > 0:
			e.quoted++
		case e.quote != 0:
		case c == '"', (c == '\'' || c == '`') && e.dangling: // anywhere else it may be an apostrophe
			if e.quote = c; e.last == '=' || e.last == ':' {
				e.quoted = 1
			}
		case c == '{', c == '[', c == '(', strings.HasPrefix(text[i:], "-----BEGIN"):
			e.depth++
		case c == '}', c == ']', c == ')', strings.HasPrefix(text[i:], "-----END"):
			e.depth = max(0, e.depth-1)
		}
		if e.named = false; c > ' ' {
			e.last, e.dangling = c, strings.IndexByte(`:=|>\`, c) >= 0
		}
	}
}

func (e *extent) open() bool     { return e.quote != 0 || e.depth > 0 }
func (e *extent) complete() bool { return !e.open() && !e.dangling }

// inString is true within a quoted value, up to a length at which its quote is taken never to close.
func (e *extent) inString() bool {
	const longest = 1 << 20
	return e.quoted > 0 && e.quoted < longest
}
