package simkernel

import (
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/httpwire"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

func (p *process) hasGuess(words string) bool {
	return slices.ContainsFunc(p.doubts, func(d *Doubt) bool { return d.Decisive && strings.Contains(d.Why, words) })
}

func TestACallWhoseEffectIsNotModelledIsAGuess(t *testing.T) {
	for mode, guess := range map[uint64]bool{0: false, unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE: true} {
		_, ps := changed(lifeOf("a", "h"))
		p := ps[0]
		p.leave(0, "")
		p.model(0, question(unix.SYS_FALLOCATE, p.opens("f", unix.O_CREAT|unix.O_TRUNC), "", mode, 0, 10))
		if p.hasGuess("not modelled") != guess {
			t.Errorf("with mode %d, the guess is not %v", mode, guess)
		}
	}
}

// logged returns the first process of a world in which it has left its log at once, and the time of that.
func logged(t *testing.T, log func(b *windowtest.Builder, l fileLog)) (*process, int64) {
	b := windowtest.New(t)
	l := fileLog{b.Start("a", 1)}
	change := l.call(unix.SYS_GETPID, abi.Record{})
	log(b, l)
	_, ps := studied(t, b, change)
	return ps[0], change.Time
}

func TestAWriteWhileTheRecordedDiskWasFullIsAGuess(t *testing.T) {
	for after, guess := range map[int64]bool{ms: false, 20 * ms: true, 500 * ms: true, 1500 * ms: true, 3000 * ms: false} {
		p, began := logged(t, func(b *windowtest.Builder, l fileLog) {
			l.open(toAppend, 7, 0)
			for _, result := range []int64{3, failure(unix.ENOSPC), 3} {
				l.call(unix.SYS_WRITE, abi.Record{FD: 3, Result: result})
				b.Now += 1000 * ms
			}
		})
		p.model(began+after, question(unix.SYS_WRITE, p.opensAt(began, toAppend, unix.O_WRONLY), "abc"))
		if p.hasGuess("no space") != guess {
			t.Errorf("after %d µs, the guess is not %v", after, guess)
		}
	}
}

func TestAWriteToADescriptorForReadingFails(t *testing.T) {
	p, began := logged(t, func(_ *windowtest.Builder, l fileLog) { l.readFile(7, "old") })
	if r := p.model(began, question(unix.SYS_WRITE, p.opensAt(began, toRead, unix.O_RDONLY), "abc")); r.Result != failure(unix.EBADF) {
		t.Errorf("it gives %d", r.Result)
	}
}

func TestALateReadOfAFileThatAnotherProgramChangedIsAGuess(t *testing.T) {
	for _, c := range []struct {
		id    abi.FileID
		text  string
		after int64
		guess bool
	}{{8, "new", 1000 * ms, true}, {7, "new", 1000 * ms, true}, {7, "old", 1000 * ms, false}, {8, "new", 20 * ms, true}, {8, "new", ms, false}} {
		p, began := logged(t, func(b *windowtest.Builder, l fileLog) {
			l.readFile(7, "old")
			b.Now += 3000 * ms
			l.readFile(c.id, c.text)
		})
		if got := p.reads(p.opensAt(began+c.after, toRead, 0)); got != "old" || p.hasGuess("changed it") != c.guess {
			t.Errorf("%+v: it reads %q, with %d doubts", c, got, len(p.doubts))
		}
	}
}

func TestALateReadFindsItsBytesInAnotherOpening(t *testing.T) {
	p, began := logged(t, func(b *windowtest.Builder, l fileLog) {
		l.readFile(7, "rates")
		b.Now += 500 * ms
		l.open(toRead, 7, len("rates"))
		l.read("r")
	})
	if got := p.reads(p.opensAt(began+400*ms, toRead, 0)); got != "rates" || p.hasGuess("") {
		t.Errorf("it reads %q, with %d doubts", got, len(p.doubts))
	}
}

func TestANewConnectionComesFromItsHostsAddress(t *testing.T) {
	for _, shown := range []bool{true, false} {
		earlier := opening(3, abi.Stream)
		if shown {
			earlier.Local, earlier.Remote = address("10.0.0.1:40000"), address("10.0.0.2:80")
		}
		_, ps := changed(lifeOf("client", "h1", earlier), lifeOf("server", "h2", listening("10.0.0.2:80")))
		ps[0].leave(0, "")
		from := baseline.Address(ps[0].dialled(0, "10.0.0.2:80").peer.remote)
		if strings.HasPrefix(from, "10.0.0.1:") != shown || ps[0].hasGuess("its own address") == shown {
			t.Errorf("if the recording shows the route (%v), it comes from %s", shown, from)
		}
	}
}

func TestAnOutsideClientHangsUpOnlyWhenItHasTheWholeReply(t *testing.T) {
	for _, reply := range [][]string{
		{"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n", "1\r\na\r\n", "1\r\nb\r\n", "0\r\n\r\n"},
		{"in another", "protocol, or", "with TLS"},
	} {
		o, last := opening(3, abi.Stream), &baseline.Exchange{Answers: []baseline.Input{{Record: abi.Record{Seq: 9}}}}
		for i, piece := range reply[:3] {
			last.Asks = append(last.Asks, abi.Record{Seq: uint64(3 + i), Result: int64(len(piece))})
		}
		o.Exchanges = []*baseline.Exchange{{Answers: []baseline.Input{{Record: abi.Record{Seq: 2, Result: 5}, Payload: []byte("GET /")}}}, last}
		_, ps := changed(lifeOf("a", "h", o))
		p := ps[0]
		p.leave(0, "")
		p.model(ms, question(unix.SYS_READ, 3, "a buffer"))
		for i, piece := range reply {
			p.model(2*ms, question(unix.SYS_WRITE, 3, piece))
			if hungUp := len(p.sockets[0].inbox) > 0; hungUp != (i == len(reply)-1) {
				t.Errorf("after %q, that it has hung up is %v", piece, hungUp)
			}
		}
	}
}

func TestAFaultOnAProcessThatIsNotRerunIsAGuess(t *testing.T) {
	for to, guess := range map[string]bool{"bank": true, "a": false} {
		w, ps := changed(lifeOf("a", "h"))
		bank := &window.Process{Process: format.Process{ID: 7, Name: "bank"}}
		w.Absent, ps[0].Process.Segments = []format.ProcessID{bank.ID}, ps[0].Segments
		w.Inject([]abi.Rule{{Kind: abi.Error, To: abi.NameOf(to)}}, []*window.Process{bank}, nil)
		if ps[0].hasGuess("could not fire") != guess {
			t.Errorf("with a fault on %s, the guess is not %v", to, guess)
		}
	}
}

func TestADiskFaultSparesOutputAndDevices(t *testing.T) {
	for name, hit := range map[string]bool{"/dev/stdout": false, "/dev/null": false, "/dev/shm/log": true, "log": true} {
		if isOnDisk(&handle{file: &file{name: name}}, unix.SYS_WRITE) != hit {
			t.Errorf("that it hits %s is not %v", name, hit)
		}
	}
}

func TestAProxyPassesOnAStreamedReplyAsItDidInTheRecording(t *testing.T) {
	for _, reply := range [][]string{
		{"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n", "1\r\nb\r\n0\r\n\r\n"},
		{"HTTP/1.0 200 OK\r\n\r\na", "b"},
	} {
		_, ps := changed(lifeOf("a", "h"))
		read := &baseline.Exchange{Opening: &baseline.Opening{Life: ps[0].Life}, Asks: make([]abi.Record, 1), Answers: []baseline.Input{{Record: abi.Record{Time: 2 * ms, Result: 1}}}}
		like := &hop{Rewrite: httpwire.Rewrite{Sent: new(httpwire.Message)}, client: read, server: read, reply: &baseline.Exchange{Asks: []abi.Record{{Time: ms}, {Time: 900 * ms}}}}
		client := &socket{owner: ps[0], kind: abi.Stream}
		proxied := new(outsider)
		proxied.asProxy()
		f := &flight{client: &talk{socket: client, with: proxied}, like: like, reply: []byte(reply[0] + reply[1])}
		if f.relayPart([]byte(reply[0]), ms); len(client.inbox) != 1 {
			t.Fatalf("%q is held back", reply[0])
		}
		f.relayRest(true, 900*ms)
		if m, whole := httpwire.ParseReply(slices.Concat(client.inbox[0].bytes, client.inbox[1].bytes), "GET", false); !whole || string(m.Body) != "ab" {
			t.Errorf("%q arrives as %+v", reply, m)
		}
	}
}

func TestAClientOfManyCallsThatHangsUpBeforeItsReplyIsAGuess(t *testing.T) {
	for _, replied := range []bool{true, false} {
		o := opening(3, abi.Stream)
		o.FreeFrom, o.ClosedAt = 2, 2*ms
		o.Exchanges = []*baseline.Exchange{
			{Answers: []baseline.Input{{Record: abi.Record{Seq: 2, Result: 4}, Payload: []byte("call")}}},
			{Asks: []abi.Record{{Seq: 3, Result: 5}}, Answers: []baseline.Input{{Record: abi.Record{Seq: 4, Time: ms}}}},
		}
		_, ps := changed(lifeOf("a", "h", o))
		p := ps[0]
		p.leave(0, "")
		p.model(1, question(unix.SYS_READ, 3, "a buffer"))
		if p.sockets[0].paused = false; replied {
			p.model(2, question(unix.SYS_WRITE, 3, "reply"))
		}
		if p.model(2*ms, question(unix.SYS_READ, 3, "a buffer")); p.hasGuess("hung up") == replied {
			t.Errorf("that it was answered is %v, and so is the guess", replied)
		}
	}
}

func TestARequestWithNoTagMayPassThroughAKnownProxy(t *testing.T) {
	near, far := opening(3, abi.Stream), opening(3, abi.Stream)
	near.Traits, near.Remote = abi.IsDialled, address("10.0.0.9:80")
	near.Requests, far.Requests = []baseline.Request{{Method: "GET /page"}}, []baseline.Request{{Method: "GET /page"}}
	w, ps := changed(lifeOf("client", "h", near), lifeOf("server", "h", far))
	client := w.network.sockets[near].talk
	client.peers = nil
	client.with.asProxy()
	w.findRelays()
	if !slices.Contains(client.peers, ps[1]) {
		t.Error("its reply is taken to be the proxy's own")
	}
}
