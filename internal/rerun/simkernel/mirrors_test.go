package simkernel

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

// A mapper is an actor whose memory holds a copy of a file.
type mapper struct {
	scripted
	held string
}

func (m *mapper) ReadAt(b []byte, _ int64) (int, error) { return copy(b, m.held), nil }

// The file was open at the checkpoint. Only the live run overwrites its start, and only the rerun its end, which the copy does not yet show.
func TestTheNextLifeFindsAMappedFileAsTheRerunLeftIt(t *testing.T) {
	b := windowtest.New(t)
	log, entry := fileLog{b.Start("a", 1)}, make([]byte, abi.MaxDescriptor)
	b.Now += 1e6
	id := abi.FileIDOf(1, 7)
	log.CheckpointWith(2, abi.Record{Data: entry[:abi.PutDescriptor(entry, &abi.Descriptor{FD: 3, Type: abi.File, Conn: 1, Peer: 7, Size: 7}, nil, nil)]})
	change := log.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
	log.call(unix.SYS_PWRITE64, abi.Record{FD: 3, Result: 3})
	log.Add(abi.Record{Kind: abi.Exit})
	fileLog{b.Start("a", 2)}.readFile(id, "NEW old")
	w, ps := studied(t, b, change)

	actor := &mapper{held: "old old"}
	actor.mirrors[0].FD, actor.mirrors[0].Start, actor.mirrors[0].FileSize = 3, abi.MappingsBase, 7
	ps[0].actor = actor
	ps[0].model(b.Now, question(unix.SYS_PWRITE64, 3, "own", 0, 0, 4))
	if err := ps[0].learnMirrors(); err != nil {
		t.Fatal(err)
	}
	ps[0].pass(&abi.Record{Kind: abi.Exit})
	next := ps[1]
	next.succeed(b.Now)
	next.leave(b.Now, "")
	open := onPath(unix.SYS_OPENAT, toRead, "raft.db")
	if next.endsRun(open, b.Now) {
		t.Fatalf("the rerun ends: %s", w.conclude().Unanswered[0].Why)
	}
	got, _, _ := abi.NextPiece(next.model(b.Now, question(unix.SYS_READ, next.model(b.Now, open).Result, "room for all")).Data)
	if string(got) != "old own" {
		t.Errorf("the next life reads %q", got)
	}
}
