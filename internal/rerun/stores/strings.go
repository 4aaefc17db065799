package stores

import (
	"bytes"
	"encoding/binary"

	"reprise.dev/reprise/internal/shim/preamble"
)

// FindString returns a Go string in the memory that holds a word and passes a test, or nil.
func (m Memory) FindString(word string, passes func([]byte) bool) []byte {
	const longest = 1 << 16
	for base, page := range m {
		for at := 0; at < len(page); at += 8 {
			size := binary.LittleEndian.Uint64(page[at:])
			if size < uint64(len(word)) || size > longest {
				continue
			}
			if pointer := m.read(base+uint64(at)-8, 8); pointer != nil {
				if s := m.read(binary.LittleEndian.Uint64(pointer), size); bytes.Contains(s, []byte(word)) && passes(s) {
					return s
				}
			}
		}
	}
	return nil
}

// Preambles returns the messages that had set up each of a process's connections to a store, by descriptor; see package preamble.
func (m Memory) Preambles() map[int32][]byte {
	found := map[int32][]byte{}
	for base, page := range m {
		for at := 0; at < len(page); at += 8 {
			address := base + uint64(at)
			if binary.LittleEndian.Uint64(page[at:]) != preamble.Magic^address {
				continue
			}
			var note struct{ Magic, FD, Kept, Size uint64 }
			if _, err := binary.Decode(m.read(address, 32), binary.LittleEndian, &note); err == nil {
				found[int32(note.FD)] = append([]byte{}, m.read(note.Kept, min(note.Size, preamble.Most))...)
			}
		}
	}
	return found
}
