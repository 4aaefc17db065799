// Package hostdirtest plays a recorded process in a host folder, so that a test can stop it at any
// step of the protocols in package abi.
package hostdirtest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/fleettime"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

// A Process is the service's end of a ring. It is for one goroutine.
type Process struct {
	ID     format.ProcessID
	Header *abi.Ring    // shared with the agent; a test may damage it
	Logged []abi.Record // every record that it has committed
	Kernel uint64       // identifies its clock, in its checkpoints

	t    testing.TB
	dir  string
	host *abi.Host
	file *os.File
	head uint64
	next uint64
	time int64

	monotonic func() int64
	unclaim   func()
}

// Start makes a process in the host folder dir, and commits its Start. It lives until it is
// killed or the test ends. No agent need be running, but one must have made the folder.
func Start(t testing.TB, dir, name string) *Process {
	t.Helper()
	p := Born(t, dir, name)
	p.Add(abi.Record{Kind: abi.Start, Data: []byte(name)})
	return p
}

// Born is Start up to the point where the ring has its name, and no record.
func Born(t testing.TB, dir, name string) *Process {
	t.Helper()
	return BornAs(t, dir, name, format.ProcessID(rand.Uint64()|1), fleettime.Monotonic)
}

// BornAs is Born with nothing left to chance: the id is given, and so is the monotonic clock, in µs.
func BornAs(t testing.TB, dir, name string, id format.ProcessID, monotonic func() int64) *Process {
	t.Helper()
	p := &Process{ID: id, t: t, dir: dir, monotonic: monotonic}
	host, err := os.OpenFile(filepath.Join(dir, "host"), os.O_RDWR, 0)
	p.must(err)
	defer host.Close()
	p.host = (*abi.Host)(p.share(host, abi.HostSize))

	path := p.path("ring")
	p.file = p.createLocked(filepath.Join(filepath.Dir(path), "."+p.ID.String()))
	size := atomic.LoadUint64(&p.host.RingSize)
	p.must(p.file.Truncate(int64(abi.RingHeader + size)))
	p.Header = (*abi.Ring)(p.share(p.file, abi.RingHeader))
	*p.Header = abi.Ring{Magic: abi.RingMagic, Process: uint64(p.ID), Size: size, Pid: uint64(os.Getpid()), Features: abi.Baseline}
	p.Header.SetBack = atomic.LoadInt64(&p.host.SetBack)
	boot, err := hostdir.BootID()
	p.must(err)
	copy(p.Header.Boot[:], boot)
	copy(p.Header.Name[:], name)
	copy(p.Header.Service[:], name)
	copy(p.Header.Binary[:], binaryName)
	p.must(os.Rename(p.file.Name(), path))
	p.time = atomic.LoadInt64(&p.host.Floor) + 1
	return p
}

// Binary is the executable of every Process.
const Binary = "#!/bin/sh\n"

const binaryName = "played"

// A Stamped is an event that has its time, and is not yet committed.
type Stamped struct {
	abi.Record
	p      *Process
	commit uint64
}

// Stamp numbers r, and stamps it no earlier than its own Time. Until Commit, the process is as one
// that was paused at that point.
func (p *Process) Stamp(r abi.Record) *Stamped {
	s := &Stamped{Record: r, p: p}
	s.Seq = p.next
	s.stamp()
	return s
}

func (s *Stamped) stamp() {
	s.commit = atomic.LoadUint64(&s.p.Header.Commit)
	s.Mono = s.p.monotonic()
	s.Time = max(s.Time, s.p.time, s.Mono+atomic.LoadInt64(&s.p.host.ClockOffset), atomic.LoadInt64(&s.p.Header.Floor)+1)
}

// Commit adds the event to the ring, stamping it again if the agent has promised meanwhile, and
// returns it as committed. The test fails if the ring has no room.
func (s *Stamped) Commit() abi.Record {
	p := s.p
	p.t.Helper()
	if !p.HasRoom(len(s.Data)) {
		p.t.Fatalf("the ring of %v is full", p.ID)
	}
	b := make([]byte, abi.MaxOverhead+len(s.Data))
	for {
		size := uint64(s.Put(b))
		at := p.head % p.Header.Size
		first := min(size, p.Header.Size-at)
		p.write(b[:first], at)
		p.write(b[first:size], 0)
		if atomic.CompareAndSwapUint64(&p.Header.Commit, s.commit, (p.head+size)<<abi.TurnBits|s.commit&turns) {
			p.head, p.next, p.time, p.Logged = p.head+size, s.Seq+1, s.Time, append(p.Logged, s.Record)
			return s.Record
		}
		s.stamp()
	}
}

