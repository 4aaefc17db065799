package decode

import "iter"

// A host scans every byte that its processes exchanged in 20 minutes, and nearly all of it hides nothing. This file has the
// two quick tests by which most passes over a text are skipped, or are kept to the few places where they could find anything.

// classes says what kinds of byte some data has.
type classes uint8

const (
	hasControl  classes = 1 << iota // other than those of ordinary output
	hasHigh                         // beyond ASCII
	hasEscape                       // a byte that some escaping's mark begins with
	hasPlus                         // as in a form
	hasEquals                       // as in quoted-printable
	hasAnything = ^classes(0)
)

var classOf = func() (table [256]classes) {
	for c := range table {
		switch {
		case c >= 0x80:
			table[c] = hasHigh
		case c < ' ' && c != '\n' && c != '\r' && c != '\t' && c != '\x1b':
			table[c] = hasControl
		}
	}
	for _, e := range escapings {
		table[e.mark[0]] |= hasEscape
	}
	table['+'], table['='] = hasPlus, hasEquals // the mark that begins with = has \r too
	return table
}()

// classify returns hasAnything once it has met a control character, since such data is no text.
func classify(b []byte) (all classes) {
	for ; len(b) >= 8; b = b[8:] {
		all |= classOf[b[0]] | classOf[b[1]] | classOf[b[2]] | classOf[b[3]] | classOf[b[4]] | classOf[b[5]] | classOf[b[6]] | classOf[b[7]]
		if all&hasControl != 0 {
			return hasAnything
		}
	}
	for _, c := range b {
		all |= classOf[c]
	}
	if all&hasControl != 0 {
		return hasAnything
	}
	return all
}

// nextSpan returns the bounds of the first run of at least some letters that begins at or after an offset, or the text's length twice.
// It looks backwards from the end of each place that a run could fill, and so passes over most bytes.
func nextSpan(text []byte, at int, letters *alphabet, shortest int) (start, end int) {
	for known := at; at+shortest <= len(text); { // the bytes from at up to known are letters
		i := at + shortest - 1
		for i >= known && letters[text[i]] {
			i--
		}
		if i >= known {
			at, known = i+1, at+shortest
			continue
		}
		for end = at + shortest; end < len(text) && letters[text[end]]; {
			end++
		}
		return at, end
	}
	return len(text), len(text)
}

// spans yields each such run.
func spans(text []byte, letters *alphabet, shortest int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for start, end := nextSpan(text, 0, letters, shortest); start < end && yield(text[start:end]); {
			start, end = nextSpan(text, end, letters, shortest)
		}
	}
}
