package simkernel

import (
	"encoding/binary"
	"io"
	"slices"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// This file answers the calls on an open file of the scratch layer.

// A handle is an open file.
type handle struct {
	*file
	owner     *process
	recorded  *baseline.Opening // what was read through the same opening live; may be nil
	statted   []byte            // what fstat last said in the recording, if the process followed that
	offset    int64
	appending bool
	readOnly  bool
	wrote     bool     // the model has answered a write
	listed    int      // how many times getdents has been answered
	rebuilt   bool     // the listing is the model's
	unlisted  [][]byte // and these are its entries that are yet to be read
}

func inheritFile(p *process, o *baseline.Opening) *handle {
	f := &file{name: unnamed, size: o.Size, under: o.Size, id: o.File}
	if o.Size < 0 { // as it may be at a rerun's checkpoint
		f.under = never
	}
	if other := p.disk.held[f.id]; other != nil {
		f = other
	} else if f.id != 0 {
		p.disk.held[f.id] = f
		f.number = words(int64(o.Conn), int64(o.Descriptor.Peer))
	}
	return &handle{file: f, owner: p, recorded: o, offset: o.Offset, appending: o.Traits&abi.IsAppending != 0}
}

func positioned(op abi.Op) bool {
	return op == kernel.SysPread || op == kernel.SysPreadv || op == kernel.SysPwrite || op == kernel.SysPwritev
}

// follow applies a call that has succeeded, whoever answered it.
func (h *handle) follow(r *abi.Record, q *Question) {
	switch {
	case q != nil && isLock(q):
		h.use(h.owner, true)
	case r.Result < 0:
	case baseline.IsRead(r.Op):
		if h.use(h.owner, false); positioned(r.Op) {
			break
		}
		if h.offset += r.Result; r.Result == 0 && !h.touched && !ofTheKernel(h.name) {
			h.seen = new(h.offset)
		}
	case baseline.IsWrite(r.Op):
		if h.size < 0 && h.seen != nil {
			h.size, h.under = *h.seen, min(h.under, *h.seen)
		}
		if h.owner.modify(h.file); h.appending && h.end() < 0 {
			h.overwritten = true // where these bytes go is not known, so the recording's are read in their place
			break
		}
		at := int64(q.Args[3])
		if !positioned(r.Op) {
			if h.appending {
				h.offset = max(h.offset, h.end())
			}
			at, h.offset = h.offset, h.offset+r.Result
		}
		h.overwritten = h.overwritten || at < h.under
		h.written.Write(at, q.Input(0)[:min(r.Result, int64(len(q.Input(0))))])
		if h.least = max(h.least, at+r.Result); h.size >= 0 {
			h.size = max(h.size, at+r.Result)
		}
	case r.Op == kernel.SysLseek:
		if h.offset = r.Result; q.Args[2] == io.SeekEnd && !h.owner.leftLog {
			h.observeSize(r.Result - int64(q.Args[1]))
		}
	case r.Op == kernel.SysFtruncate:
		h.truncate(int64(q.Args[1]))
		h.owner.modify(h.file)
	case r.Op == kernel.SysFchmod:
		h.permitted = new(uint32(q.Args[1]))
	case r.Op == kernel.SysFallocate && q.Args[1] == 0 && h.size >= 0:
		h.size = max(h.size, int64(q.Args[2]+q.Args[3]))
	case r.Op == kernel.SysFstat && !h.owner.leftLog:
		stat, _, _ := abi.NextPiece(r.Data)
		h.statted = slices.Clone(stat)
		h.observe(stat)
	case r.Op == kernel.SysGetdents64:
		if p := h.owner; h.listed == 0 && p.world.changed && !ofTheKernel(h.name) {
			p.disk.listings[h.name] = append(p.disk.listings[h.name], lookup{seq: p.seq, time: p.last.Time, listing: h.recorded})
		}
		if h.listed++; !h.owner.leftLog && h.owner.disk.stale && !h.owner.PathsKnown {
			h.owner.assume(h.name, "it was listed as in the recording, though the process had made other files")
		}
	}
}

// end is the file's size, or -1.
func (h *handle) end() int64 {
	if h.size < 0 && h.recorded != nil {
		return h.recorded.KnownSize
	}
	return h.size
}

// answer fills in r if q is a question that a file knows.
func (h *handle) answer(q *Question, r *abi.Record) bool {
	p := h.owner
	switch q.Op {
	case kernel.SysRead, kernel.SysReadv, kernel.SysPread, kernel.SysPreadv:
		if !h.readsAtRandom(q, r) {
			h.read(q, r)
		}
	case kernel.SysWrite, kernel.SysWritev, kernel.SysPwrite, kernel.SysPwritev:
		if h.readOnly {
			r.Result = failure(unix.EBADF)
			break
		}
		r.Result = q.Result
		if !h.wrote && !h.known() { // it may have been mapped since the process left its log
			p.disk.mapped = false
		}
		h.wrote = true
	case kernel.SysLseek:
		base := [...]int64{0, h.offset, h.end()}[min(q.Args[2], 2)]
		if r.Result = base + int64(q.Args[1]); base < 0 {
			p.cannotAnswer(h.name, "a seek to its end failed, since the recording never found that")
			r.Result = failure(unix.EIO)
		}
	case kernel.SysFstat:
		recorded := h.statted
		if recorded == nil && h.recorded != nil {
			recorded = h.recorded.Stat
		}
		r.Data = pieces(h.stat(recorded, p))
	case kernel.SysGetdents64:
		h.list(q, r)
	case kernel.SysFcntl, kernel.SysFlock:
		if isLock(q) {
			h.lock(q, r)
		} else if q.Args[1] == unix.F_GETFL {
			r.Result = unix.O_RDWR
		}
	case kernel.SysFsync, kernel.SysFdatasync, kernel.SysSyncFileRange, kernel.SysFtruncate, kernel.SysFallocate,
		kernel.SysFadvise64, kernel.SysReadahead, kernel.SysFchmod:
	case kernel.SysFchown:
		p.assume(h.name, mayChangeAttribute)
	default:
		return false
	}
	h.follow(r, q)
	return true
}

// position is where in the file a read begins.
func (h *handle) position(q *Question) int64 {
	if positioned(q.Op) {
		return int64(q.Args[3])
	}
	return h.offset
}

func (h *handle) read(q *Question, r *abi.Record) {
	at, room := h.position(q), q.Result
	h.borrowBytes(at)
	b, gap := h.written.Read(at, room)
	if size := h.readable(at, room); h.viewed && size > 0 && (h.size >= 0 || h.seen != nil) {
		if paged := h.owner.readMapped(h.file, at, size); paged != nil {
			b = paged
		}
	}
	if end := h.end(); b == nil && (room == 0 || end >= 0 && at >= end) {
		if room > 0 {
			h.doubtEnd(at)
		}
		return
	} else if b == nil && at >= h.under {
		b = make([]byte, min(gap, end-at))
	}
	if b == nil && h.recorded != nil {
		if end := h.end(); end >= 0 && !h.touched { // what lies beyond was added later
			gap = min(gap, end-at)
		}
		if b, _ = h.recorded.Known.Read(at, min(gap, h.under-at)); b != nil && (h.recorded.Written || h.overwritten) {
			h.owner.assume(h.name, "the file was read as in the recording, where other things had been written to it")
		} else if b != nil {
			h.doubtRecordedBytes()
		}
	}
	if b == nil {
		h.owner.cannotAnswer(h.name, "a read failed, since the recording never read those bytes")
		r.Result = failure(unix.EIO)
		return
	}
	r.Result, r.Data = int64(len(b)), pieces(b)
}

func (h *handle) describe(fd int32) *abi.Descriptor {
	d := &abi.Descriptor{FD: fd, Type: abi.File, Offset: h.offset, Size: h.end(), Peer: uint64(h.id)}
	// The runtime knows a mapped file by the device and inode that it was told.
	told := h.number
	if told == nil {
		told = h.statted
	}
	if len(told) >= inodeAt+8 {
		device, inode := binary.LittleEndian.Uint64(told), binary.LittleEndian.Uint64(told[inodeAt:])
		if h.id == 0 || h.id == abi.FileIDOf(device, inode) {
			d.Conn, d.Peer = device, inode
		}
	}
	if h.appending {
		d.Traits = abi.IsAppending
	}
	return d
}
