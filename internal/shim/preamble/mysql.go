package preamble

// A Note of MySQL keeps packets, each with one of these in place of its number.
const (
	MySQLLogin       = iota // see MySQLOptions
	MySQLSetting            // a command that sets something up
	MySQLStatement          // its id in four bytes, and its text
	MySQLTransaction        // with no payload; one is open
)

const (
	mysqlHeader, mysqlFixed = 4, 32 // bytes of every packet, and of a login before its user's name
	mostSettings            = 64 << 10

	mysqlUse, mysqlQuery, mysqlPrepare, mysqlClose = 0x02, 0x03, 0x16, 0x19
)

func mysqlSize(b []byte) int { return mysqlHeader + (int(b[0]) | int(b[1])<<8 | int(b[2])<<16) }

// isMySQLLogin reports whether a write is the answer to a server's greeting.
func isMySQLLogin(b []byte) bool {
	const filler = "\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00"
	return len(b) > mysqlHeader+mysqlFixed && b[3] == 1 && mysqlSize(b) == len(b) && string(b[13:][:len(filler)]) == filler
}

// MySQLOptions returns the fixed fields of a login's payload, followed by the name of its database. It leaves out the user and the password.
func MySQLOptions(payload []byte) []byte {
	const withDatabase, longLength = 0x08, 0xfc
	if len(payload) <= mysqlFixed {
		return nil
	}
	options, rest := payload[:mysqlFixed:mysqlFixed], payload[mysqlFixed:]
	rest = rest[min(len(upTo(rest, "\x00"))+1, len(rest)):]
	if options[0]&withDatabase == 0 || len(rest) < 3 {
		return options
	}
	secret := 1 + int(rest[0])
	if rest[0] == longLength {
		secret = 3 + (int(rest[1]) | int(rest[2])<<8)
	}
	return append(options, upTo(rest[min(secret, len(rest)):], "\x00")...)
}

// seeMySQL takes a write, which drivers make of one packet.
func (n *Note) seeMySQL(b []byte) {
	if len(n.kept) == 0 {
		n.keepPacket(MySQLLogin, nil, MySQLOptions(b[min(mysqlHeader, len(b)):]))
		return
	}
	if len(b) <= mysqlHeader || b[3] != 0 {
		return
	}
	payload := b[mysqlHeader:]
	is := func(prefix string) bool { return payload[0] == mysqlQuery && hasPrefixFold(payload[1:], prefix) }
	// A variable's name may begin with those words, as transaction_isolation and password_history do.
	isWords := func(words string) bool {
		return is(words) && (len(payload) == 1+len(words) || payload[1+len(words)] != '_')
	}
	switch {
	case payload[0] == mysqlPrepare && mysqlSize(b) == len(b):
		n.preparedAt = len(n.kept)
		n.keepPacket(MySQLStatement, make([]byte, 4), payload[1:])
		n.loggingIn.Store(true)
	case payload[0] == mysqlClose:
		n.dropPacket(MySQLStatement, payload[1:])
	case is("start transaction"), is("begin"):
		n.dropPacket(MySQLTransaction, nil)
		n.keepPacket(MySQLTransaction, nil, nil)
	case is("commit"), is("rollback") && !is("rollback to"):
		n.dropPacket(MySQLTransaction, nil)
	case isWords("set password"), isWords("set transaction"): // the latter is only for the next one
	case payload[0] == mysqlUse, is("set "), is("use "):
		if len(n.kept) > mostSettings {
			n.Abandon()
		}
		n.dropPacket(MySQLSetting, payload)
		n.keepPacket(MySQLSetting, nil, payload)
	}
}

// hearMySQL takes the beginning of the answer to a statement that is being prepared. That is the last packet kept.
func (n *Note) hearMySQL(b []byte) {
	switch n.loggingIn.Store(false); {
	case len(b) < mysqlHeader+5 || n.preparedAt+mysqlHeader+4 > len(n.kept):
		n.Abandon()
	case b[mysqlHeader] != 0:
		n.kept = n.kept[:n.preparedAt]
	default:
		copy(n.kept[n.preparedAt+mysqlHeader:][:4], b[mysqlHeader+1:])
	}
}

func (n *Note) keepPacket(kind byte, head, rest []byte) {
	if n.loggingIn.Load() { // the next answer heard might be this command's
		n.Abandon()
	}
	size := len(head) + len(rest)
	n.kept = append(append(append(n.kept, byte(size), byte(size>>8), byte(size>>16), kind), head...), rest...)
}

// dropPacket removes the one of a kind that has a payload, or for a statement, begins with it.
func (n *Note) dropPacket(kind byte, payload []byte) {
	for at := 0; at < len(n.kept); at += mysqlSize(n.kept[at:]) {
		end := at + mysqlSize(n.kept[at:])
		kept := n.kept[at+mysqlHeader : end]
		if kind == MySQLStatement {
			kept = kept[:min(4, len(kept))]
		}
		if n.kept[at+3] == kind && string(kept) == string(payload) {
			n.kept = append(n.kept[:at], n.kept[end:]...)
			if at < n.preparedAt {
				n.preparedAt -= end - at
			}
			return
		}
	}
}
