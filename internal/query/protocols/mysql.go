package protocols

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
)

// MySQL's commands. The drivers' parsers are not exported.
const (
	mysqlQuit     = 0x01
	mysqlUse      = 0x02
	mysqlQuery    = 0x03
	mysqlPing     = 0x0e
	mysqlPrepare  = 0x16
	mysqlExecute  = 0x17
	mysqlLongData = 0x18
	mysqlClose    = 0x19
	mysqlReset    = 0x1a
	mysqlFetch    = 0x1c
	mysqlResetAll = 0x1f
)

// mysqlUnderstood has the commands whose binary values, and those of their answers, are all put in words.
var mysqlUnderstood = []byte{mysqlQuit, mysqlUse, mysqlQuery, mysqlPing, mysqlPrepare, mysqlExecute, mysqlLongData, mysqlClose, mysqlReset, mysqlFetch, mysqlResetAll}

// The first bytes of a server's packets.
const mysqlOK, mysqlSendFile, mysqlEOF, mysqlError = 0x00, 0xfb, 0xfe, 0xff

// mysqlContinued is the length of a packet whose payload goes on in the next.
const mysqlContinued = 1<<24 - 1

// NextMySQL returns the packet that b begins with, joined with those that continue it.
func NextMySQL(b []byte) (number byte, payload []byte, size int) {
	var pieces [][]byte
	for length := mysqlContinued; length == mysqlContinued; size += 4 + length {
		if len(b) < size+4 {
			return 0, nil, 0
		}
		length = int(binary.LittleEndian.Uint32(b[size:]) & mysqlContinued)
		if len(b) < size+4+length {
			return 0, nil, 0
		}
		pieces = append(pieces, b[size+4:][:length:length])
	}
	if len(pieces) == 1 {
		return b[3], pieces[0], size
	}
	return b[3], bytes.Join(pieces, nil), size
}

// beginsMySQL reports whether a write is one command with a statement.
func beginsMySQL(b []byte) bool {
	number, payload, size := NextMySQL(b)
	if size != len(b) || number != 0 || len(payload) < 2 {
		return false
	}
	if payload[0] == mysqlExecute {
		return len(payload) >= 10 && string(payload[6:10]) == "\x01\x00\x00\x00"
	}
	verb, _ := nameSQL(string(payload[1:]))
	return (payload[0] == mysqlQuery || payload[0] == mysqlPrepare) && sqlVerbs[verb]
}

// mysql follows a connection that has one command under way at a time. It begins after the handshake.
type mysql struct {
	statements map[uint32]*mysqlStatement
	current    *Operation // that awaits more of its answer, or nil
	command    byte
	statement  *mysqlStatement // that it prepares or executes
	sendsFile  bool            // the server has asked for the file of a LOAD DATA LOCAL
	file       textRows

	columnsLeft int // of a result, whose descriptions are yet to come
	columns     []mysqlColumn
	rows        int
	sawEOF      bool // the one that may follow the descriptions
}

type mysqlStatement struct {
	sql        string
	parameters int
	columns    []mysqlColumn
	types      []byte         // two for each parameter, as last sent
	long       map[int][]byte // the parameters that have been sent ahead of the next execution
	unknown    bool           // it was prepared before the session, and sql stands for it
}

func (c *mysql) request(b []byte, m *message) int {
	number, payload, size := NextMySQL(b)
	if size <= 0 {
		return size
	}
	if c.sendsFile {
		c.sendsFile = len(payload) > 0
		if c.sendsFile {
			m.asks(c.current, c.file.spell(payload, c.current, m.decoded))
		} else {
			m.asks(c.current, c.file.end(m.decoded))
		}
		return size
	}
	if number != 0 || len(payload) == 0 {
		return malformed
	}
	o, r := &Operation{Protocol: MySQL, Verb: otherVerb}, &mysqlReader{payload[1:]}
	var line []byte
	s := new(mysqlStatement)
	switch payload[0] {
	case mysqlQuery:
		o.Verb, o.Target = nameSQL(string(r.rest))
		line = withoutBinaryEscapes(r.rest)
	case mysqlPrepare:
		o.Verb, line = "PREPARE", r.rest
		s.sql = string(line)
	case mysqlExecute:
		s = c.prepared(r)
		o.Verb, o.Target = nameSQL(s.sql)
		line = s.spell(r, m.decoded)
		s.long = nil
	case mysqlClose:
		delete(c.statements, uint32(r.number(4)))
		o.Verb, o.Answered, line = "DEALLOCATE", true, []byte("deallocate")
	case mysqlLongData:
		s = c.prepared(r)
		if s.long == nil {
			s.long = map[int][]byte{}
		}
		i := int(r.number(2))
		s.long[i] = append(s.long[i], r.rest...)
		o.Answered, line = true, r.rest
	case mysqlReset:
		c.prepared(r).long = nil
	case mysqlQuit:
		o.Verb, o.Answered = "DISCONNECT", true
	case mysqlPing:
		o.Verb, line = "PING", []byte("ping")
	}
	m.decoded.Whole = m.decoded.Whole && slices.Contains(mysqlUnderstood, payload[0])
	m.asks(o, line)
	if !o.Answered {
		*c = mysql{statements: c.statements, current: o, command: payload[0], statement: s}
	}
	return size
}

