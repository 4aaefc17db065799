package simkernel

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

// overfilled reports whether a rerun lists some writes of 32 kB that nobody reads. The writer sets its buffer, unless that is 0.
func overfilled(traits abi.DescriptorTraits, buffer, writes int) bool {
	listener := listening("10.0.0.2:80")
	listener.Traits = traits
	w, ps := changed(lifeOf("client", "h1"), lifeOf("server", "h2", listener))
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
		if overfilled(abi.HasUsualBuffers, c[0], c[1]) != guess {
			t.Errorf("with a buffer of %d and %d writes, the guess is not %v", c[0], c[1], guess)
		}
	}
}

func TestABufferFromBeforeTheCheckpointMayBeSmall(t *testing.T) {
	if !overfilled(0, 0, 3) {
		t.Error("a connection whose buffers are not known takes 96 kB that nobody reads, and nothing is listed")
	}
}

func TestAnOutsideReaderTakesOnlyWhatTheRecordingShows(t *testing.T) {
	for name, c := range map[string]struct {
		recorded, waited int64
		guess            bool
	}{"as much": {1 << 20, 0, false}, "far less": {100, 0, true}, "as much, slowly": {1 << 20, 50 * ms, true}} {
		client := opening(4, abi.Stream)
		client.Traits, client.WaitedForRoom = abi.HasUsualBuffers, c.waited
		client.Exchanges = []*baseline.Exchange{{Opening: client, Asks: []abi.Record{{Seq: 9, Result: c.recorded}}}}
		w, ps := changed(lifeOf("server", "h1", client))
		ps[0].leave(0, "")
		for range 32 {
			ps[0].model(ms, question(unix.SYS_WRITE, 4, string(make([]byte, 32<<10))))
		}
		if w.assumes("taken to read at once") != c.guess {
			t.Errorf("%s: the guess is not %v", name, c.guess)
		}
	}
}
