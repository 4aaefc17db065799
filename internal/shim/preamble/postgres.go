package preamble

func length(b []byte) int { return int(b[0])<<24 | int(b[1])<<16 | int(b[2])<<8 | int(b[3]) }

func isStartup(b []byte) bool { return len(b) > 8 && length(b) == len(b) && b[4] == 0 && b[5] == 3 }

// isCancel reports whether b asks to cancel a statement. Nothing is kept of that, but a rerun needs the keys of its TLS.
func isCancel(b []byte) bool {
	return len(b) > 8 && length(b) == len(b) && length(b[4:]) == 1234<<16|5678
}

// Hear takes the plain bytes of a read. It keeps the number of the backend, by which a statement is cancelled, but not its secret key.
func (n *Note) Hear(b []byte) {
	if n.redis {
		n.pipeline.hear(b)
		return
	}
	n.statements.hear(b)
	if !n.loggingIn.Load() || !n.busy.CompareAndSwap(false, true) {
		return
	}
	if n.mysql {
		n.hearMySQL(b)
	}
	for ; len(b) >= 9 && n.loggingIn.Load(); b = b[1:] {
		if string(b[:4]) == "K\x00\x00\x00" {
			n.kept = append(append(n.kept, "K\x00\x00\x00\x08"...), b[5:9]...)
			n.loggingIn.Store(false)
		}
	}
	n.busy.Store(false)
}

func (n *Note) seePostgres(b []byte) {
	skipped := min(n.skip, len(b))
	n.skip, b = n.skip-skipped, b[skipped:]
	for len(b) > 0 {
		if len(b) < 5 || length(b[1:]) < 4 {
			n.Abandon()
			return
		}
		size := 1 + length(b[1:])
		if size > len(b) {
			if n.skip = size - len(b); b[0] == 'P' {
				n.Abandon()
			}
			return
		}
		n.seeMessage(b[:size])
		b = b[size:]
	}
}

func (n *Note) seeMessage(m []byte) {
	if m[0] != 'p' && n.loggingIn.Load() {
		n.loggingIn.Store(false)
	}
	switch kind, body := m[0], m[5:]; {
	case len(body) < 2:
	case kind == 'P' && body[0] != 0:
		n.forgetStatement(nameOf(m))
		n.kept = append(n.kept, m...)
	case kind == 'C' && body[0] == 'S':
		n.forgetStatement(upTo(body[1:], "\x00"))
	case kind != 'Q':
	case hasPrefixFold(skipSpaces(body), "discard all"):
		n.kept = n.kept[:length(n.kept)]
		n.statements.forgetAll()
	case hasPrefixFold(skipSpaces(body), deallocate):
		n.deallocate(skipSpaces(body)[len(deallocate):])
	case len(nameOf(m)) > 0:
		n.forget('Q', nameOf(m))
		n.kept = append(n.kept, m...)
	}
	n.statements.see(n.FD(), m)
}

const deallocate = "deallocate "

// deallocate takes what follows that word in a Query.
func (n *Note) deallocate(rest []byte) {
	const prepare = "prepare "
	if rest = skipSpaces(rest); hasPrefixFold(rest, prepare) {
		rest = skipSpaces(rest[len(prepare):])
	}
	if len(rest) > 0 && rest[0] == '"' {
		n.forgetStatement(upTo(rest[1:], `"`))
		return
	}
	name := append([]byte(nil), upTo(rest, " \t\r\n;\x00")...)
	for i, c := range name {
		if 'A' <= c && c <= 'Z' {
			name[i] = c | 0x20
		}
	}
	if string(name) != "all" {
		n.forgetStatement(name)
		return
	}
	others := n.kept[:length(n.kept)]
	for rest := n.kept[len(others):]; len(rest) > 0; {
		m := rest[:1+length(rest[1:])]
		if rest = rest[len(m):]; m[0] != 'P' {
			others = append(others, m...)
		}
	}
	n.kept = others
	n.statements.forgetAll()
}

func (n *Note) forgetStatement(name []byte) {
	n.forget('P', name)
	n.statements.forget(name)
}

func skipSpaces(b []byte) []byte {
	for len(b) > 0 && b[0] <= ' ' {
		b = b[1:]
	}
	return b
}

// nameOf returns the statement that a Parse prepares, or the setting that a Query changes for the whole session.
func nameOf(m []byte) []byte {
	body := m[5:]
	if m[0] == 'P' {
		return upTo(body, "\x00")
	}
	body = skipSpaces(body)
	if hasPrefixFold(body, "set local ") || hasPrefixFold(body, "set transaction ") || hasPrefixFold(body, "set constraints ") {
		return nil
	}
	for _, verb := range [...]string{"set session ", "set ", "reset ", "select set_config('"} {
		if hasPrefixFold(body, verb) {
			return upTo(body[len(verb):], " =;'\x00")
		}
	}
	return nil
}

// forget removes the kept message of a kind and a name, if there is one.
func (n *Note) forget(kind byte, name []byte) {
	for at := length(n.kept); at < len(n.kept); {
		end := at + 1 + length(n.kept[at+1:])
		if m := n.kept[at:end]; m[0] == kind && (kind == 'Q' && equalFold(nameOf(m), name) || isParseOf(m, name)) {
			n.kept = append(n.kept[:at], n.kept[end:]...)
			return
		}
		at = end
	}
}

func isParseOf(m, name []byte) bool {
	return m[0] == 'P' && len(m) > 5+len(name) && m[5+len(name)] == 0 && string(m[5:][:len(name)]) == string(name)
}
