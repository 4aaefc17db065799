package simkernel

import (
	"testing"

	"golang.org/x/sys/unix"
)

// overfilled reports whether a rerun lists some writes of 32 kB that nobody reads. The writer sets its buffer, unless that is 0.
func overfilled(t *testing.T, buffer, writes int) bool {
	t.Helper()
	w, ps := changed(lifeOf("client", "h1"), lifeOf("server", "h2", listening("10.0.0.2:80")))
	p := ps[0]
	p.Process.ID = 1
	p.leave(0, "")
	fd := int64(p.dialled(0, "10.0.0.2:80").fd)
	if buffer != 0 {
		p.model(ms, question(unix.SYS_SETSOCKOPT, fd, string(int32Bytes(buffer)), unix.SOL_SOCKET, unix.SO_SNDBUF))
	}
	for range writes {
		p.model(ms, question(unix.SYS_WRITE, fd, string(make([]byte, 32<<10))))
	}
	return w.assumes(tookEveryWrite)
}

func TestAWriteThatOverfillsItsBufferIsAGuess(t *testing.T) {
	for c, guess := range map[[2]int]bool{{8 << 10, 2}: false, {8 << 10, 4}: true, {0, 4}: false, {0, 32}: true, {0, 129}: true} {
		if overfilled(t, c[0], c[1]) != guess {
			t.Errorf("with a buffer of %d and %d writes, the guess is not %v", c[0], c[1], guess)
		}
	}
}
