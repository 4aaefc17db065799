package postgres

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// A busy store's WAL has millions of records between its backup and a story, and only those of a few seconds matter. So they are
// found by bisection, which needs a reader that can begin at any file. This is one, for releases 13 to 18 on a little-endian machine.
//
//	a page     | magic:16 | flags:16 | timeline:32 | its LSN:64 | bytes left of the last record:32 | 4 bytes, or 20 in a file's first | records |
//	a record   | size:32 | transaction:32 | previous LSN:64 | kind:8 | manager:8 | 2 bytes | CRC:32 | headers of blocks | their data | main data |

const (
	walPage, pageHeader, longPageHeader, recordHeader = 8192, 24, 40, 24

	continuesRecord, hasLongHeader = 1, 2 // flags of a page
	magicOf15, magicOf18           = 0xD110, 0xD118

	logManager, transactionManager, heap2Manager, heapManager = 0, 1, 9, 10
)

var (
	littleEndian = binary.LittleEndian
	castagnoli   = crc32.MakeTable(crc32.Castagnoli)
)

// A record is a whole one, whose checksum is right.
type record struct {
	lsn   uint64
	magic uint16
	bytes []byte
}

func (r record) xid() uint32   { return littleEndian.Uint32(r.bytes[4:]) }
func (r record) kind() byte    { return r.bytes[16] & 0x70 }
func (r record) manager() byte { return r.bytes[17] }

// A recordReader takes the files of a log in order, from any one on.
type recordReader struct {
	begun record // goes on in the next page, unless its bytes are nil
	ended bool   // the log has, at bytes that are no record
}

// read visits the records that end in the file at an LSN, until visit reports false. Their bytes last only until it returns.
func (d *recordReader) read(file []byte, lsn uint64, visit func(record) bool) {
	emit := func(r record) (more bool) {
		const switchFiles = 0x40
		d.ended = len(r.bytes) < recordHeader || int(littleEndian.Uint32(r.bytes)) != len(r.bytes) ||
			crc32.Update(crc32.Checksum(r.bytes[recordHeader:], castagnoli), castagnoli, r.bytes[:20]) != littleEndian.Uint32(r.bytes[20:])
		return !d.ended && visit(r) && (r.manager() != logManager || r.bytes[16]&0xF0 != switchFiles)
	}
	aligned := func(n int) int { return (n + 7) &^ 7 }
	for ; len(file) > 0 && !d.ended; file, lsn = file[walPage:], lsn+walPage {
		if d.ended = len(file) < walPage || littleEndian.Uint64(file[8:]) != lsn; d.ended {
			return
		}
		page, flags, at := file[:walPage], littleEndian.Uint16(file[2:]), pageHeader
		if flags&hasLongHeader != 0 {
			at = longPageHeader
		}
		begun := d.begun // if the page does not continue it, the server crashed as it wrote it
		if d.begun.bytes = nil; flags&continuesRecord != 0 {
			left := int(littleEndian.Uint32(page[16:]))
			rest := page[at:min(at+left, walPage)]
			if at = aligned(at + len(rest)); begun.bytes != nil {
				if begun.bytes = append(begun.bytes, rest...); len(rest) < left {
					d.begun = begun
				} else if !emit(begun) {
					return
				}
			}
		}
		for at < walPage {
			size := int(littleEndian.Uint32(page[at:]))
			r := record{lsn + uint64(at), littleEndian.Uint16(page), page[at:min(at+size, walPage)]}
			if len(r.bytes) < size {
				d.begun, d.begun.bytes = r, slices.Clone(r.bytes)
			} else if !emit(r) {
				return
			}
			at += aligned(size)
		}
	}
}

// A fields reads numbers off some bytes. Past their end it gives zeros.
type fields []byte

func (f *fields) skip(n int) { *f = (*f)[min(n, len(*f)):] }

func (f *fields) take(size int) uint64 {
	var b [8]byte
	copy(b[:size], *f)
	f.skip(size)
	return littleEndian.Uint64(b[:])
}

// A tableFile is a database, and the file of a table in it.
type tableFile struct{ database, node uint32 }

// changedRows returns the table whose rows a record changes or locks, if it does, and whether it holds a whole page.
func (r record) changedRows() (table tableFile, hasPage, ok bool) {
	const insert, remove, update, hotUpdate, lock, multiInsert = 0x00, 0x10, 0x20, 0x40, 0x60, 0x50
	switch kind := r.kind(); {
	case r.manager() == heapManager && (kind == insert || kind == remove || kind == update || kind == hotUpdate || kind == lock):
	case r.manager() == heap2Manager && (kind == multiInsert || kind == lock):
	default:
		return table, false, false
	}
	const lastBlock, hasImage, sameTable, hasHole = 32, 0x10, 0x80, 0x01
	compressed := uint64(0x1C)
	if r.magic < magicOf15 {
		compressed = 0x02
	}
	for f := fields(r.bytes[recordHeader:]); len(f) > 0 && f.take(1) <= lastBlock; { // main data follows the blocks
		flags := f.take(1)
		if f.skip(2); flags&hasImage != 0 {
			f.skip(4)
			if image := f.take(1); image&hasHole != 0 && image&compressed != 0 {
				f.skip(2)
			}
			hasPage = true
		}
		if flags&sameTable == 0 {
			f.skip(4)
			table, ok = tableFile{uint32(f.take(4)), uint32(f.take(4))}, true
		}
		f.skip(4)
	}
	return table, hasPage, ok
}

// commit returns the one that a record is, with no rows yet, and the transactions that it ends. It returns nil for another record.
func (r record) commit() (c *commit, xids []uint32) {
	const plain, prepared, hasDetails = 0x00, 0x30, 0x80
	if r.manager() != transactionManager || r.kind() != plain && r.kind() != prepared {
		return nil, nil
	}
	const shortData, longData, origin, topTransaction = 255, 254, 253, 252
	f := fields(r.bytes[recordHeader:])
	for id := uint64(0); id != shortData && id != longData && len(f) > 0; {
		id = f.take(1)
		f.skip(map[uint64]int{shortData: 1, longData: 4, origin: 2, topTransaction: 4}[id])
	}
	const year2000 = 946_684_800_000_000 // µs
	c = &commit{lsn: r.lsn, clock: int64(f.take(8)) + year2000}
	if r.bytes[16]&hasDetails == 0 {
		return c, []uint32{r.xid()}
	}
	const database, subtransactions, files, invalidations, twoPhase, statistics = 1, 2, 4, 8, 0x10, 0x100
	has := f.take(4)
	count := func(what uint64) int {
		if has&what == 0 {
			return 0
		}
		return min(int(f.take(4)), len(f))
	}
	if has&database != 0 {
		f.skip(8)
	}
	for range count(subtransactions) {
		xids = append(xids, uint32(f.take(4)))
	}
	dropped, statistic := count(files), 12
	if r.magic >= magicOf18 {
		statistic = 16
	}
	c.drops = dropped > 0
	f.skip(12 * dropped)
	f.skip(statistic * count(statistics))
	if f.skip(16 * count(invalidations)); has&twoPhase != 0 {
		return c, append(xids, uint32(f.take(4)))
	}
	return c, append(xids, r.xid())
}
