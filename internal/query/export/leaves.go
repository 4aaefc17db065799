package export

import (
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/window"
)

// A visitor is given each scalar of a message, with the keys that lead to it joined by dots. It must not keep the path.
type visitor func(path []byte, value any)

// leaves visits the scalars of those parts of a line that parse completely. Nothing is guessed about the other parts.
func (p *policy) leaves(l *inspect.Line, visit visitor) {
	switch {
	case l.Body == nil:
	case l.Kind == inspect.Output:
		p.outputs.leaves(l, visit)
	case l.IsHTTP() && l.Kind != inspect.More:
		httpLeaves(*l.Body, visit)
	default:
		jsonLeaves(*l.Body, visit)
	}
	headerLeaves(l.Metadata, visit)
}

// jsonLeaves visits text that is one JSON value, or a series of them. It reports whether the text is that.
func jsonLeaves(text string, visit visitor) bool {
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	var values []any
	for {
		var value any
		if err := decoder.Decode(&value); errors.Is(err, io.EOF) {
			walk(make([]byte, 0, 256), values, visit)
			return true
		} else if err != nil {
			return false
		}
		values = append(values, value)
	}
}

func walk(path []byte, value any, visit visitor) {
	switch v := value.(type) {
	case map[string]any:
		path = append(path, '.')
		for _, key := range slices.Sorted(maps.Keys(v)) {
			walk(append(path, key...), v[key], visit)
		}
	case []any:
		for _, item := range v {
			walk(path, item, visit)
		}
	default:
		visit(path, v)
	}
}

type target struct{ path, query string }

// requestTarget takes apart the first line of an HTTP request.
func requestTarget(message string) target {
	first, _, _ := strings.Cut(message, "\n")
	_, rest, _ := strings.Cut(first, " ")
	path, query, _ := strings.Cut(rest, "?")
	return target{path, query}
}

func httpLeaves(message string, visit visitor) {
	head, body, complete := strings.Cut(message, "\n\n")
	if !complete {
		return
	}
	formLeaves(requestTarget(head).query, visit)
	_, header, _ := strings.Cut(head, "\n")
	headerLeaves(header, visit)
	// A form that is cut short still parses, with a wrong last value, so its length must be known.
	lines := strings.Split(header, "\n")
	isForm := slices.ContainsFunc(lines, func(line string) bool {
		return strings.HasPrefix(line, "Content-Type: application/x-www-form-urlencoded")
	})
	if !jsonLeaves(body, visit) && isForm && slices.Contains(lines, "Content-Length: "+strconv.Itoa(len(body))) {
		formLeaves(body, visit)
	}
}

func formLeaves(text string, visit visitor) {
	form, err := url.ParseQuery(text)
	if err != nil {
		return
	}
	for _, key := range slices.Sorted(maps.Keys(form)) {
		for _, value := range form[key] {
			visit([]byte(key), value)
		}
	}
}

// headerLeaves visits lines of "name: value".
func headerLeaves(lines string, visit visitor) {
	for line := range strings.Lines(lines) {
		if name, value, ok := strings.Cut(strings.TrimSuffix(line, "\n"), ": "); ok {
			visit([]byte(name), value)
		}
	}
}

// outputLines joins the writes to each output into lines. A logger with a buffer ends its writes anywhere.
type outputLines map[outputID]*unfinishedLine

type outputID struct {
	segment *window.Segment
	fd      int32
}

type unfinishedLine struct {
	text     []byte
	hasStart bool // text begins where the line does
}

// maxLine bounds the memory of an unfinished line. A longer line is not parsed.
const maxLine = 1 << 20

// leaves visits each line that a write ends, if the line is JSON or logfmt.
func (o outputLines) leaves(l *inspect.Line, visit visitor) {
	id := outputID{l.Segment, l.Record.FD}
	line := o[id]
	if line == nil {
		line = new(unfinishedLine)
		o[id] = line
	}
	for piece := range strings.Lines(*l.Body) {
		if len(line.text) <= maxLine {
			line.text = append(line.text, piece...)
		}
		if !strings.HasSuffix(piece, "\n") {
			break
		}
		text := strings.TrimRight(string(line.text), "\r\n")
		if len(line.text) <= maxLine && !jsonLeaves(text, visit) {
			logfmtLeaves(text, line.hasStart, visit)
		}
		*line = unfinishedLine{hasStart: true}
	}
}

var logfmtPair = regexp.MustCompile(`^([^\s="]+)=("(?:[^"\\]|\\.)*"|[^\s="]*)(?: +|$)`)

// logfmtLeaves visits a line that is nothing but key=value pairs. If the line's start may be missing, its first key
// may be the end of a longer one, so that pair is left out.
func logfmtLeaves(line string, hasStart bool, visit visitor) {
	var pairs [][2]string
	for line != "" {
		match := logfmtPair.FindStringSubmatch(line)
		if match == nil {
			return
		}
		key, value := match[1], match[2]
		if strings.HasPrefix(value, `"`) {
			var err error
			if value, err = strconv.Unquote(value); err != nil {
				return
			}
		}
		pairs = append(pairs, [2]string{key, value})
		line = line[len(match[0]):]
	}
	for i, pair := range pairs {
		if i > 0 || hasStart {
			visit([]byte(pair[0]), pair[1])
		}
	}
}
