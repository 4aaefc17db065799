package collect_test

import (
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/host/hostdir/hostdirtest"
	"reprise.dev/reprise/internal/shim/abi"
)

// instant returns a time that is after every promise so far, and before every later one.
func (h *host) instant() int64 {
	at := h.dir.Now() + 1
	for h.dir.Now() <= at {
		continue
	}
	return at
}

func TestNothingIsPromisedWhileAnUnrecordedProcessLives(t *testing.T) {
	for _, by := range []string{"path", "inode"} {
		t.Run(by, func(t *testing.T) {
			h, other := newHost(t), newHost(t)
			h.flush()
			key := abi.PathKey([]byte(h.dir.Path() + "//./"))
			if by == "inode" {
				var stat unix.Stat_t
				ok(t, unix.Stat(h.dir.Path(), &stat))
				key = abi.InodeKey(stat.Dev, stat.Ino)
			}
			end := hostdirtest.Claim(t, 7, key)
			during, elsewhere := h.instant(), other.instant()
			other.flush()
			if s := h.flush(); h.promised(during) || !strings.Contains(s.Unrecorded, "must be restarted") || !other.promised(elsewhere) {
				t.Errorf("its host says %+v, and another on the machine says %+v", s, other.last())
			}
			last := h.instant()
			end()
			h.flush()
			after := h.instant()
			if h.flush(); h.promised(last) || !h.promised(after) {
				t.Errorf("after its death, its host says %+v", h.last())
			}
		})
	}
}

func TestAnUnrecordedProcessIsRememberedAfterItAndTheAgentHaveGone(t *testing.T) {
	h := newHost(t)
	h.flush()
	end := hostdirtest.Claim(t, 7, abi.PathKey([]byte(h.dir.Path())))
	during := h.instant()
	ok(t, h.dir.CheckClaims(hostdir.Unrecorded))
	end()
	h.open(h.dir.Path())
	h.restart(h.last())
	if s := h.flush(); h.promised(during) {
		t.Errorf("its host says %+v", s)
	}
}

func TestAnUnrecordedProcessOutlivesTheFolder(t *testing.T) {
	h := newHost(t)
	h.flush()
	hostdirtest.Claim(t, 7, abi.PathKey([]byte(h.dir.Path())))
	ok(t, os.RemoveAll(h.dir.Path()))
	h.open(h.dir.Path())
	h.restart(h.last())
	during := h.instant()
	if s := h.flush(); h.promised(during) {
		t.Errorf("its host says %+v", s)
	}
}

func TestARingThatIsDeletedUnseenUnderARunningCollector(t *testing.T) {
	h := newHost(t)
	h.flush()
	p := h.start("a")
	p.Claim()
	ok(t, os.Remove(p.RingFile()))
	during := h.instant()
	if s := h.flush(); h.promised(during) {
		t.Errorf("its host says %+v", s)
	}
}

func TestAProcessWithAStrangeBootIDIsRead(t *testing.T) {
	for _, boot := range []string{"", "a container's"} {
		h := newHost(t)
		h.flush()
		p := h.start("hardened")
		clear(p.Header.Boot[copy(p.Header.Boot[:], boot):])
		p.Exit(0)
		h.restart(h.last())
		h.drain()
		h.verify(p)
	}
}

func TestTheHoleOfADeletedRingLastsUntilTheAgentIsBack(t *testing.T) {
	h := newHost(t)
	p := h.start("a")
	last := h.drain()
	ok(t, os.Remove(p.RingFile()))
	h.instant()
	alive := h.instant()
	p.Kill()
	h.restart(last)
	if hole := h.flush().Reports[0].Runs[0].Hole; hole.To < alive {
		t.Errorf("the hole ends %d µs before the process did", alive-hole.To)
	}
}
