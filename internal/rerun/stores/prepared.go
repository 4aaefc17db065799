package stores

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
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

// Statements returns the SQL of the prepared statements that package pgx holds in a process, by name. It keeps each name
// just before its SQL, as two Go strings. A name ends in the hash of its SQL, which proves the match.
func (m Memory) Statements() map[string]string {
	const hashed, longestName, longestSQL = 48, 64, 1 << 16
	found := map[string]string{}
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
			sum := sha256.Sum256(sql)
			if strings.HasSuffix(name, hex.EncodeToString(sum[:])[:hashed]) {
				found[name] = string(sql)
			}
		}
	}
	return found
}
