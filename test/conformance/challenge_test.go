package conformance

import (
	encoding "encoding/binary"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/tag"
)

// These messages are what a client sent to the server's earlier life, from the same port, a second before the
// restart. They include its answer to a challenge.
func TestTagsCannotBeReplayedAcrossAQuickRestart(t *testing.T) {
	r, server := lineServer(t)
	announced, err := os.Stat(r.in("work/address"))
	must(t, err)
	h := r.connectByHand(server, 0, 1)
	old := h.tagOf(1, 0, "hello\n")
	old.Time = announced.ModTime().Add(-time.Second).UnixMicro()
	h.hello.Since, h.hello.Proof = old.Time, tag.Life(12345)
	h.tell(tag.Open, 0, tag.Tag{})
	h.tell(tag.Challenge, 0, tag.Tag{})
	h.tell(tag.Write, 0, old)
	h.send("hello\n")
	h.await("hello")
	if got := r.serverReads(); got[0].Flags&abi.Tagged != 0 || got[0].Peer != 0 || got[0].Conn == h.hello.Conn {
		t.Errorf("the read names a write that was made before the server started: %+v", got[0])
	}
}

// The client is on another machine, whose entry names the server's earlier life.
func TestAClientThatAnswersAChallengeHasItsTagsTaken(t *testing.T) {
	r, server := lineServer(t)
	const processAt = 8
	r.editEntry(r.entryOf(server), processAt, 12345)
	r.start("client", sockets.shimmed.path(t), "lines", "client")
	r.awaitLines("client", 10)
	w := r.stopLines()
	// The server's first echo follows the challenge, so the answer precedes the second line.
	if got := reads(t, w, "server"); strings.Trim(got[1:], "T") != "" {
		t.Errorf("the server's reads are %s", got)
	}
}

// Another host has claimed the listener too, and its port comes first.
func TestAClientGreetsEachPortOfADisputedListener(t *testing.T) {
	r, server := lineServer(t)
	rogue, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer rogue.Close()
	const companionAt = 24
	owner := r.channelOf("tcp", int(server.Port())).RemoteAddr().(*net.UDPAddr).Port
	r.editEntry(r.entryOf(server), companionAt, uint64(rogue.LocalAddr().(*net.UDPAddr).Port|owner<<16))
	r.start("client", sockets.shimmed.path(t), "lines", "client")
	r.awaitLines("client", 10)
	if got := reads(t, r.stopLines(), "server"); got == "" || strings.Trim(got, "T") != "" {
		t.Errorf("the server's reads are %s", got)
	}
}

// editEntry changes one word of a file in the host folder, such as a listener's entry.
func (r *recording) editEntry(path string, at int64, word uint64) {
	entry, err := os.OpenFile(path, os.O_WRONLY, 0)
	must(r.t, err)
	defer entry.Close()
	_, err = entry.WriteAt(encoding.LittleEndian.AppendUint64(nil, word), at)
	must(r.t, err)
}
