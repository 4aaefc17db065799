package preamble

// seeRedis keeps the last HELLO and SELECT among the commands that a write begins with. It stops at the first that is about data.
func (n *Note) seeRedis(b []byte) {
	for {
		name, argument, rest := nextCommand(b)
		switch {
		case isNamed(name, "hello"), isNamed(name, "select"):
			n.keepCommand(name, argument)
		case !isNamed(name, "auth") && !isNamed(name, "client") && !isNamed(name, "readonly"):
			return
		}
		b = rest
	}
}

func isNamed(name []byte, lower string) bool {
	return len(name) == len(lower) && hasPrefixFold(name, lower)
}

// keepCommand replaces the kept command of a name. It keeps only the first argument, since a password may follow.
func (n *Note) keepCommand(name, argument []byte) {
	if len(argument) == 0 || len(argument) > 9 {
		return
	}
	var kept []byte
	for rest := n.kept; len(rest) > 0; {
		other, _, after := nextCommand(rest)
		if !equalFold(other, name) {
			kept = append(kept, rest[:len(rest)-len(after)]...)
		}
		rest = after
	}
	kept = append(kept, "*2\r\n"...)
	for _, word := range [...][]byte{name, argument} {
		kept = append(kept, '$', '0'+byte(len(word)), '\r', '\n')
		kept = append(append(kept, word...), '\r', '\n')
	}
	n.kept = kept
}

// nextCommand splits off the command that b begins with. The name is nil unless b holds all of one.
func nextCommand(b []byte) (name, argument, rest []byte) {
	count, b := nextCount(b, '*')
	for i := range count {
		var size int
		if size, b = nextCount(b, '$'); size < 0 || size+2 > len(b) {
			return nil, nil, nil
		}
		if i == 0 {
			name = b[:size]
		} else if i == 1 {
			argument = b[:size]
		}
		b = b[size+2:]
	}
	return name, argument, b
}

// nextCount splits off a line that is a prefix and a number. The number is -1 if b begins otherwise.
func nextCount(b []byte, prefix byte) (count int, rest []byte) {
	const longest = 10
	line := upTo(b[:min(len(b), longest)], "\r")
	if len(line) < 2 || line[0] != prefix || len(line)+2 > len(b) {
		return -1, nil
	}
	for _, digit := range line[1:] {
		count = count*10 + int(digit-'0')
	}
	return count, b[len(line)+2:]
}
