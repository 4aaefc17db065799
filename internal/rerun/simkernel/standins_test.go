package simkernel

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

const resolverAddress = "10.0.0.2:53"

// dnsMessage returns a query for a name's address, or the answer if that is given.
func dnsMessage(t *testing.T, name, ip string) []byte {
	t.Helper()
	q := dnsmessage.Question{Name: dnsmessage.MustNewName(name), Type: dnsmessage.TypeA, Class: dnsmessage.ClassINET}
	m := dnsmessage.Message{Header: dnsmessage.Header{ID: 7, Response: ip != ""}, Questions: []dnsmessage.Question{q}}
	if ip != "" {
		m.Answers = []dnsmessage.Resource{{Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class, TTL: 1}, Body: &dnsmessage.AResource{A: netip.MustParseAddr(ip).As4()}}}
	}
	b, err := m.Pack()
	if err != nil {
		t.Fatal(err)
	}
	return b
}

// lookedUp returns a recorded lookup of db. at some ms.
func lookedUp(t *testing.T, at int64, ip string) *baseline.Opening {
	o := opening(int32(at), abi.Datagrams)
	o.Traits, o.Remote, o.Opened, o.OpenedAt = abi.IsDialled, address(resolverAddress), uint64(at), at*ms
	o.Exchanges = []*baseline.Exchange{{Opening: o, Asks: []abi.Record{{Seq: uint64(at), Time: at * ms}}, Answers: heardAt(uint64(at)+1, at+1, string(dnsMessage(t, "db.", ip)))}}
	return o
}

func (p *process) datagramSocket(now int64, to string) int64 {
	fd := p.add(&socket{owner: p, family: unix.AF_INET, kind: abi.Datagrams})
	p.model(now, connecting(fd, to))
	return fd
}

func (p *process) readAt(now, fd int64) []byte {
	q := question(unix.SYS_READ, fd, "")
	q.Result = 512
	b, _, _ := abi.NextPiece(p.model(now, q).Data)
	return b
}

func TestANameIsLookedUpAsFarAsTheRecordingVouchesForIt(t *testing.T) {
	const a, b = "10.0.0.5", "10.0.0.6"
	for name, c := range map[string]struct {
		openings     []*baseline.Opening
		noted, found string
		isGuess      bool
	}{
		"between two answers that agree":     {openings: []*baseline.Opening{lookedUp(t, 100, a), lookedUp(t, 9000, a)}, found: a},
		"between two that do not":            {openings: []*baseline.Opening{lookedUp(t, 100, a), lookedUp(t, 9000, b)}, found: a, isGuess: true},
		"within the time to live":            {openings: []*baseline.Opening{lookedUp(t, 2500, a)}, found: a},
		"after it":                           {openings: []*baseline.Opening{lookedUp(t, 100, a)}, found: a, isGuess: true},
		"noted earlier, and still connected": {openings: []*baseline.Opening{outsideConnection(a + ":5432")}, noted: "db " + a + "\n", found: a},
		"noted earlier, and not connected":   {noted: "db " + a + "\n", found: a, isGuess: true},
		"never looked up":                    {isGuess: true},
	} {
		t.Run(name, func(t *testing.T) {
			w, ps := changed(lifeOf("client", "h", c.openings...))
			w.Preamble = func(*baseline.Life, int32) []byte { return []byte(c.noted) }
			p := ps[0]
			p.leave(0, "")
			fd := p.datagramSocket(3000*ms, resolverAddress)
			p.model(3000*ms, question(unix.SYS_WRITE, fd, string(dnsMessage(t, "db.", ""))))
			for _, op := range w.deferredOps {
				op.do()
			}
			var answer finding
			if err := answer.Unpack(p.readAt(3100*ms, fd)); err != nil {
				t.Fatal(err)
			}
			found := ""
			for _, ip := range answer.addresses() {
				found += ip.String()
			}
			isGuess := slices.ContainsFunc(p.doubts, func(d *Doubt) bool { return d.Decisive })
			if found != c.found || isGuess != c.isGuess {
				t.Errorf("it found %q; that it is a guess is %v", found, isGuess)
			}
		})
	}
}

func TestADatagramThatOnlyTheRerunSendsMayHaveEffectsUnlessItGoesToASink(t *testing.T) {
	const collector = "10.0.0.3:8125"
	for _, isSink := range []bool{false, true} {
		old, request := opening(4, abi.Datagrams), opening(5, abi.Stream)
		old.Remote = address(collector)
		request.Exchanges = []*baseline.Exchange{{Opening: request, Answers: heardAt(900, 500, "GET / HTTP/1.1\r\nHost: shop\r\n\r\n")}}
		w, ps := changed(lifeOf("service", "h", old, request))
		if w.until = 1000 * ms; isSink {
			w.Sinks = []string{collector}
		}
		p := ps[0]
		p.leave(0, "")
		p.times = []eventTime{{1, 0}}
		p.model(100*ms, question(unix.SYS_WRITE, 4, "orders:1|c"))
		if isGuess := slices.ContainsFunc(w.conclude().Guesses, func(g Guess) bool { return strings.Contains(g.Why, "a datagram to this address") }); isGuess == isSink {
			t.Errorf("that it is a sink is %v, and that the next request is a guess is %v", isSink, isGuess)
		}
	}
}

func TestAProcessFindsItsWorkingFolderThoughTheRecordingNeverLooked(t *testing.T) {
	w, ps := changed(lifeOf("service", "h"))
	w.StartingFolder = func(*baseline.Life) string { return "/srv" }
	p := ps[0]
	look := func(name string) int64 { return p.model(0, question(kernel.SysFstatat, unix.AT_FDCWD, name)).Result }
	if look(".") != 0 || look("/srv") != 0 || p.hasGuess("") {
		t.Errorf("os.Getwd fails, or is a guess: %+v", p.doubts)
	}
	if look("/srv/config"); !p.hasGuess("never looked") {
		t.Error("what the folder holds is no guess")
	}
}
