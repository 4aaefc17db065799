// Package packs keeps a window's chunks, which may be a million, in a few hundred files:
//
//	packs/NNNNNN   chunks end to end, and nothing else
//	index          | version | 'I' | entries, by hash | BLAKE3 of origins | BLAKE3 of all before |
//	origins        what a store called each chunk that was fetched: | name | entry | CRC-32C |
//
// An entry is | hash:256 | pack:32 | offset:32 | size:32 |, little-endian.
//
// The index is written last. Origins grows as chunks arrive, so whatever a crash leaves is some
// packs, each sound up to some chunk, and a list that says what to look for in them.
package packs

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sort"

	"reprise.dev/reprise/internal/format"
)

const (
	indexFile   = "index"
	originsFile = "origins"

	hashSize   = len(format.Hash{})
	entrySize  = hashSize + 12
	originSize = hashSize + entrySize + 4

	// maxChunk is far more than any chunk, and bounds what a false entry can make a reader allocate.
	maxChunk = 256 << 20
)

// Folder holds the packs. It is the first thing that is made.
const Folder = "packs"

// Names lists what this package may put in a folder.
var Names = []string{Folder, indexFile, originsFile}

// Damaged is the error for a window that is not as it was written, or whose logs contradict
// themselves.
type Damaged struct {
	What string `json:"damaged"` // a file or a chunk of the window, or an event's id
	Why  string `json:"why"`
}

func (d *Damaged) Error() string {
	return fmt.Sprintf("the window is damaged: %s: %s; pull it again", d.What, d.Why)
}

// ReadFile reads one of a window's files. One that is gone is damage, and so is a pipe or a device
// in its place, which would never end.
func ReadFile(dir, file string) ([]byte, error) {
	path := filepath.Join(dir, file)
	switch info, err := os.Stat(path); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, &Damaged{file, "it is missing"}
	case err == nil && !info.Mode().IsRegular():
		return nil, &Damaged{file, "it is not an ordinary file"}
	}
	return os.ReadFile(path)
}

// An entry says where a chunk is.
type entry struct {
	hash               format.Hash
	pack, offset, size uint32
}

func (e entry) end() int64 { return int64(e.offset) + int64(e.size) }

func packFile(n uint32) string { return filepath.Join(Folder, fmt.Sprintf("%06d", n)) }

func (e entry) append(b []byte) []byte {
	b = append(b, e.hash[:]...)
	for _, n := range [...]uint32{e.pack, e.offset, e.size} {
		b = binary.LittleEndian.AppendUint32(b, n)
	}
	return b
}

func parseEntry(b []byte) entry {
	at := func(i int) uint32 { return binary.LittleEndian.Uint32(b[hashSize+4*i:]) }
	return entry{hash: format.Hash(b), pack: at(0), offset: at(1), size: min(at(2), maxChunk)}
}

// byPack groups entries by their pack, each group in the order that it lies there.
func byPack(entries []entry) (packs [][]entry) {
	groups := map[uint32][]entry{}
	for _, e := range entries {
		groups[e.pack] = append(groups[e.pack], e)
	}
	for _, group := range groups {
		slices.SortFunc(group, func(a, b entry) int { return cmp.Or(cmp.Compare(a.offset, b.offset), cmp.Compare(a.size, b.size)) })
		packs = append(packs, slices.Compact(group))
	}
	slices.SortFunc(packs, func(a, b []entry) int { return cmp.Compare(a[0].pack, b[0].pack) })
	return packs
}

// An index is searched as it is stored, so that opening it costs only its hash.
type index struct {
	entries []byte
	origins format.Hash
}

func encodeIndex(entries []entry, origins format.Hash) []byte {
	slices.SortFunc(entries, func(a, b entry) int { return bytes.Compare(a.hash[:], b.hash[:]) })
	b := append(make([]byte, 0, 2+len(entries)*entrySize+2*hashSize), format.Version1, 'I')
	for _, e := range entries {
		b = e.append(b)
	}
	b = append(b, origins[:]...)
	sum := format.Sum(b)
	return append(b, sum[:]...)
}

func readIndex(dir string) (index, error) {
	b, err := ReadFile(dir, indexFile)
	if err != nil {
		return index{}, err
	}
	end := len(b) - 2*hashSize
	if end < 2 || (end-2)%entrySize != 0 || format.Sum(b[:end+hashSize]) != format.Hash(b[end+hashSize:]) {
		return index{}, &Damaged{indexFile, "it does not have the hash that it ends with"}
	}
	return index{entries: b[2:end], origins: format.Hash(b[end:])}, nil
}

func (x index) len() int       { return len(x.entries) / entrySize }
func (x index) at(i int) entry { return parseEntry(x.entries[i*entrySize:]) }

func (x index) find(h format.Hash) (int, bool) {
	return sort.Find(x.len(), func(i int) int { return bytes.Compare(h[:], x.entries[i*entrySize:][:hashSize]) })
}

func (x index) all() []entry {
	entries := make([]entry, x.len())
	for i := range entries {
		entries[i] = x.at(i)
	}
	return entries
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func appendOrigin(b []byte, name format.Hash, e entry) []byte {
	start := len(b)
	b = e.append(append(b, name[:]...))
	return binary.LittleEndian.AppendUint32(b, crc32.Checksum(b[start:], castagnoli))
}

// eachOrigin calls f for the origins that are whole.
func eachOrigin(b []byte, f func(name format.Hash, e entry)) {
	for ; len(b) >= originSize; b = b[originSize:] {
		if crc32.Checksum(b[:originSize-4], castagnoli) == binary.LittleEndian.Uint32(b[originSize-4:]) {
			f(format.Hash(b), parseEntry(b[hashSize:]))
		}
	}
}