// prepared takes the id of a statement, and returns that.
func (c *mysql) prepared(r *mysqlReader) *mysqlStatement {
	id := uint32(r.number(4))
	if c.statements[id] == nil {
		c.statements[id] = &mysqlStatement{sql: fmt.Sprint("execute ", id), unknown: true}
	}
	return c.statements[id]
}

func (c *mysql) answer(b []byte, m *message) int {
	_, payload, size := NextMySQL(b)
	if size <= 0 {
		return size
	}
	if c.current == nil || len(payload) == 0 {
		return malformed
	}
	m.decoded.Whole = m.decoded.Whole && slices.Contains(mysqlUnderstood, c.command)
	m.answers(c.current, c.follow(payload, m.decoded))
	return size
}

// follow takes a server's packet, and returns it in words.
func (c *mysql) follow(payload []byte, d *Decoded) []byte {
	const eofSize = 5 // an OK that takes its place is longer
	o, r := c.current, &mysqlReader{payload[1:]}
	switch {
	case payload[0] == mysqlError:
		code := r.number(2)
		o.Failed = true
		return c.end(fmt.Sprintf("ERROR %d %s: %s", code, r.take(6), r.rest))
	case c.command == mysqlPrepare && !o.Answered:
		id, _, parameters := r.number(4), r.number(2), r.number(2)
		c.statement.parameters = int(parameters)
		c.statements[uint32(id)], o.Answered = c.statement, true
	case c.command == mysqlPrepare && payload[0] == mysqlEOF:
	case c.command == mysqlPrepare: // its parameters are described, and then its columns
		c.columns = append(c.columns, readMySQLColumn(payload))
		c.statement.columns = c.columns[min(c.statement.parameters, len(c.columns)):]
	case c.columnsLeft > 0:
		c.columnsLeft--
		c.columns = append(c.columns, readMySQLColumn(payload))
		c.statement.columns = c.columns
	case c.command == mysqlFetch && payload[0] == mysqlEOF:
		return c.end("OK")
	case c.command == mysqlFetch, c.columns != nil && len(c.columns) == 0 && payload[0] == mysqlOK: // a row that nothing describes
		c.rows++
		d.addUntyped(r.rest)
		return fmt.Appendf(nil, `\x%x`, r.rest)
	case c.columns == nil && payload[0] == mysqlSendFile:
		c.sendsFile = true
	case c.columns == nil && payload[0] == mysqlOK:
		return c.endWithOK(r)
	case c.columns == nil:
		r.rest = payload
		c.columnsLeft = int(uint16(r.length()))
		if string(r.rest) == "\x00" { // MariaDB does not describe them again
			c.columns, c.columnsLeft = append([]mysqlColumn{}, c.statement.columns...), 0
		}
	case payload[0] == mysqlEOF && len(payload) == eofSize && !c.sawEOF:
		c.sawEOF = true
	case payload[0] == mysqlEOF && len(payload) < mysqlContinued: // so long a row can begin with the same byte
		return c.end(countRows(strconv.Itoa(c.rows)))
	default:
		c.rows++
		return bytes.TrimPrefix(spellMySQLRow(c.columns, payload, c.command == mysqlExecute), []byte(" "))
	}
	return nil
}

// endWithOK ends a result that has no rows, but a count of those that were changed, and any id that was generated.
func (c *mysql) endWithOK(r *mysqlReader) []byte {
	changed, id := r.length(), r.length()
	outcome := "OK"
	if changed > 0 || tableFollows[c.current.Verb] != "" {
		outcome = countRows(strconv.FormatUint(changed, 10))
	}
	line := c.end(outcome)
	if id != 0 {
		line = fmt.Appendf(line, " last_insert_id=%d", id)
	}
	return line
}

// end ends a result. Another may follow.
func (c *mysql) end(outcome string) []byte {
	c.current.Answered, c.current.Outcome = true, extend("", []byte(outcome))
	c.columns, c.rows, c.sawEOF = nil, 0, false
	return []byte(outcome)
}
