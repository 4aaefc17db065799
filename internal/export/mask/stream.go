package mask

import (
	"regexp"
	"slices"
	"strings"
)

// A Stream masks the consecutive writes to one output, or the pieces of one direction of a connection.
// A write may end anywhere, so a name in one write hides its value in the next.
//
// After a masked name in text that cannot be parsed, the stream hides everything while a quote or a bracket
// is open, those around the name included. After that, it stops at a line that begins a new log record, or
// once a write has ended with a line and the next is not indented. A write of whole lines may be one
// record, so hiding stops inside one only after a quoted value. Some lines announce more; see sequel.
type Stream struct {
	mask    Mask
	partial string // the end of the unfinished line, if there is one
	state

	// A line that came in pieces is read again once it is whole, since only then can it be parsed.
	pieces      []byte // the unfinished line, until it is longer than longestLine
	beforePiece state  // at the start of that line

	wrapped string // the last line, if it may be base64 that goes on in the next

	sequel sequel
	named  bool // the line that was last read holds a masked name
}

type state struct {
	hiding bool
	mayEnd bool // the value that is being hidden looked complete at the end of the last write
	value  extent
}

const longestLine = 64 << 10

// Stream begins at the first byte of a stream.
func (m Mask) Stream() *Stream { return &Stream{mask: m} }

// Resume begins at an unknown place in a stream, which may be inside a masked value.
func (m Mask) Resume() *Stream { return &Stream{mask: m, state: state{hiding: len(m) > 0}} }

// Outlasts reports whether s is inside a masked value of which another stream, that has been given the
// same latest writes, does not know the start.
func (s *Stream) Outlasts(other *Stream) bool {
	if s.sequel.active() && s.sequel != other.sequel {
		return true
	}
	return s.hiding && (!other.hiding || (s.value.open() || s.value.doubted) && s.value != other.value)
}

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
	lines := slices.Collect(strings.Lines(text))
	for i, shown := range s.maskLines(lines) {
		if shown == "" {
			withheld.WriteString(lines[i])
		} else {
			flush()
			out.WriteString(shown)
		}
	}
	flush()
	s.mayEnd = s.partial == "" && s.value.complete()
	if s.partial == "" && !s.hiding {
		s.value = extent{}
	}
	return out.String()
}

// maskLines returns what may be shown of each line of a write. A record of several lines is
// withheld from a key such as value on, if a later line of it has a masked name.
func (s *Stream) maskLines(lines []string) (shown []string) {
	wholeLines := s.partial == "" && strings.HasSuffix(lines[len(lines)-1], "\n")
	record := 0 // the first line of the current record that has not been searched for such a key
	for i, line := range lines {
		shown = append(shown, s.piece(line, wholeLines && i > 0))
		if recordStart.MatchString(line) || isStructured(line) {
			record = i
		}
		if !s.named {
			continue
		}
		if key := slices.IndexFunc(shown[record:i], earlierValue.MatchString); key >= 0 {
			clear(shown[record+key:])
		}
		record = i
	}
	return shown
}

// Body masks the next piece that was sent or received, as Mask.Body does, unless it is inside a masked value.
func (s *Stream) Body(piece string) string {
	if len(s.mask) == 0 || piece == "" {
		return piece
	}
	masked := s.mask.Body(piece)
	parsed := masked != Withheld(piece)
	if parsed && !s.InsideValue() {
		*s = Stream{mask: s.mask}
		return masked
	}
	s.Output(piece)
	return Withheld(piece)
}

// InsideValue reports whether Body would withhold the next piece, whatever it is.
func (s *Stream) InsideValue() bool { return s.hiding && !s.value.complete() }

// piece is line, but leaves the stream in the same state wherever the line was cut.
func (s *Stream) piece(text string, continues bool) (shown string) {
	first, last := s.partial == "", strings.HasSuffix(text, "\n")
	if first && last {
		defer s.noteWrapped(text)
		shown = s.line(text, continues)
		if s.sequel.read(s.mask, strings.TrimSuffix(text, "\n"), s.named) {
			return ""
		}
		return shown
	}
	if first {
		s.pieces, s.beforePiece = nil, s.state
	}
	s.pieces = append(s.pieces, text[:min(len(text), longestLine+1-len(s.pieces))]...)
	shown = s.line(text, continues)
	if recordStart.Match(s.pieces) {
		s.sequel.bareAfter = ""
	}
	if s.sequel.active() { // only the whole line could show that it is no part of that
		shown = ""
	}
	if last && len(s.pieces) <= longestLine {
		s.state = s.beforePiece
		s.line(string(s.pieces), false)
	}
	if last {
		s.sequel.read(s.mask, strings.TrimSuffix(string(s.pieces), "\n"), s.named)
		s.noteWrapped(string(s.pieces))
		s.pieces = nil
	}
	return shown
}

