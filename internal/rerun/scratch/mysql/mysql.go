// Package mysql is the engine for scratch copies of MySQL and MariaDB.
//
// Each session's clock is set before each statement. A wait for a row's lock is seen in InnoDB's status. A prepared statement is
// known by its text, and gets an id that comes of that; see stores.MySQLStatementID.
package mysql

import (
	"encoding/binary"
	"slices"

	"reprise.dev/reprise/internal/query/protocols"
	"reprise.dev/reprise/internal/rerun/stores"
)

// An Engine restores a copy of a server's data folder, or else the output of mysqldump. It is an engine.Engine.
type Engine struct {
	Snapshot, Dump string
	Bindir         string // may be ""
	// Settings are those of the server's variables that are not as by default. If it is nil, they are not known.
	Settings map[string]string
}

// Protocol is for engine.Engine.
func (*Engine) Protocol() stores.Protocol { return stores.MySQL }

// NeedsWholeWindow is for engine.Engine.
func (*Engine) NeedsWholeWindow() bool { return true }

// The commands.
const (
	quit, use, query, ping                          = 0x01, 0x02, 0x03, 0x0e
	prepare, execute, longData, deallocate, restart = 0x16, 0x17, 0x18, 0x19, 0x1a
)

// The first bytes of a server's packets.
const okay, moreLogin, eof, refusal = 0x00, 0x01, 0xfe, 0xff

// The bits of a server's status.
const inTransaction, moreResults = 0x01, 0x08

const headerSize, eofSize = 4, 5

// packet returns one with a payload of less than 16 MB.
func packet(number byte, payload ...[]byte) []byte {
	b := slices.Concat(append([][]byte{make([]byte, headerSize)}, payload...)...)
	binary.LittleEndian.PutUint32(b, uint32(len(b)-headerSize)|uint32(number)<<24)
	return b
}

func queryOf(sql string) []byte { return packet(0, []byte{query}, []byte(sql)) }

// A reader takes whole packets in turn.
type reader struct {
	b     []byte
	size  int  // of those that it has taken
	short bool // it was asked for one that b lacks
}

// next returns a payload, which has at least one byte.
func (r *reader) next() []byte {
	_, payload, size := protocols.NextMySQL(r.b[r.size:])
	if r.size += size; size == 0 || len(payload) == 0 {
		r.short = true
		return []byte{refusal}
	}
	return payload
}

// skipEOF takes the packet that follows some descriptions in the older protocol, if that is next. The OK that may take its place is longer.
func (r *reader) skipEOF() {
	if _, payload, size := protocols.NextMySQL(r.b[r.size:]); len(payload) == eofSize && payload[0] == eof {
		r.size += size
	}
}

// number splits off one whose first byte may give its size.
func number(b []byte) (n uint64, rest []byte) {
	if len(b) == 0 {
		return 0, nil
	}
	size := map[byte]int{0xfc: 2, 0xfd: 3, 0xfe: 8}[b[0]]
	if size == 0 || len(b) <= size {
		return uint64(b[0]), b[1:]
	}
	return binary.LittleEndian.Uint64(append(slices.Clone(b[1:1+size]), make([]byte, 8)...)), b[1+size:]
}

// A result is one of those that answer a statement.
type result struct {
	columns     uint64
	rows        [][]byte
	changed, id uint64
	status      uint16
	refusal     string // its code, state and words
}

func (r *reader) result() (x result) {
	end := r.next()
	if end[0] != okay && end[0] != refusal {
		var rest []byte
		x.columns, rest = number(end)
		for i := uint64(0); i < x.columns && !r.short && string(rest) != "\x00"; i++ { // with that, MariaDB does not describe them again
			r.next()
		}
		r.skipEOF()
		for end = r.next(); end[0] != refusal && (end[0] != eof || len(end) >= 1<<24-1); end = r.next() {
			x.rows = append(x.rows, end)
		}
	}
	rest := end[1:]
	switch {
	case end[0] == refusal:
		x.refusal = string(end)
		return x
	case len(end) == eofSize:
		rest = rest[2:]
	default:
		x.changed, rest = number(rest)
		x.id, rest = number(rest)
	}
	if len(rest) >= 2 {
		x.status = binary.LittleEndian.Uint16(rest)
	}
	return x
}

func (r *reader) results() (all []result) {
	for len(all) == 0 || all[len(all)-1].status&moreResults != 0 {
		all = append(all, r.result())
	}
	return all
}

func resultsIn(answer []byte) []result { return (&reader{b: answer}).results() }

// description takes the answer to a statement that is prepared.
func (r *reader) description() {
	head := r.next()
	if head[0] != okay || len(head) < 9 {
		return
	}
	for _, count := range []uint16{binary.LittleEndian.Uint16(head[7:]), binary.LittleEndian.Uint16(head[5:])} {
		for range count {
			r.next()
		}
		r.skipEOF()
	}
}

// CutRequest is for engine.Engine.
func (*Engine) CutRequest(b []byte) int {
	_, _, size := protocols.NextMySQL(b)
	return size
}

// CutAnswer is for engine.Engine.
func (*Engine) CutAnswer(request, b []byte) (size int, whole bool) {
	const knownPassword = "\x01\x03" // an OK follows at once
	r := &reader{b: b}
	switch {
	case request[3] != 0 || len(request) == headerSize:
		if string(r.next()) == knownPassword {
			r.next()
		}
	case slices.Contains([]byte{quit, longData, deallocate}, request[headerSize]):
	case request[headerSize] == prepare:
		r.description()
	default:
		r.results()
	}
	return r.size, !r.short
}
