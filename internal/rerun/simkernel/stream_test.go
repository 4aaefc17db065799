package simkernel

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/port"
	"reprise.dev/reprise/internal/window/windowtest"
)

// An oldStream is a connection from writer to reader that was open at their checkpoints. The writer had sent "abc".
type oldStream struct {
	*windowtest.Builder
	writer, reader *windowtest.Process
	early, change  abi.Record
}

func newOldStream(t *testing.T, writerFDs ...int32) *oldStream {
	s := &oldStream{Builder: windowtest.New(t)}
	s.writer, s.reader = s.Start("client", 1), s.Start("server", 1)
	resume := func(p *windowtest.Process, d abi.Descriptor, fds ...int32) {
		var table []byte
		d.Type, d.Conn, d.Traits = abi.Stream, 7, d.Traits|abi.IsTagged|abi.IsCounted
		for _, d.FD = range fds {
			entry := make([]byte, abi.MaxDescriptor)
			table = append(table, entry[:abi.PutDescriptor(entry, &d, nil, nil)]...)
		}
		p.CheckpointWith(2, abi.Record{Data: table})
	}
	s.early = s.write(4, abi.Tagged, "abc")
	resume(s.writer, abi.Descriptor{Traits: abi.IsDialled, Peer: uint64(s.reader.ID), Wrote: s.early.Seq, Sent: 3}, writerFDs...)
	resume(s.reader, abi.Descriptor{Peer: uint64(s.writer.ID)}, 4)
	s.change = s.writer.Add(abi.Record{Kind: abi.Timer})
	return s
}

func (s *oldStream) write(fd int32, flags abi.Flags, text string) abi.Record {
	return s.writer.Add(abi.Record{Kind: abi.Write, Op: unix.SYS_WRITE, Flags: flags, FD: fd, Conn: 7, Peer: uint64(s.reader.ID), Result: int64(len(text))})
}

// read names a write, unless that is nil.
func (s *oldStream) read(write *abi.Record, flags abi.Flags, text string) abi.Record {
	r := abi.Record{Kind: abi.Read, Op: unix.SYS_READ, Flags: flags | abi.Kept, FD: 4, Conn: 7, Result: int64(len(text)), Data: pieces([]byte(text))}
	if write != nil {
		r.Flags, r.Peer, r.Sent = r.Flags|abi.Tagged, uint64(s.writer.ID), write.Seq
	}
	return s.reader.Add(r)
}

// carry follows a recorded write.
func (w *World) carry(p *process, write abi.Record, text string) {
	if p.apply(&write, nil); len(p.posted) > 0 {
		p.posted[0].frame.bytes = []byte(text)
	}
	w.collect(p)
}

func wantOnItsWay(t *testing.T, p *process, want string) {
	t.Helper()
	got := ""
	for _, f := range p.descriptors[4].(*socket).inbox {
		if got += string(f.bytes[f.read:]); f.doubt != "" {
			got += "(unknown)"
			break
		}
	}
	if got != want {
		t.Errorf("%q is on its way, want %q", got, want)
	}
}

func wantReadable(t *testing.T, p *process, r abi.Record) {
	t.Helper()
	if why := p.objection(&r, nil); why != "" {
		t.Errorf("at event %d, %s", r.Seq, why)
	}
}

func TestARerunDoesNotDeliverPeekedBytesTwice(t *testing.T) {
	s := newOldStream(t, 4)
	peek := s.read(&s.early, abi.Peeked, "a")
	s.read(&s.early, abi.Peeked, "ab")
	read := s.read(&s.early, 0, "abc")
	_, ps := studied(t, s.Builder, s.change)
	wantOnItsWay(t, ps[1], "abc")
	wantReadable(t, ps[1], peek)
	wantReadable(t, ps[1], read)
}

func TestAPeekInARerunSeesEachWriteAsItComes(t *testing.T) {
	s := newOldStream(t, 4)
	s.read(&s.early, 0, "abc")
	_, ps := studied(t, s.Builder, s.change)
	in := ps[1].descriptors[4].(*socket)
	now := in.firstInput()
	in.receive(&frame{at: now + ms, bytes: []byte("de"), process: uint64(s.writer.ID), seq: s.early.Seq + 9})
	q := question(unix.SYS_RECVFROM, 4, "")
	q.Args[3], q.Result = unix.MSG_PEEK, 8
	for _, want := range []string{"abc", "abcde"} {
		if in.nextWakeup() != now || in.wake(now)&abi.Readable == 0 {
			t.Fatalf("the reader is woken at %d, not at %d", in.nextWakeup(), now)
		}
		if got := string(in.read(q, &abi.Record{Time: now})); got != want {
			t.Errorf("the peek saw %q, want %q", got, want)
		}
		now += ms
	}
	if in.nextWakeup() != never {
		t.Error("the reader is woken for what it has seen")
	}
}