const turns = 1<<abi.TurnBits - 1

// HasRoom reports whether a record with this many bytes of Data would fit in the ring.
func (p *Process) HasRoom(data int) bool {
	free := atomic.LoadUint64(&p.Header.Tail)/abi.RingBlock*abi.RingBlock + p.Header.Size - p.head
	return uint64(abi.MaxOverhead+data) <= free
}

// Add stamps r and commits it.
func (p *Process) Add(r abi.Record) abi.Record {
	p.t.Helper()
	return p.Stamp(r).Commit()
}

// Lose loses some events, opening a gap if none is open.
func (p *Process) Lose(events uint64, cause string) {
	for done := atomic.LoadInt64(&p.Header.LostSince) != 0; !done; {
		s := p.Stamp(abi.Record{})
		p.Header.LostCause = [128]byte{}
		copy(p.Header.LostCause[:], cause)
		atomic.StoreUint64(&p.Header.LostFrom, p.next)
		atomic.StoreInt64(&p.Header.LostSince, s.Time)
		p.time = s.Time
		done = atomic.CompareAndSwapUint64(&p.Header.Commit, s.commit, s.commit&^turns|(s.commit+1)&turns)
	}
	if events > 0 { // as in the shim, a lost event moves the process's clock too
		p.time = p.Stamp(abi.Record{}).Time
	}
	atomic.StoreInt64(&p.Header.LostLatest, max(p.Header.LostLatest, p.time))
	p.next += events
}

// Now is the fleet's time, as the host has it.
func (p *Process) Now() int64 { return p.monotonic() + atomic.LoadInt64(&p.host.ClockOffset) }

// HearFar loses the read of a tag that is too far in the future, in a hole that is to last until a time.
func (p *Process) HearFar(until int64) {
	p.Lose(1, abi.FarTag)
	p.Header.LostCause = [128]byte{}
	copy(p.Header.LostCause[:], abi.FarTag)
	atomic.StoreInt64(&p.Header.Wary, until)
}

// Follow moves the process's clock past a tag's time, as a read does even when it is lost.
func (p *Process) Follow(tag int64) { p.time = max(p.time, tag+1) }

// AdvanceHost puts the host's clock ahead, until an agent next sets it.
func (p *Process) AdvanceHost(by int64) { atomic.AddInt64(&p.host.ClockOffset, by) }

// Rewinding reports whether Rewind has something to do.
func (p *Process) Rewinding() bool { return atomic.LoadInt64(&p.host.SetBack) != p.Header.SetBack }

// Rewind opens a gap and lets stamps fall, if the host's clock has been set back since it last did.
func (p *Process) Rewind() (did bool) {
	setBack := atomic.LoadInt64(&p.host.SetBack)
	if setBack == p.Header.SetBack {
		return false
	}
	p.Lose(0, "the host's clock was set back")
	p.time = 0
	atomic.StoreUint64(&p.Header.Rewound, p.next)
	atomic.StoreInt64(&p.Header.SetBack, setBack)
	return true
}

// Recover commits the Hole that ends a gap. A Checkpoint or an Exit should follow.
func (p *Process) Recover() abi.Record {
	p.t.Helper()
	cause := unix.ByteSliceToString(p.Header.LostCause[:])
	r := p.Add(abi.Record{Kind: abi.Hole, Sent: p.Header.LostFrom, Result: p.Header.LostSince, Data: []byte(cause)})
	atomic.StoreInt64(&p.Header.LostSince, 0)
	return r
}

// Checkpoint takes a whole checkpoint, numbered by the present epoch.
func (p *Process) Checkpoint() abi.Record {
	p.t.Helper()
	image := p.BeginCheckpoint()
	image.Finish()
	return image.Record
}

// An Image is a checkpoint whose image is being written.
type Image struct {
	abi.Record
	Stream []byte // what Finish will write
	p      *Process
	part   *os.File
}

