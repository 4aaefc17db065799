package conformance

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/tag"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

var sockets = collect("sockets")

// unhurried is a pace at which a short program has no second checkpoint.
var unhurried = pace{length: time.Hour, epoch: endless}

func TestSocketsAnswerAsInStockGo(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]string{
		"halfclosed":    "wrote 0 broken pipe",
		"peerclosed":    "wrote 0 broken pipe",
		"unread":        "connection reset by peer",
		"stalled":       "closed",
		"gone":          "wrote 0 connection refused",
		"segments":      `"bbbbbbbbbbbbbbbbbbbb" 1000`,
		"datagramsize":  "its size is 3000",
		"credentials":   "control 0 true",
		"badcontrol":    `read "second"`,
		"childstream":   `read "for the child\n"`,
		"childdatagram": `the child read "for the child"`,
		"childlistener": `read "queued"`,
		"listenerfile":  `read "hello"`,
		"ownepoll":      `read "onetwo"`,
		"madeblocking":  `then "second"`,
		"options":       "user timeout 5000",
		"listeners":     "listeners: 1",
		"packets":       `read "whole" 5`,
		"discarded":     "third",
		"roomyreads":    "short",
		"rawread":       "wrong 0",
		"batches":       "moved 3 0 3 c\nmoved 3 0 3 c\n",

		"copiedwrite":    "received 1000000",
		"directsendfile": "received 1000000",
		"shortwrite":     "received 1000000",
		"wholewrites":    "write 80000",
		"partedwrites":   "the same bytes: true",
		"shortread":      `read "HEADbody"`,
		"widepeek":       `peeked "HEADbody"`,
		"peekoffset":     `peeked "cd"`,
		"readmark":       `read "HEADbody"`,
		"urgent":         `read "ipABOR"`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sockets.build(t)
			var stock string
			t.Run("stock", func(t *testing.T) {
				control := newStage(t, unhurried)
				control.start(name, sockets.stock.path(t), name)
				control.wait(0)
				if stock = read(t, control.in(name+".out")); !strings.Contains(stock, want) {
					t.Fatalf("the stock build printed:\n%s", stock)
				}
			})
			r := record(t, unhurried)
			r.start(name, sockets.shimmed.path(t), name)
			r.wait(0)
			if live := read(t, r.in(name+".out")); live != stock {
				t.Fatalf("the stock build printed:\n%s\nand the recorded one:\n%s", stock, live)
			}
			r.checksAndReplays(r.finish())
		})
	}
}

func TestTheFirstExchangeOnAUnixStreamHasTags(t *testing.T) {
	t.Parallel()
	sockets.build(t)
	r := record(t, unhurried)
	r.start("both", sockets.shimmed.path(t), "unixcalls")
	r.wait(0)
	w, linked := r.finish(), 0
	for e := range events(t, w, w.Processes[0]) {
		if e.Kind == abi.Read && e.Flags&abi.Tagged != 0 && e.Flags&abi.Unlinked == 0 && e.Sent != 0 {
			linked++
		}
	}
	if linked != 6 {
		t.Errorf("%d of 6 reads name their writes", linked)
	}
	r.checksAndReplays(w)
}

// checksAndReplays is replays for programs that may end before their second checkpoint.
func (r *recording) checksAndReplays(w *window.Window) {
	r.t.Helper()
	reprise(r.t, "check", w.Dir()).expect(r.t, 0)
	for _, p := range replay(r.t, w.Dir()) {
		if live := read(r.t, r.in(p.Name+".out")); p.stdout != live {
			r.t.Errorf("%s printed %.200q live, and %.200q in replay", p.Name, live, p.stdout)
		}
	}
}