// A read that follows one marked Dry waits for a Wakeup, whatever a peek has seen between them.
func TestAPeekInARerunDoesNotTakeThePlaceOfAWakeup(t *testing.T) {
	s := newOldStream(t, 4)
	s.read(&s.early, 0, "abc")
	_, ps := studied(t, s.Builder, s.change)
	in := ps[1].descriptors[4].(*socket)
	now := in.firstInput()
	q := question(unix.SYS_RECVFROM, 4, "")
	q.Args[3], q.Result = unix.MSG_PEEK, 8
	if got := string(in.read(q, &abi.Record{Time: now})); got != "abc" {
		t.Fatalf("the peek saw %q", got)
	}
	if in.nextWakeup() != now || in.wake(now)&abi.Readable == 0 {
		t.Errorf("the reader is woken at %d, not at %d", in.nextWakeup(), now)
	}
}

func TestAShortReadInARerunIsFollowedByAWakeup(t *testing.T) {
	s := newOldStream(t, 4)
	s.read(&s.early, 0, "abc")
	_, ps := studied(t, s.Builder, s.change)
	in := ps[1].descriptors[4].(*socket)
	now := in.firstInput()
	in.receive(&frame{at: now, bytes: []byte("de"), process: uint64(s.writer.ID), seq: s.early.Seq + 9})
	q := question(unix.SYS_READ, 4, "")
	q.Result = 8
	for _, want := range []string{"abc", "de"} {
		if in.nextWakeup() != now || in.wake(now)&abi.Readable == 0 {
			t.Fatalf("the reader is not woken for %q", want)
		}
		if got := string(in.read(q, &abi.Record{Time: now})); got != want {
			t.Errorf("it read %q, want %q", got, want)
		}
	}
}

func TestAWriteInARerunIsWholeOrFollowedByAWakeup(t *testing.T) {
	for name, c := range map[string]struct {
		family     uint16
		op         abi.Op
		size, want int
	}{
		"a TCP write":          {unix.AF_INET, unix.SYS_WRITE, 100_000, 64 << 10},
		"a TCP sendmsg":        {unix.AF_INET, unix.SYS_SENDMSG, 100_000, 100_000},
		"a Unix write":         {unix.AF_UNIX, unix.SYS_WRITE, 100_000, 100_000},
		"more than Unix holds": {unix.AF_UNIX, unix.SYS_SENDMSG, 300_000, 208 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			s := newOldStream(t, 4)
			_, ps := studied(t, s.Builder, s.change)
			out := ps[0].descriptors[4].(*socket)
			q, r := question(c.op, 4, ""), abi.Record{Time: s.change.Time}
			q.Inputs, out.family, out.stuck = [][]byte{make([]byte, c.size)}, c.family, false
			if out.write(q, &r); r.Result != int64(c.want) {
				t.Errorf("it wrote %d bytes, want %d", r.Result, c.want)
			}
			if c.want < c.size && (out.nextWakeup() > r.Time || out.wake(r.Time)&abi.Writable == 0) {
				t.Error("the writer is not woken for the rest")
			}
		})
	}
}

func TestARerunCarriesTheWritesOfACopiedDescriptor(t *testing.T) {
	for name, inherited := range map[string][]int32{"before the checkpoint": {4, 6}, "after it": {4}} {
		t.Run(name, func(t *testing.T) {
			s := newOldStream(t, inherited...)
			call := port.Call{Op: unix.SYS_FCNTL, Args: [6]uintptr{4, unix.F_DUPFD_CLOEXEC}}
			dup := abi.Record{Kind: abi.Syscall, Op: unix.SYS_FCNTL, FD: 4, Result: 6}
			if dup.Digest = call.Digest(new(port.Shape), &dup); len(inherited) == 1 {
				s.writer.Add(dup)
			}
			s.read(&s.early, 0, "abc")
			first := s.write(6, abi.Tagged, "de")
			s.read(&first, 0, "de")
			second := s.write(4, abi.Tagged, "f")
			s.read(&second, 0, "f")

			w, ps := studied(t, s.Builder, s.change)
			if len(inherited) == 1 {
				ps[0].apply(&dup, question(unix.SYS_FCNTL, 4, "", unix.F_DUPFD_CLOEXEC))
			}
			w.carry(ps[0], first, "de")
			w.carry(ps[0], second, "f")
			wantOnItsWay(t, ps[1], "abcdef")
			if from := ps[0].Writes[first.Seq].From; from != ps[0].Writes[second.Seq].From || from.Peer == nil {
				t.Error("the two descriptors are not one connection")
			}
		})
	}
}

func TestARerunFollowsAStreamWhoseTagsEnd(t *testing.T) {
	s := newOldStream(t, 4)
	first := s.read(&s.early, 0, "abc")
	tagged, untagged := s.write(4, abi.Tagged, "de"), s.write(4, 0, "f")
	reads := []abi.Record{first, s.read(&tagged, 0, "de"), s.read(nil, 0, "f")}

	w, ps := studied(t, s.Builder, s.change)
	w.carry(ps[0], tagged, "de")
	w.carry(ps[0], untagged, "f")
	wantOnItsWay(t, ps[1], "abcde(unknown)")
	ps[0].leftLog = false
	for _, r := range reads {
		wantReadable(t, ps[1], r)
		ps[1].apply(&r, nil)
	}
	if ps[0].leftLog = true; ps[1].objection(&reads[2], nil) == "" {
		t.Error("a read with no tag is taken from the log though its writer has left its own")
	}
}
