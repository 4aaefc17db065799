package mask

import "strings"

// An extent follows the quotes and brackets of a record, to tell whether the value of a masked name may go on.
type extent struct {
	begun bool // a masked name has been read

	depth       int  // of brackets, and of PEM blocks, whether they opened before the name or after it
	enclosed    bool // by a string that began before the name
	depthAround int  // depth where that string began
	quote       byte // the one that opened after the name and is still open, or 0
	undecided   bool // the last byte was a quote, which either ends the enclosing string or begins another
	afterDigit  bool // the last byte was a quote after a digit, which may begin no string, as in 5" pipe
	strayBefore bool // one such came before the name; otherwise one after it may close a string inside the value
	doubted     bool // a quote that was taken to end the enclosing string may have begun the value

	escaped   bool
	named     bool // nothing has been read since the name, so a quote closes the name
	awaited   bool // nothing but separators have been read since the name
	dangling  bool // the last thing read was the name or a separator
	quoted    bool // the open quote is the first byte of the value
	delimited bool // such a quote has closed, and nothing has followed it

	last byte     // read, apart from white space
	tail [10]byte // the latest bytes, since a write may end inside a marker
}

// begin notes that a masked name ends here.
func (e *extent) begin() {
	if e.quote == 0 {
		e.begun, e.named, e.awaited, e.dangling = true, true, true, true
	}
}

func (e *extent) read(text string) {
	for i := range len(text) {
		e.readByte(text[i])
	}
}

func (e *extent) readByte(c byte) {
	copy(e.tail[:], e.tail[1:])
	e.tail[len(e.tail)-1] = c
	switch followsString := strings.IndexByte(" \t\r\n,:}])", c) >= 0; {
	case followsString && (e.undecided || e.afterDigit):
		e.enclosed, e.quote, e.quoted = false, 0, false
		e.doubted, e.strayBefore = e.doubted || e.undecided && e.awaited, e.afterDigit && !e.begun
	case e.undecided:
		e.quote, e.quoted = '"', e.awaited
	}
	named := e.named
	e.undecided, e.afterDigit, e.named, e.delimited = false, false, false, e.delimited && c <= ' '

	switch {
	case e.escaped:
		e.escaped = false
	case c == '\\':
		e.escaped = true
	case (c == '"' || c == '\'') && named:
		e.enclosed = e.enclosed && c != '"'
		return
	case e.quote != 0:
		if c == e.quote {
			e.quote, e.delimited, e.quoted = 0, e.quoted, false
		}
	case c == '"':
		e.readQuote()
	case (c == '\'' || c == '`') && e.begun && (e.dangling || strings.IndexByte("{[(,", e.last) >= 0): // anywhere else it may be an apostrophe
		e.quote, e.quoted = c, e.awaited
	case c == '[' && (e.endsWith("\x1b[") || e.endsWith(`\x1b[`) || e.endsWith(`\u001b[`)): // a terminal's colour
	case c == '{', c == '[', c == '(', e.endsWith("-----BEGIN"):
		e.depth++
	case c == '}', c == ']', c == ')', e.endsWith("-----END"):
		e.depth = max(0, e.depth-1)
	}
	if c > ' ' && !e.undecided {
		e.last, e.dangling = c, strings.IndexByte(`:=|>\`, c) >= 0
		e.awaited = e.awaited && e.dangling
	}
}

// readQuote takes a double quote that is not escaped. The quote that seems to enclose the name may be
// a stray one, so one that stands where a value would begin closes it only if the next byte agrees.
func (e *extent) readQuote() {
	before := e.tail[len(e.tail)-2]
	e.afterDigit = !e.enclosed && (!e.begun || e.strayBefore) && '0' <= before && before <= '9'
	switch {
	case !e.begun && e.enclosed:
		e.enclosed, e.depth = false, e.depthAround
	case !e.begun:
		e.enclosed, e.depthAround = true, e.depth
	case !e.enclosed:
		e.quote, e.quoted = '"', e.awaited
	case e.awaited || e.last == '=' || e.last == ':':
		e.undecided = true
	default:
		e.enclosed = false
	}
}

func (e *extent) endsWith(marker string) bool {
	return string(e.tail[len(e.tail)-len(marker):]) == marker
}

func (e *extent) open() bool     { return e.begun && (e.quote != 0 || e.enclosed || e.depth > 0) }
func (e *extent) complete() bool { return !e.open() && !e.dangling && !e.doubted }

// announced reports whether the name has been followed by a colon, and by nothing else.
func (e *extent) announced() bool { return e.awaited && e.last == ':' }