func TestEveryByteThatWasWrittenOutlivesAnExit(t *testing.T) {
	t.Parallel()
	sockets.build(t)
	for name, b := range map[string]binary{"stock": sockets.stock, "recorded": sockets.shimmed} {
		t.Run(name, func(t *testing.T) {
			r := record(t, unhurried)
			work, err := os.Open(r.in("work")) // its path may be too long for a socket's name
			must(t, err)
			l, err := net.Listen("unix", fmt.Sprintf("/proc/self/fd/%d/peer", work.Fd()))
			must(t, err)
			r.start("writer", b.path(t), "lastbytes")
			c, err := l.Accept()
			must(t, err)
			r.wait(0)
			received, err := io.Copy(io.Discard, c)
			if written := strings.TrimSpace(read(t, r.in("writer.out"))); err != nil || strconv.FormatInt(received, 10) != written {
				t.Errorf("%s wrote %s bytes, and %d came: %v", b.path(t), written, received, err)
			}
			_, _, _ = c.Close(), l.Close(), work.Close()
			r.finishIfBegun()
		})
	}
}

// lineServer records a server that speaks first, and returns its address.
func lineServer(t *testing.T) (*recording, netip.AddrPort) {
	t.Parallel()
	sockets.build(t)
	r := record(t, unhurried)
	r.start("server", sockets.shimmed.path(t), "lines", "server")
	r.until("the server to listen", func() bool { _, err := os.Stat(r.in("work/address")); return err == nil })
	return r, netip.MustParseAddrPort(read(t, r.in("work/address")))
}

func (s *stage) until(what string, done func() bool) {
	s.t.Helper()
	for began := time.Now(); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Since(began) > patience {
			s.t.Fatalf("waited too long for %s", what)
		}
	}
}

// stopLines ends the programs called "lines", and returns their window once it has replayed.
func (r *recording) stopLines() *window.Window {
	r.t.Helper()
	last := map[bool]string{true: "work/stop", false: "work/done"}[r.processes["client"] != nil]
	must(r.t, os.WriteFile(r.in(last), nil, 0o600))
	r.wait(0)
	w := r.finish()
	r.checksAndReplays(w)
	return w
}

// reads describes each read of a process in turn: T if it is tagged, U if it is unlinked, and O otherwise.
func reads(t *testing.T, w *window.Window, name string) string {
	var all []byte
	for _, p := range w.Processes {
		for r := range events(t, w, p) {
			switch {
			case p.Name != name || r.Kind != abi.Read:
			case r.Flags&abi.Tagged != 0:
				all = append(all, 'T')
			case r.Flags&abi.Unlinked != 0:
				all = append(all, 'U')
			default:
				all = append(all, 'O')
			}
		}
	}
	return string(all)
}

func echo(t *testing.T, c net.Conn, line string) {
	t.Helper()
	must(t, c.SetDeadline(time.Now().Add(patience)))
	_, err := fmt.Fprintln(c, line)
	must(t, err)
	lines := bufio.NewScanner(c)
	for _, want := range []string{"ready", line} {
		if !lines.Scan() || lines.Text() != want {
			t.Fatalf("got %q for %q: %v", lines.Text(), want, lines.Err())
		}
	}
}

