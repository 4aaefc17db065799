package simkernel

import (
	"encoding/binary"
	"math"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/replay/tracee"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

const ms = 1000

// A scripted actor takes every answer, and always asks one question.
type scripted struct {
	Actor
	question *Question
	next     *abi.Record
	mirrors  abi.Mirrors
	mapped   tracee.Mapped
}

func (s *scripted) Mapped() (tracee.Mapped, error) { return s.mapped, nil }

func (s *scripted) Mirrors() (abi.Mirrors, error) { return s.mirrors, nil }

func (s *scripted) Question() (*Question, error)           { return s.question, nil }
func (s *scripted) Peek(int) (*abi.Record, error)          { return s.next, nil }
func (*scripted) Epoch() int64                             { return 1 }
func (*scripted) Follow([]byte, uint64, *[]byte) error     { return nil }
func (*scripted) Happen(*abi.Record, []byte, uint64) error { return nil }

func lifeOf(name, host string, openings ...*baseline.Opening) *baseline.Life {
	l := &baseline.Life{Process: &window.Process{}, Segments: []*window.Segment{{First: 1}}, Openings: openings}
	l.Process.Name, l.Process.Host = name, host
	for _, o := range openings {
		o.Life, o.Closed = l, math.MaxUint64
	}
	return l
}

func opening(fd int32, t abi.DescriptorType) *baseline.Opening {
	return &baseline.Opening{Descriptor: abi.Descriptor{FD: fd, Type: t, Family: unix.AF_INET}, KnownSize: -1}
}

func address(text string) []byte {
	return baseline.Sockaddr(unix.AF_INET, netip.MustParseAddrPort(text))
}

func listening(at string) *baseline.Opening {
	o := opening(3, abi.Listening)
	o.Local = address(at)
	return o
}

func changed(lives ...*baseline.Life) (*World, []*process) {
	actors := make([]Actor, len(lives))
	for i := range actors {
		actors[i] = new(scripted)
	}
	w := New(lives, actors, nil)
	w.changed, w.until = true, never
	return w, w.processes
}

func question(op abi.Op, fd int64, input string, args ...uint64) *Question {
	q := &Question{Record: abi.Record{Op: op, FD: int32(fd), Result: int64(len(input))}, Inputs: [][]byte{[]byte(input)}}
	copy(q.Args[1:], args)
	q.Args[0] = uint64(fd)
	return q
}

func connecting(fd int64, to string) *Question {
	return question(unix.SYS_CONNECT, fd, string(address(to)), 0, 16)
}

// model has the model answer a question at a time.
func (p *process) model(now int64, q *Question) abi.Record {
	r := abi.Record{Op: q.Op, FD: q.FD, Time: now}
	p.last.Time = now
	p.answer(q, &r)
	p.world.collect(p)
	return r
}

// replays has a process in step meet a recorded event.
func (p *process) replays(t *testing.T, q *Question, r abi.Record) {
	t.Helper()
	r.Op, r.FD, r.Seq = q.Op, q.FD, p.seq
	if p.actor.(*scripted).question = q; r.Kind == 0 {
		r.Kind = abi.Syscall
	}
	if err := p.follow(&r); err != nil {
		t.Fatal(err)
	}
	p.world.collect(p)
}

func (p *process) dialled(now int64, to string) *socket {
	s := &socket{owner: p, family: unix.AF_INET, kind: abi.Stream}
	p.model(now, connecting(p.add(s), to))
	return s
}

func (p *process) opens(name string, flags uint64) int64 {
	return p.model(0, question(unix.SYS_OPENAT, unix.AT_FDCWD, name, 0, flags)).Result
}

func (p *process) reads(fd int64) (all string) {
	for {
		q := question(unix.SYS_READ, fd, "")
		q.Result = 100
		b, _, _ := abi.NextPiece(p.model(0, q).Data)
		if all += string(b); len(b) == 0 {
			return all
		}
	}
}

func statOf(inode, size uint64) []byte {
	stat := make([]byte, statSize)
	binary.LittleEndian.PutUint64(stat[inodeAt:], inode)
	binary.LittleEndian.PutUint32(stat[modeAt:], unix.S_IFREG)
	binary.LittleEndian.PutUint64(stat[sizeAt:], size)
	return stat
}

// assumes reports whether a world, if it ended now, would list an assumption with some words.
func (w *World) assumes(words string) bool {
	for i := range w.agenda {
		w.agenda[i].due = never
	}
	w.raiseFloor()
	w.outcome = Outcome{}
	return slices.ContainsFunc(w.conclude().Assumed, func(d *Doubt) bool { return strings.Contains(d.Why, words) })
}

func TestAProcessReadsBackWhatItAppends(t *testing.T) {
	for _, manner := range []string{"reopened", "held"} {
		held, reader := opening(3, abi.File), opening(4, abi.File)
		held.Size, held.File, held.Traits = 4, 7, abi.IsAppending
		reader.Opened, reader.File, reader.Size = 99, 7, 9
		reader.Known.Write(0, []byte("old live "))
		life, fd := lifeOf("a", "h", reader), int64(3)
		if manner == "held" {
			life = lifeOf("a", "h", reader, held)
		}
		_, ps := changed(life)
		p := ps[0]
		if manner == "reopened" {
			p.replays(t, question(unix.SYS_NEWFSTATAT, unix.AT_FDCWD, "journal"), abi.Record{Data: pieces(statOf(7, 4))})
		}
		if p.leave(0, ""); manner == "reopened" {
			fd = p.opens("journal", unix.O_APPEND)
		}
		p.model(0, question(unix.SYS_WRITE, fd, "new"))
		if got := p.reads(p.add(p.openFile(question(unix.SYS_OPENAT, unix.AT_FDCWD, "journal"), reader))); got != "old new" {
			t.Errorf("%s: it read %q", manner, got)
		}
	}
}

func TestTheNextLifeFindsTheFilesOfTheRerun(t *testing.T) {
	_, ps := changed(lifeOf("a", "h"), lifeOf("a", "h"))
	first, next := ps[0], ps[1]
	first.leave(0, "")
	first.model(0, question(unix.SYS_WRITE, first.opens("count", unix.O_CREAT|unix.O_TRUNC), "7"))
	first.pass(&abi.Record{Kind: abi.Exit})
	next.succeed(0)
	if next.replays(t, question(unix.SYS_OPENAT, unix.AT_FDCWD, "count"), abi.Record{Result: 3}); !next.leftLog {
		t.Fatal("the next life goes on to read what it read live")
	}
	if got := next.reads(next.opens("count", 0)); got != "7" {
		t.Errorf("it read %q", got)
	}
}

func TestARerunEndsWhereARestartWouldReadAFileThatCannotBeRebuilt(t *testing.T) {
	database, reopened := opening(3, abi.File), opening(3, abi.File)
	database.File, database.Size, database.LastOverwrite = 7, 8192, 50
	reopened.File, reopened.Opened = 7, 1
	w, ps := changed(lifeOf("a", "h", database), lifeOf("a", "h", reopened))
	first, next := ps[0], ps[1]
	first.leave(0, "")
	first.model(0, question(unix.SYS_PWRITE64, 3, "page", 0, 4, 4096))
	first.pass(&abi.Record{Kind: abi.Exit})
	next.succeed(0)
	open := question(unix.SYS_OPENAT, unix.AT_FDCWD, "db", 0, unix.O_RDWR)
	if next.replays(t, open, abi.Record{Result: 3}); !next.leftLog {
		t.Fatal("the next life goes on to read what it read live")
	}
	next.identify("db", 7) // as the recorded answer would
	if err := next.simulateNext(5 * ms); err != nil {
		t.Fatal(err)
	}
	w.collect(next)
	if w.agenda = []slot{{due: never}, {due: never}}; w.raiseFloor() != never || w.until != 5*ms {
		t.Errorf("the rerun goes on until %d", w.until)
	}
}

func TestARestartWaitsForTheLastLifeToEnd(t *testing.T) {
	for _, stopped := range []bool{false, true} {
		crashed := lifeOf("a", "h")
		if crashed.Ends = true; stopped {
			crashed.Fates = []abi.Record{{Kind: abi.Signal, Result: int64(unix.SIGTERM)}}
		}
		w, ps := changed(crashed, lifeOf("a", "h"))
		first, next := ps[0], ps[1]
		first.leave(0, "")
		next.actor.(*scripted).next = &abi.Record{Kind: abi.Clock, Op: abi.OpClock, Time: ms}
		next.due = ms
		if err := next.step(); err != nil {
			t.Fatal(err)
		}
		if err := next.plan(); err != nil || next.due != never || !w.assumes("restart") {
			t.Errorf("stopped %v: two lives run at once, or nothing is said: %v", stopped, err)
		}
		first.pass(&abi.Record{Kind: abi.Exit, Op: abi.OpExit, Time: 50 * ms})
		w.collect(first)
		if began := w.raiseFloor(); (began == 50*ms) != stopped {
			t.Errorf("stopped %v: the next life goes on at %d", stopped, began)
		}
	}
}

func TestARecordedConnectHoldsOnlyWhileItsListenerIsAsRecorded(t *testing.T) {
	for _, refused := range []bool{false, true} {
		for _, dead := range []bool{false, true} {
			dial, server := opening(3, abi.Stream), lifeOf("server", "h", listening("127.0.0.1:80"))
			dial.Refused, server.Ends = refused, refused
			_, ps := changed(lifeOf("client", "h", dial), server)
			if ps[1].leave(0, ""); dead {
				ps[1].pass(&abi.Record{Kind: abi.Exit})
			}
			ps[0].replays(t, connecting(3, "127.0.0.1:80"), abi.Record{Time: ms, Result: failure(unix.EINPROGRESS)})
			if ps[0].leftLog != (refused != dead) {
				t.Errorf("refused live: %v; the server is dead: %v; the client left its log: %v", refused, dead, ps[0].leftLog)
			}
		}
	}
}

func TestAConnectionThatDiedInABacklogIsMadeAgainIfItsListenerLives(t *testing.T) {
	for _, crashed := range []bool{false, true} {
		server := lifeOf("server", "h", listening("127.0.0.1:80"))
		server.Ends, server.LastAt = crashed, 2*ms
		_, ps := changed(lifeOf("client", "h", opening(3, abi.Stream)), server)
		ps[1].leave(0, "")
		ps[0].replays(t, connecting(3, "127.0.0.1:80"), abi.Record{Time: ms, Result: failure(unix.EINPROGRESS)})
		if ps[0].leftLog != crashed {
			t.Errorf("the server crashed just after the dial: %v; the client left its log: %v", crashed, ps[0].leftLog)
		}
	}
}

// An untagged connection has no known other end either. If it were made again, its request would be served twice.
func TestAnUntaggedConnectionThatWasAcceptedIsNotMadeAgain(t *testing.T) {
	listener, accepted := listening("127.0.0.1:80"), opening(9, abi.Stream)
	accepted.Listener, accepted.OpenedAt = listener, ms
	server := lifeOf("server", "h", listener, accepted)
	server.Ends, server.LastAt = true, 2*ms
	_, ps := changed(lifeOf("client", "h", opening(3, abi.Stream)), server)
	ps[1].leave(0, "")
	ps[0].replays(t, connecting(3, "127.0.0.1:80"), abi.Record{Time: ms, Result: failure(unix.EINPROGRESS)})
	if ps[0].leftLog {
		t.Error("the client dialled again")
	}
}

func TestALocalAddressStaysOnItsHost(t *testing.T) {
	_, ps := changed(lifeOf("far", "h1", listening("127.0.0.1:80")), lifeOf("near", "h2", listening("127.0.0.1:80")), lifeOf("app", "h2"))
	near, app := ps[1], ps[2]
	app.leave(0, "")
	if s := app.dialled(0, "127.0.0.1:80"); s.peer == nil || s.peer.owner != near {
		t.Error("it did not reach its own host's listener")
	}
	near.pass(&abi.Record{Kind: abi.Exit})
	if s := app.dialled(0, "127.0.0.1:80"); s.connectErr != unix.ECONNREFUSED {
		t.Error("with its own host's listener gone, it was not refused")
	}
}

func TestTheFirstWriteToAClosedConnectionIsLost(t *testing.T) {
	w, ps := changed(lifeOf("server", "h", listening("127.0.0.1:80")), lifeOf("client", "h"))
	ps[1].leave(0, "")
	s := ps[1].dialled(0, "127.0.0.1:80")
	s.peer.close()
	w.collect(ps[0])
	write := question(unix.SYS_WRITE, int64(s.fd), "x")
	if first, second := ps[1].model(10*ms, write).Result, ps[1].model(20*ms, write).Result; first != 1 || second != failure(unix.EPIPE) {
		t.Errorf("the writes gave %d and %d", first, second)
	}
}

func TestNoResetOvertakesACloseThatIsHeldUp(t *testing.T) {
	w, ps := changed(lifeOf("server", "h", listening("127.0.0.1:80")), lifeOf("client", "h"))
	ps[1].leave(0, "")
	s := ps[1].dialled(0, "127.0.0.1:80")
	s.peer.close()
	w.collect(ps[0])
	s.inbox[0].at = 2000 * ms // as behind a link that is cut
	write := question(unix.SYS_WRITE, int64(s.fd), "x")
	ps[1].model(10*ms, write)
	if before, after := ps[1].model(20*ms, write).Result, ps[1].model(2001*ms, write).Result; before != 1 || after != failure(unix.EPIPE) {
		t.Errorf("before the close came a write gave %d, and after it %d", before, after)
	}
}

func outsideConnection(to string, exchanges ...*baseline.Exchange) *baseline.Opening {
	o := opening(3, abi.Stream)
	o.Traits, o.Remote, o.Exchanges = abi.IsDialled, address(to), exchanges
	return o
}

func TestAnOutsideServerIsDownWhenItWas(t *testing.T) {
	const database = "10.0.0.1:5432"
	down, up := opening(5, abi.Stream), outsideConnection(database)
	down.Opened, down.DialSeq, down.OpenedAt, down.Refused, down.DialErr = 5, 6, 1000*ms, true, unix.ECONNREFUSED
	down.DialDigest = digestOn(5, connecting(5, database), 1)
	up.Opened, up.DialSeq, up.OpenedAt = 7, 8, 2000*ms
	w, ps := changed(lifeOf("a", "h", down, up))
	ps[0].leave(0, "")
	if during, after := ps[0].dialled(1001*ms, database), ps[0].dialled(2001*ms, database); during.connectErr != unix.ECONNREFUSED || after.connectErr != 0 {
		t.Errorf("during the outage a connect gave %v, and after it %v", during.connectErr, after.connectErr)
	}
	if w.assumes("down") {
		t.Error("what is as recorded is listed")
	}
	if ps[0].dialled(1500*ms, database); !w.assumes("down") {
		t.Error("a guess at when the outage ended is not listed")
	}
}

func TestWhatABrokerPassesOnBeforeItIsPublishedIsListed(t *testing.T) {
	const broker = "10.0.0.1:4222"
	for _, late := range []bool{false, true} {
		published := &baseline.Exchange{Asks: []abi.Record{{Seq: 5, Time: 10 * ms, Result: 1, Digest: abi.Checksum([]byte("x"))}}}
		pushed := &baseline.Exchange{Answers: []baseline.Input{{Record: abi.Record{Seq: 1, Time: 11 * ms, Result: 1}}}}
		publisher := lifeOf("publisher", "h", outsideConnection(broker, published))
		publisher.Said = map[uint64][]byte{5: []byte("x")}
		w, ps := changed(publisher, lifeOf("subscriber", "h", outsideConnection(broker, pushed)))
		if ps[0].leave(0, ""); !late {
			ps[0].model(10*ms, question(unix.SYS_WRITE, 3, "x"))
		}
		ps[1].replays(t, question(unix.SYS_READ, 3, ""), abi.Record{Kind: abi.Read, Time: 11 * ms, Result: 1})
		if w.assumes("in the recording") != late {
			t.Errorf("late: %v; assumed: %+v", late, w.outcome.Guesses)
		}
	}
}

func TestALockThatWasRefusedIsRefused(t *testing.T) {
	try, file := question(unix.SYS_FLOCK, 3, "", unix.LOCK_EX|unix.LOCK_NB), opening(3, abi.File)
	file.Locks = []abi.Record{{Op: unix.SYS_FLOCK, FD: 3, Digest: digestOn(3, try, 2), Result: failure(unix.EAGAIN)}}
	w, ps := changed(lifeOf("standby", "h", file))
	ps[0].leave(0, "")
	if got := ps[0].model(0, try).Result; got != failure(unix.EAGAIN) || !w.assumes("lock") {
		t.Errorf("flock gave %d, and the rerun assumes %v", got, w.outcome.Assumed)
	}
}

func TestALockTakenInStepIsListedIfItsHolderMayHaveChanged(t *testing.T) {
	theirs, ours := opening(3, abi.File), opening(3, abi.File)
	theirs.File, ours.File = 7, 7
	w, ps := changed(lifeOf("leader", "h", theirs), lifeOf("standby", "h", ours))
	ps[0].leave(0, "")
	ps[1].replays(t, question(unix.SYS_FLOCK, 3, "", unix.LOCK_EX), abi.Record{Time: ms})
	if !w.assumes("lock") {
		t.Error("two may hold one lock, and nothing is said")
	}
}

func TestARequestThatCannotOvertakeIsListed(t *testing.T) {
	w, ps := changed(lifeOf("a", "h"))
	talk := &talk{socket: &socket{owner: ps[0]}, script: &baseline.Opening{}}
	if talk.hold(20*ms, 20*ms); w.assumes("behind") {
		t.Error("one that did not wait is listed")
	}
	if talk.hold(20*ms, 90*ms); !w.assumes("behind") {
		t.Error("a wait of 70 ms is not listed")
	}
}

// silent studies a process whose last event is followed by a silence, which ends in a kill or with the window.
func silent(t *testing.T, length int64, killed bool) (life *baseline.Life, from int64) {
	b := windowtest.New(t)
	a, busy := b.Start("a", 1), b.Start("busy", 1)
	from = a.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock}).Time
	if killed {
		a.Add(abi.Record{Kind: abi.Exit, Time: from + length, Result: -int64(unix.SIGKILL)})
	}
	busy.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock, Time: from + length + 1})
	logs := b.Window()
	lives, err := baseline.Lives(logs, from, b.Now)
	if err != nil || baseline.Study(logs, lives, from, b.Now) != nil {
		t.Fatal("the window cannot be studied")
	}
	return lives[0], from
}

