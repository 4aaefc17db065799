package stores

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strings"
)

// Memory is a process's pages, by address.
type Memory map[uint64][]byte

const pageSize = 4096

func (m Memory) read(address, size uint64) (b []byte) {
	for uint64(len(b)) < size {
		at := address + uint64(len(b))
		page := m[at&^(pageSize-1)]
		if page == nil {
			return nil
		}
		rest := page[at%pageSize:]
		b = append(b, rest[:min(uint64(len(rest)), size-uint64(len(b)))]...)
	}
	return b
}

// A Statement is a prepared statement.
type Statement struct {
	SQL         string
	Description []byte // the messages in which the server described its parameters and its rows
}

// hashed is how many digits of its SQL's hash package pgx puts in a statement's name.
const hashed = 48

func endsInHash(name string, sql []byte) bool {
	sum := sha256.Sum256(sql)
	return strings.HasSuffix(name, hex.EncodeToString(sum[:])[:hashed])
}

// notePrepared keeps a statement whose name proves its SQL. Calls that lack the start of their connection may use it.
func (s *Server) notePrepared(name string, sql []byte) {
	if !endsInHash(name, sql) {
		return
	}
	if s.byHashedName == nil {
		s.byHashedName = map[string]string{}
	}
	s.byHashedName[name] = string(sql)
}

// Statements returns the prepared statements that package pgx holds in a process, by name. It keeps each name
// just before its SQL, as two Go strings. A name ends in the hash of its SQL, which proves the match.
func (m Memory) Statements() map[string]Statement {
	const longestName, longestSQL = 64, 1 << 16
	found := map[string]Statement{}
	for base, page := range m {
		for at := 0; at < len(page); at += 8 {
			size := binary.LittleEndian.Uint64(page[at:])
			if size <= hashed || size > longestName {
				continue
			}
			headers := m.read(base+uint64(at)-8, 32)
			if headers == nil {
				continue
			}
			name := string(m.read(binary.LittleEndian.Uint64(headers), size))
			if !strings.HasPrefix(name, "stmt") {
				continue
			}
			sql := m.read(binary.LittleEndian.Uint64(headers[16:]), min(binary.LittleEndian.Uint64(headers[24:]), longestSQL))
			if endsInHash(name, sql) {
				found[name] = Statement{string(sql), m.description(base + uint64(at) + 24)}
			}
		}
	}
	return found
}

// description rebuilds what the server said of a statement, from the two slices that follow its SQL: see pgconn.StatementDescription.
func (m Memory) description(address uint64) []byte {
	const most, fieldSize = 1 << 12, 40
	slice := func(address, size uint64) (elements [][]byte) {
		header := append(m.read(address, 16), make([]byte, 16)...)
		start, length := binary.LittleEndian.Uint64(header), min(binary.LittleEndian.Uint64(header[8:]), most)
		return slices.Collect(slices.Chunk(m.read(start, length*size), int(size)))
	}
	bigEndian := func(b []byte) []byte {
		b = slices.Clone(b)
		slices.Reverse(b)
		return b
	}
	types, fields := slice(address, 4), slice(address+24, fieldSize)
	parameters, rows := binary.BigEndian.AppendUint16(nil, uint16(len(types))), binary.BigEndian.AppendUint16(nil, uint16(len(fields)))
	for _, oid := range types {
		parameters = append(parameters, bigEndian(oid)...)
	}
	if len(fields) == 0 {
		return append(postgresBytes('t', string(parameters)), postgresBytes('n', "")...)
	}
	for _, f := range fields {
		name := m.read(binary.LittleEndian.Uint64(f), min(binary.LittleEndian.Uint64(f[8:]), most))
		rows = slices.Concat(rows, name, []byte{0},
			bigEndian(f[16:20]), bigEndian(f[20:22]), bigEndian(f[24:28]), bigEndian(f[28:30]), bigEndian(f[32:36]), bigEndian(f[36:38]))
	}
	return append(postgresBytes('t', string(parameters)), postgresBytes('T', string(rows))...)
}