// The stranger here has captured a recorded client's messages.
func TestAStrangerCannotReplayTagsOntoItsConnection(t *testing.T) {
	r, server := lineServer(t)
	channel := r.channelOf("tcp", int(server.Port()))
	tap, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer tap.Close()
	r.redirectTags(server, tap.LocalAddr().(*net.UDPAddr).Port)
	r.start("client", sockets.shimmed.path(t), "lines", "client")
	r.awaitLines("client", 3)

	var captured [][]byte
	for writes := 0; writes < 2; {
		b, m := make([]byte, tag.MaxMessage), tag.Message{}
		must(t, tap.SetDeadline(time.Now().Add(patience)))
		n, err := tap.Read(b)
		must(t, err)
		if captured = append(captured, b[:n]); m.Parse(b[:n]) && m.Kind == tag.Write {
			writes++
		}
	}
	stranger, err := net.Dial("tcp", server.String())
	must(t, err)
	defer stranger.Close()
	for _, b := range captured {
		var m tag.Message
		if m.Parse(b); m.Kind == tag.Dialling {
			continue
		}
		m.Flow++
		sendTag(t, channel, 0, &m)
		_, err = channel.Write(b)
		must(t, err)
	}
	echo(t, stranger, "hello") // the very bytes that the captured tags describe
	own := uint16(stranger.LocalAddr().(*net.TCPAddr).Port)

	w := r.stopLines()
	for _, p := range w.Processes {
		fd := int32(-1)
		for e := range events(t, w, p) {
			if e.Op == syscall.SYS_ACCEPT4 && e.Result >= 0 && e.Data[6] == byte(own>>8) && e.Data[7] == byte(own) {
				fd = int32(e.Result)
			}
			if e.FD == fd && e.Flags&abi.Tagged != 0 {
				t.Fatalf("the stranger's connection is taken for a recorded one: %+v", e)
			}
		}
		if p.Name == "server" && fd < 0 {
			t.Error("the stranger's connection is not in the log")
		}
	}
}

// entryOf is the path of a listener's entry in the directory.
func (r *recording) entryOf(server netip.AddrPort) string {
	return filepath.Join(r.host, "listeners", fmt.Sprint("tcp-00000000000000000000ffff7f000001-", server.Port()))
}

// redirectTags makes the clients of a listener send their tags to another port.
func (r *recording) redirectTags(server netip.AddrPort, port int) {
	const companionAt = 24
	entry, err := os.OpenFile(r.entryOf(server), os.O_WRONLY, 0)
	must(r.t, err)
	defer entry.Close()
	_, err = entry.WriteAt([]byte{byte(port), byte(port >> 8)}, companionAt)
	must(r.t, err)
}

func TestAFloodOfFalseTagsHoldsNobodyUp(t *testing.T) {
	r, server := lineServer(t)
	channel, stop := r.channelOf("tcp", int(server.Port())), make(chan struct{})
	flooding := make(chan struct{})
	go func() {
		for n := 0; ; n++ {
			select {
			case <-stop:
				return
			default:
				_, _ = channel.Write(make([]byte, n%100)) // the port may have closed
			}
			if n == 10_000 {
				close(flooding)
			}
		}
	}()
	<-flooding
	for range 20 {
		c, err := net.Dial("tcp", server.String())
		must(t, err)
		echo(t, c, "hello")
		must(t, c.Close())
	}
	close(stop)
	if got := reads(t, r.stopLines(), "server"); strings.Trim(got, "O") != "" {
		t.Errorf("the server's reads are %s", got)
	}
}

// lateTags records a connection whose client hears of the listener after some lines. That happens when
// a first SYN is lost as a server restarts, or news from another machine is late.
func lateTags(t *testing.T) *window.Window {
	r, server := lineServer(t)
	entry := r.entryOf(server)
	must(t, os.Rename(entry, entry+".hidden"))
	r.start("client", sockets.shimmed.path(t), "lines", "client")
	r.awaitLines("client", 3)
	must(t, os.Rename(entry+".hidden", entry))
	r.awaitLines("client", 250) // each takes 5 ms or more, and the client looks once a second or more
	return r.stopLines()
}

// The change is at the server's second read, which has no tag.
func TestARerunCarriesAConnectionWhoseTagsBeganLate(t *testing.T) {
	w := lateTags(t)
	d := rerun(t, w, process(w, "server").Event(deliveries(t, w, "server")[1].Seq), time.Millisecond)
	if got := len(deliveries(t, d.window, "server")); got < 20 || strings.Contains(fmt.Sprint(d.Unanswered), "no tags") {
		t.Errorf("the server read %d of over 200 lines, and these are unanswered: %+v", got, d.Unanswered)
	}
}