func TestAnIdleProcessIsKilledNoEarlierThanItWas(t *testing.T) {
	life, from := silent(t, 3000*ms, true)
	if kill := life.Fates[len(life.Fates)-1]; kill.Time != from+3000*ms {
		t.Errorf("it is killed %d µs after its last event, and was alive for 3 s more", kill.Time-from)
	}
}

func TestAPauseInTheLastSecondIsListed(t *testing.T) {
	life, from := silent(t, 600*ms, false)
	w, ps := changed(life)
	ps[0].seq = life.Resumes
	ps[0].leave(from, "")
	ps[0].pendingFaults, ps[0].actor.(*scripted).question = nil, question(abi.OpClock, 0, "")
	if err := ps[0].simulateNext(from + 300*ms); err != nil || !w.assumes("paused") {
		t.Errorf("it runs where it was silent live, and the rerun assumes %v: %v", w.outcome.Assumed, err)
	}
}

func TestAProcessThatLeavesItsLogAsItStartsLearnsOfItsProcessor(t *testing.T) {
	life := lifeOf("a", "h")
	life.Instructions = []abi.Record{{Seq: 2, Data: []byte("first")}, {Seq: 3, Data: []byte("second")}}
	_, ps := changed(life)
	ps[0].leave(0, "")
	for _, want := range life.Instructions {
		if got := ps[0].model(0, question(abi.OpInstruction, 0, "")); string(got.Data) != string(want.Data) {
			t.Errorf("it was told %q, and not %q", got.Data, want.Data)
		}
	}
}

func TestAWriteFailsIfThePeerClosedBeforeItsCheckpoint(t *testing.T) {
	for _, recorded := range []bool{true, false} {
		server, o := lifeOf("server", "h", listening("127.0.0.1:80")), outsideConnection("127.0.0.1:80")
		server.Process.ID = 41
		o.Conn, o.Broke, o.Traits, o.Descriptor.Peer = 7, true, o.Traits|abi.IsTagged, 42
		if recorded {
			o.Descriptor.Peer = 41
		}
		_, ps := changed(server, lifeOf("client", "h", o))
		ps[1].leave(0, "")
		write := question(unix.SYS_WRITE, int64(o.FD), "x")
		if first, second := ps[1].model(10*ms, write).Result, ps[1].model(20*ms, write).Result; first != 1 || (second == failure(unix.EPIPE)) != recorded {
			t.Errorf("with the peer in the rerun %v, the writes gave %d and %d", recorded, first, second)
		}
	}
}