// wrappedLine matches a whole line of base64 as PEM and MIME divide it.
var wrappedLine = regexp.MustCompile(`^[A-Za-z0-9+/]{60,128}\r?\n$`)

// noteWrapped keeps a line of base64, since a name may begin in it and end in the next.
func (s *Stream) noteWrapped(line string) {
	if s.wrapped = ""; wrappedLine.MatchString(line) && !s.mask.holds(line) {
		s.wrapped = strings.TrimSpace(line)
	}
}

// line returns what may be shown of a line, or of as much of one as a write holds. If continues is
// true, the line may belong to the same record as the one before it, whatever it looks like.
func (s *Stream) line(line string, continues bool) (shown string) {
	before := s.partial
	text, ended := strings.CutSuffix(line, "\n")
	if s.partial = ""; !ended {
		s.partial = before + text
		s.partial = s.partial[max(0, len(s.partial)-overlap):]
	}
	indented := strings.IndexByte(" \t\r\n", line[0]) >= 0 || strings.HasPrefix(line, "- ") // YAML need not indent a list
	if before == "" {
		switch {
		case s.hiding && s.mayEnd && !indented:
			s.hiding, s.value = false, extent{}
		case recordStart.MatchString(line) && !s.value.open() && s.hiding && s.value.announced():
			s.value = extent{} // this record may be the value, and is the last that is hidden
		case recordStart.MatchString(line) && !s.value.open():
			// A line that is hidden only for sharing a write does not prolong the value with its own quotes and brackets.
			s.hiding, s.value = s.hiding && continues && !s.value.delimited, extent{}
		}
	}
	s.mayEnd = false

	safe, found := s.mask.findName(before + text)
	if s.wrapped != "" && s.mask.encoded([]byte(s.wrapped+before+text), 1) == 0 {
		safe, found = 0, true
	}
	s.named = found
	if found && !s.hiding && before == "" && ended {
		if masked, ok := s.mask.record(text); ok {
			return masked + "\n"
		}
	}
	// A name in hidden text counts too, since its value may outlast the one before it.
	if name := safe - len(before); found && (name > 0 || before == "" || !s.hiding) {
		s.value.read(line[:max(0, name)])
		s.value.begin()
		s.value.read(line[max(0, name):])
	} else {
		s.value.read(line)
	}
	if s.hiding {
		return ""
	}
	if !found && dumped(before+text) >= 0 { // its quotes and brackets mean nothing, so it hides no other line
		return ""
	}
	if !found {
		return line
	}
	s.hiding = true
	masked := s.mask.Text(before + text)
	if min(safe, len(masked)-len(Hidden)) <= len(before) || dumped(before+text) >= 0 {
		return ""
	}
	return masked[len(before):] + " (the rest of the line is withheld)" + line[len(text):]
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
	var arguments []int // among the pairs
	mentions := false
	for line != "" {
		pair := pairShape.FindStringSubmatch(line)
		if pair == nil {
			return "", false
		}
		name, value := pair[1], pair[2]
		switch {
		case m.isKey(name) && (strings.HasPrefix(value, `"`) || !strings.ContainsAny(value, "{[('`") && value != ""):
			value = Hidden
		case m.holds(name), m.holds(value) && (!strings.HasPrefix(value, `"`) || m.isLabel(value[1:len(value)-1])):
			return "", false
		case m.holds(value):
			value, mentions = `"`+m.Text(value[1:len(value)-1])+`"`, true
		case argumentsKey.MatchString(name):
			arguments = append(arguments, len(pairs))
		}
		pairs, line = append(pairs, name+"="+value), line[len(pair[0]):]
	}
	for _, i := range arguments {
		if name, _, _ := strings.Cut(pairs[i], "="); mentions {
			pairs[i] = name + "=" + Hidden
		}
	}
	return strings.Join(pairs, " "), true
}