func TestAConnectionGetsTagsOnceItsListenerIsKnown(t *testing.T) {
	w := lateTags(t)
	for _, name := range []string{"server", "client"} {
		if got := reads(t, w, name); !strings.HasPrefix(got, "O") || !strings.HasSuffix(got, "TTT") {
			t.Errorf("the %s's reads are %s", name, got)
		}
	}
}

// The client's Hello arrives, and then none of its tags, though its writes say that they have some.
func TestAReadWhoseTagIsLostSaysSo(t *testing.T) {
	t.Parallel()
	sockets.build(t)
	r := record(t, unhurried)
	r.start("server", sockets.shimmed.path(t), "lost", "server")
	r.until("the server to listen", func() bool { _, err := os.Stat(r.in("work/address")); return err == nil })
	server := netip.MustParseAddrPort(read(t, r.in("work/address")))
	channel := r.channelOf("tcp", int(server.Port()))
	lossy, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer lossy.Close()
	r.redirectTags(server, lossy.LocalAddr().(*net.UDPAddr).Port)
	r.start("client", sockets.shimmed.path(t), "lost", "client")
	r.until("the client to write", func() bool { return read(t, r.in("client.out")) == "cause\nsent\n" })
	r.until("the client to end", func() bool { return r.state("client") == 'Z' }) // or it would repeat its tag when asked
	for m := (tag.Message{}); m.Kind != tag.Open; {
		b := make([]byte, tag.MaxMessage)
		n, err := lossy.Read(b)
		must(t, err)
		if m = (tag.Message{}); m.Parse(b[:n]) && m.Kind == tag.Open {
			_, err = channel.Write(b[:n])
			must(t, err)
		}
	}
	must(t, os.WriteFile(r.in("work/accept"), nil, 0o600))
	r.wait(0)
	w := r.finish()
	r.checksAndReplays(w)
	if got := reads(t, w, "server"); got != "U" {
		t.Errorf("the server's reads are %s", got)
	}
}

// The programs check every byte, so a rerun that repeated the bytes of such a read, or moved them, would stop them.
func TestARerunPassesOverLostTags(t *testing.T) {
	t.Parallel()
	p := named("tcp")
	p.from.build(t)
	r := record(t, pace{length: time.Second, epoch: endless}) // a checkpoint's descriptors would still know the tags
	r.keepEveryPayload()
	p.launch(r.stage, "")
	r.wait(0)
	lose := func(_ *window.Segment, e *abi.Record) {
		if e.Kind == abi.Read && e.Flags&abi.Tagged != 0 && e.Sent%5 == 0 {
			e.Flags, e.Sent, e.Offset = e.Flags&^abi.Tagged|abi.Unlinked, 0, 0
		}
	}
	carriesOn(t, windowtest.Open(t, windowtest.Rewrite(t, r.finish().Dir(), windowtest.Edit{Record: lose})))
}

func TestTagsOverLoopbackAreShort(t *testing.T) {
	r, _ := lineServer(t)
	r.start("client", sockets.shimmed.path(t), "lines", "client")
	r.awaitLines("client", 201) // the greeting, and then 200 echoes: 400 writes, however soon the client stops
	if w := r.stopLines(); w.TagBytes > 16*w.TaggedWrites || w.TaggedWrites < 400 {
		t.Errorf("%d writes took %d bytes of tags", w.TaggedWrites, w.TagBytes)
	}
}

func TestACallbackThatWaitsAfterAShortCallIsWokenOnAllCores(t *testing.T) {
	t.Parallel()
	sockets.build(t)
	for name, want := range map[string]string{"spreadread": `read "HEADbody"`, "spreadwrite": "received 1000000"} {
		t.Run(name, func(t *testing.T) {
			r := record(t, unhurried, "--messages")
			r.env = append(r.env, "GOMAXPROCS=2")
			r.start(name, sockets.shimmed.path(t), name)
			r.wait(0)
			if got := read(t, r.in(name+".out")); !strings.Contains(got, want) {
				t.Errorf("it printed %q", got)
			}
			r.finish()
		})
	}
}
