package abi

// ModesFile is in the host folder once an operator has ordered a mode. It is ModeRules, oldest first. A process reads it
// as it starts, so that it obeys them though its agent is down.
const ModesFile = "modes"

// A ModeRule is an order for this host. The latest that names a process stands, those with a Binary being reckoned
// apart from the rest, and of the two that stand the stricter applies.
type ModeRule struct {
	Service Name // a pattern, for the process's service or its own name
	Binary  Name // if not empty, the start of its Ring.Binary
	Mode    Mode
}

// Names reports whether the rule is for a process.
func (r *ModeRule) Names(service, process, binary []byte) bool {
	pattern, hash := r.Service.Text(), r.Binary.Text()
	return len(binary) >= len(hash) && string(binary[:len(hash)]) == string(hash) &&
		(string(pattern) == "*" || matchPath(pattern, service) || matchPath(pattern, process))
}

// matchPath is path.Match for a well-formed pattern. The shim cannot import that.
func matchPath(pattern, name []byte) bool {
	var afterStar, swallowedTo []byte // where to resume, with the last star taking one more byte
	starred := false
	for len(pattern)+len(name) > 0 {
		if len(pattern) > 0 && pattern[0] == '*' {
			pattern = pattern[1:]
			starred, afterStar, swallowedTo = true, pattern, name
			continue
		}
		if len(pattern) > 0 && len(name) > 0 {
			c, rest := nextRune(name)
			if matched, more := matchOne(pattern, c); matched {
				pattern, name = more, rest
				continue
			}
		}
		if !starred || len(swallowedTo) == 0 || swallowedTo[0] == '/' {
			return false
		}
		swallowedTo = swallowedTo[1:]
		pattern, name = afterStar, swallowedTo
	}
	return true
}

// matchOne matches a character against a pattern's first term, which is no star, and returns the rest of the pattern.
func matchOne(pattern []byte, c rune) (matched bool, rest []byte) {
	switch pattern[0] {
	case '?':
		return c != '/', pattern[1:]
	case '[':
		rest = pattern[1:]
		negated := len(rest) > 0 && rest[0] == '^'
		if negated {
			rest = rest[1:]
		}
		for len(rest) > 0 && rest[0] != ']' {
			var low, high rune
			low, rest = nextLiteral(rest)
			high = low
			if len(rest) > 1 && rest[0] == '-' {
				high, rest = nextLiteral(rest[1:])
			}
			matched = matched || low <= c && c <= high
		}
		return matched != negated, rest[min(1, len(rest)):]
	}
	literal, rest := nextLiteral(pattern)
	return literal == c, rest
}

func nextLiteral(pattern []byte) (rune, []byte) {
	if len(pattern) > 1 && pattern[0] == '\\' {
		pattern = pattern[1:]
	}
	return nextRune(pattern)
}

// nextRune takes the bytes of one UTF-8 character, and packs them into a number that sorts as the character does.
func nextRune(text []byte) (c rune, rest []byte) {
	c, rest = rune(text[0]&0x7f), text[1:]
	for n := 0; text[0] >= 0xc0 && n < 3 && len(rest) > 0 && rest[0]&0xc0 == 0x80; n++ {
		c, rest = c<<8|rune(rest[0]), rest[1:]
	}
	if len(rest) == len(text)-1 {
		c = rune(text[0])
	}
	return c, rest
}
