package simkernel

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/links"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

// A proxiedCall is the two logs of one HTTP/1 request that a proxy has passed on.
type proxiedCall struct {
	*windowtest.Builder
	client, server *windowtest.Process
}

const proxiedStream = (1<<31 | 2) << 32

func (c proxiedCall) message(p *windowtest.Process, kind abi.Kind, flags abi.Flags) abi.Record {
	return p.Add(abi.Record{Kind: kind, Op: map[abi.Kind]abi.Op{abi.Send: abi.OpSend, abi.Deliver: abi.OpDeliver}[kind], FD: 5, Stream: proxiedStream, Flags: flags})
}

func (c proxiedCall) write(p *windowtest.Process, text string) abi.Record {
	return p.Add(abi.Record{Kind: abi.Write, Op: unix.SYS_WRITE, FD: 5, Result: int64(len(text))})
}

func (c proxiedCall) read(p *windowtest.Process, text string) {
	p.Add(abi.Record{Kind: abi.Read, Op: unix.SYS_READ, FD: 5, Flags: abi.Kept, Result: int64(len(text)), Data: pieces([]byte(text))})
}

func (c proxiedCall) serverSends()  { c.message(c.server, abi.Send, abi.Reply) }
func (c proxiedCall) serverWrites() { c.write(c.server, "a reply") }
func (c proxiedCall) clientReads()  { c.read(c.client, "a reply") }

func (c proxiedCall) clientDecodes() {
	c.message(c.client, abi.Deliver, abi.Reply)
	c.client.Add(abi.Record{Kind: abi.Poll, Op: abi.OpWait})
}

// proxyOf records a request, a pause of 30 ms, and then some steps. It returns the proxy of a rerun that ends some time after the request.
func proxyOf(t *testing.T, lasts int64, steps []func(proxiedCall)) *proxy {
	const request = "GET / HTTP/1.1\r\nHost: a\r\n\r\n"
	b := windowtest.New(t)
	c := proxiedCall{b, b.Start("client", 1), b.Start("server", 1)}
	change := b.Now
	b.Now += 5000 * ms
	c.client.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_SOCKET, Result: 5})
	c.client.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_CONNECT, FD: 5, Conn: 1})
	send, write := c.message(c.client, abi.Send, 0), c.write(c.client, request)
	c.server.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_ACCEPT4, FD: 3, Result: 5, Conn: 2})
	c.read(c.server, request)
	until := c.message(c.server, abi.Deliver, 0).Time + lasts
	b.Now += 30 * ms
	for _, step := range steps {
		step(c)
	}
	logs := b.Window()
	lives, err := baseline.Lives(logs, change, until)
	if err != nil || baseline.Study(logs, lives, change, until) != nil {
		t.Fatal("the window cannot be studied")
	}
	lives[0].Said = map[uint64][]byte{write.Seq: []byte(request)}
	lives[1].Openings[1].Requests[0].Sender = links.Link{Process: c.client.ID, Seq: send.Seq}
	_, processes := changed(lives...)
	return processes[0].proxies[0]
}

func TestAProxyHasATimeoutOnlyIfItAnsweredBeforeItsServer(t *testing.T) {
	type steps = []func(proxiedCall)
	sends, writes, reads, decodes := proxiedCall.serverSends, proxiedCall.serverWrites, proxiedCall.clientReads, proxiedCall.clientDecodes
	for _, c := range []struct {
		name     string
		lasts    int64
		steps    steps
		timedOut bool
	}{
		{"an ordinary reply", 1000 * ms, steps{sends, writes, reads, decodes}, false},
		{"the study ends between the request and the reply", -1990 * ms, steps{sends, writes, reads, decodes}, false},
		{"the server stalls between its write and that write's stamp", 1000 * ms, steps{sends, reads, decodes, writes}, false},
		{"the window ends between the client's read and the server's stamps", 1000 * ms, steps{reads}, false},
		{"the proxy answers first", 1000 * ms, steps{reads, decodes, sends, writes}, true},
		{"only the proxy answers", 1000 * ms, steps{reads, decodes}, true},
	} {
		if x := proxyOf(t, c.lasts, c.steps); (x.gaveUp < never) != c.timedOut {
			t.Errorf("%s: the proxy is taken to wait for %d µs", c.name, x.gaveUp)
		}
	}
}

func TestAKnownProxyMayHavePassedOnACallWithNoTag(t *testing.T) {
	callsAgain := func(c proxiedCall) {
		c.message(c.client, abi.Send, 0)
		c.message(c.server, abi.Deliver, 0)
	}
	first := []func(proxiedCall){proxiedCall.serverSends, proxiedCall.serverWrites, proxiedCall.clientReads, proxiedCall.clientDecodes}
	for want, steps := range [][]func(proxiedCall){first, append(first, callsAgain)} {
		if got := len(proxyOf(t, 1000*ms, steps).upstream[0].peers); got != want {
			t.Errorf("with %d such calls, the server may have heard from %d processes with no link", want, got)
		}
	}
}