// BeginCheckpoint commits a Checkpoint, and leaves its image unfinished.
func (p *Process) BeginCheckpoint() *Image {
	p.t.Helper()
	s := p.Stamp(abi.Record{Kind: abi.Checkpoint, Stream: p.Kernel})
	if p.Kernel != 0 {
		s.Offset = abi.StampsFollowReadings
	}
	s.Result = s.Time / atomic.LoadInt64(&p.host.Epoch)
	pages := map[uint64][]byte{abi.HeapBase: fmt.Append(nil, p.ID, s.Seq), abi.OffHeapBase: []byte("never changes")}
	image := &Image{p: p, Stream: windowtest.Image(abi.Image{Process: uint64(p.ID), Seq: s.Seq}, pages)}
	image.part = p.createLocked(p.path(fmt.Sprint(s.Seq, ".part")))
	image.Record = s.Commit()
	return image
}

// Finish writes the image and the binary, and names them.
func (i *Image) Finish() {
	p := i.p
	p.t.Helper()
	binary := filepath.Join(p.dir, "binaries", "."+p.ID.String())
	p.must(os.WriteFile(binary, []byte(Binary), 0o600))
	p.must(os.Rename(binary, filepath.Join(p.dir, "binaries", binaryName)))
	_, err := i.part.Write(i.Stream)
	p.must(err)
	p.must(os.Rename(i.part.Name(), p.path(fmt.Sprint(i.Seq, ".image"))))
	p.unlock(i.part)
}

// Abandon is the death of the image's writer.
func (i *Image) Abandon() { i.p.unlock(i.part) }

// Exit commits an Exit, and dies.
func (p *Process) Exit(code int) abi.Record {
	p.t.Helper()
	defer p.Kill()
	return p.Add(abi.Record{Kind: abi.Exit, Op: abi.OpExit, Result: int64(code)})
}

// Claim takes the locks that show the process to be alive even if its ring is deleted. The whole
// machine sees them, so no other test's host may have the same name and secret.
func (p *Process) Claim() { p.unclaim = Claim(p.t, p.ID, p.host.Claims[:]...) }

// Claim takes a process's claim on some keys, until release is called or the test ends.
func Claim(t testing.TB, id format.ProcessID, keys ...abi.ClaimKey) (release func()) {
	t.Helper()
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	lock := func(kind int16, start, length int64) {
		if err := errors.Join(err, unix.FcntlFlock(uintptr(fd), unix.F_OFD_SETLK, &unix.Flock_t{Type: kind, Start: start, Len: length})); err != nil {
			t.Fatal(err)
		}
	}
	tag := abi.ClaimTag(uint64(id))
	lock(unix.F_RDLCK, abi.PidLock(tag), int64(os.Getpid()))
	for _, key := range keys {
		lock(unix.F_RDLCK, key.Start()+tag, 1)
	}
	t.Cleanup(func() { _ = unix.Close(fd) })
	return func() { lock(unix.F_UNLCK, 0, 0) }
}

// Kill is death without a word.
func (p *Process) Kill() {
	if p.unclaim != nil {
		p.unclaim()
	}
	p.unlock(p.file)
}

// RingFile returns the path of the process's ring.
func (p *Process) RingFile() string { return p.path("ring") }

func (p *Process) path(suffix string) string {
	return filepath.Join(p.dir, "processes", p.ID.String()+"."+suffix)
}

func (p *Process) write(b []byte, at uint64) {
	_, err := p.file.WriteAt(b, int64(abi.RingHeader+at))
	p.must(err)
}

func (p *Process) createLocked(path string) *os.File {
	f, err := os.Create(path)
	p.must(err)
	p.t.Cleanup(func() { p.must(f.Close()) })
	p.must(unix.Flock(int(f.Fd()), unix.LOCK_EX))
	return f
}

func (p *Process) unlock(f *os.File) { p.must(unix.Flock(int(f.Fd()), unix.LOCK_UN)) }

// share maps the start of f until the test ends.
func (p *Process) share(f *os.File, size int) unsafe.Pointer {
	b, err := unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	p.must(err)
	p.t.Cleanup(func() { p.must(unix.Munmap(b)) })
	return unsafe.Pointer(&b[0])
}

func (p *Process) must(err error) {
	if err != nil {
		p.t.Helper()
		p.t.Fatal(err)
	}
}
