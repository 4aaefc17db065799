package simkernel

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

func TestAnAcceptOnAConnectionFails(t *testing.T) {
	_, ps := changed(lifeOf("client", "a"), lifeOf("server", "a", listening("127.0.0.1:80")))
	s := ps[0].dialled(0, "127.0.0.1:80")
	s.receive(&frame{bytes: []byte("hello")})
	if got := ps[0].model(ms, question(unix.SYS_ACCEPT4, int64(s.fd), "")).Result; got != failure(unix.EINVAL) {
		t.Errorf("it returned %d", got)
	}
}

func TestAProcessKnowsItsIDThoughTheRecordingNeverAsked(t *testing.T) {
	life := lifeOf("service", "a")
	life.Process.Pid = 4321
	w, ps := changed(life)
	if got := ps[0].model(0, question(unix.SYS_GETPID, 0, "")).Result; got != 4321 {
		t.Errorf("its id is %d", got)
	}
	if unanswered := w.conclude().Unanswered; len(unanswered) > 0 {
		t.Errorf("unanswered: %+v", unanswered)
	}
}

func TestAnUnknownServerRefusesADatagram(t *testing.T) {
	_, ps := changed(lifeOf("client", "a"))
	p := ps[0]
	s := &socket{owner: p, family: unix.AF_INET, kind: abi.Datagrams}
	fd := p.add(s)
	p.model(0, connecting(fd, "127.0.0.1:8125"))
	for i := range int64(2) {
		now := (1 + 2*i) * ms
		if got := p.model(now, question(unix.SYS_WRITE, fd, "query")).Result; got != 5 {
			t.Fatalf("the write returned %d", got)
		}
		for _, want := range []unix.Errno{unix.ECONNREFUSED, unix.EAGAIN} {
			if got := p.model(now+ms, question(unix.SYS_READ, fd, "")).Result; got != failure(want) {
				t.Errorf("a read returned %d, want %v", got, want)
			}
		}
	}
}

// An atomic write often sets the mode of its temporary file by name, and a rotated log is given its owner in the same way.
func TestTheModeAndOwnerOfANewFileCanBeSet(t *testing.T) {
	for _, op := range []abi.Op{unix.SYS_FCHMODAT, unix.SYS_FCHOWNAT} {
		w, ps := changed(lifeOf("service", "a"))
		p, set := ps[0], question(op, unix.AT_FDCWD, "state.tmp", 0, 0o644)
		p.opens("state.tmp", unix.O_CREAT|unix.O_EXCL|unix.O_WRONLY)
		if got := p.model(0, set).Result; got != 0 {
			t.Errorf("%s returned %d", callName(op), got)
		}
		p.model(0, question(unix.SYS_UNLINKAT, unix.AT_FDCWD, "state.tmp"))
		if got := p.model(0, set).Result; got != failure(unix.ENOENT) {
			t.Errorf("%s of a file that was removed returned %d", callName(op), got)
		}
		if unanswered := w.conclude().Unanswered; len(unanswered) > 0 {
			t.Errorf("unanswered: %+v", *unanswered[0])
		}
	}
}
