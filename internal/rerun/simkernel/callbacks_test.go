package simkernel

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

func heardAt(seq uint64, at int64, text string) []baseline.Input {
	return []baseline.Input{{Record: abi.Record{Seq: seq, Time: at * ms, Result: int64(len(text))}, Payload: []byte(text)}}
}

// An outsideCall is a request to a server on a connection of its own, and when each run makes it, in ms. A rerun's 0 is never.
type outsideCall struct {
	address, request string
	was, is          int64
}

// guessedAfter reports whether a process that made some calls, and had another opening, has a guess with some words.
func guessedAfter(words string, other *baseline.Opening, calls ...outsideCall) bool {
	return slices.ContainsFunc(afterCalls(other, calls...).conclude().Guesses, func(g Guess) bool { return strings.Contains(g.Why, words) })
}

func afterCalls(other *baseline.Opening, calls ...outsideCall) *World {
	openings, said := []*baseline.Opening{other}, map[uint64][]byte{}
	for i, c := range calls {
		o, seq := opening(int32(10+i), abi.Stream), uint64(c.was)
		o.Traits, o.Remote, said[seq] = abi.IsDialled, baseline.Sockaddr(unix.AF_INET, netip.MustParseAddrPort(c.address)), []byte(c.request)
		o.Exchanges = []*baseline.Exchange{{Opening: o, Asks: []abi.Record{{Seq: seq, Time: c.was * ms}}, Answers: heardAt(seq+1, c.was+1, "+OK\r\n")}}
		openings = append(openings, o)
	}
	life := lifeOf("a", "h", openings...)
	life.Said = said
	w, ps := changed(life)
	p := ps[0]
	w.until, w.Tolerance = 1000*ms, 2*ms
	p.leave(0, "")
	p.times = []eventTime{{1, 0}}
	for i, c := range calls {
		if t := w.network.sockets[openings[i+1]].talk; c.is != 0 {
			t.ask(t.noteWrite([]byte(c.request), &abi.Record{Time: c.is * ms}), []byte(c.request), 1, c.is*ms)
			t.noteRead(2, (c.is+1)*ms, (c.was+1)*ms)
		}
	}
	return w
}

func TestWhatMayHaveComeOfAMovedRequestIsAGuess(t *testing.T) {
	request := func(at int64, target string) *baseline.Opening {
		o := opening(3, abi.Stream)
		o.Exchanges = []*baseline.Exchange{{Opening: o, Answers: heardAt(900, at, "POST "+target+" HTTP/1.1\r\nHost: shop\r\n\r\n")}}
		return o
	}
	file := func(at int64, text string) *baseline.Opening {
		o := opening(3, abi.File)
		o.Opened, o.OpenedAt, o.Size = 900, at*ms, int64(len(text))
		o.Known.Write(0, []byte(text))
		return o
	}
	for _, c := range []struct {
		name  string
		is    int64
		input *baseline.Opening
		guess bool
	}{
		{"a request while it is late", 100, request(50, "/ping"), true},
		{"a file while it is late", 100, file(50, "done"), true},
		{"a later callback", 100, request(500, "/paid?id=order-7"), true},
		{"a later file", 100, file(500, "order-7 is paid"), true},
		{"the callback of a request that is gone", 0, request(500, "/paid?id=order-7"), true},
		{"a later callback that names nothing", 100, request(500, "/ping"), true},
		{"an earlier request", 100, request(5, "/paid?id=order-7"), false},
		{"the callback of a request that is on time", 11, request(500, "/paid?id=order-7"), false},
	} {
		call := outsideCall{"10.0.0.1:80", "POST /charge HTTP/1.1\r\nHost: shop\r\n\r\norder-7", 10, c.is}
		if got := guessedAfter("may have come of", c.input, call); got != c.guess {
			t.Errorf("%s: a guess is %v", c.name, got)
		}
	}
}

func TestAReplicaSharesItsPrimarysData(t *testing.T) {
	write := outsideCall{"10.0.0.1:6379", "*3\r\n$3\r\nSET\r\n$1\r\na\r\n$1\r\n1\r\n", 10, 100}
	for key, guess := range map[string]bool{"a": true, "b": false} {
		read := outsideCall{"10.0.0.2:6379", "*2\r\n$3\r\nGET\r\n$1\r\n" + key + "\r\n", 50, 50}
		if got := guessedAfter("now comes after it", opening(3, abi.Device), write, read); got != guess {
			t.Errorf("a write of a passes a read of %s at another address: a guess is %v", key, got)
		}
	}
}

func TestAnOutsideServerMayReadAFileThatOnlyTheRerunHasChanged(t *testing.T) {
	for at, guess := range map[int64]bool{20: true, 90: false} {
		w := afterCalls(opening(3, abi.Device), outsideCall{"10.0.0.1:80", "GET /report HTTP/1.1\r\nHost: shop\r\n\r\n", 50, 50})
		p := w.processes[0]
		p.last.Time = at * ms
		if p.change(p.fileAt("report")); w.assumes("may read a file") != guess {
			t.Errorf("with a write at %d ms, the guess is not %v", at, guess)
		}
	}
}

// The other server may be a client of the store. A SET always answers OK, so its own answer is no guess.
func TestAnotherServerMaySeeAWriteThatHasMoved(t *testing.T) {
	const set, get = "*3\r\n$3\r\nSET\r\n$1\r\na\r\n$1\r\n1\r\n", "*2\r\n$3\r\nGET\r\n$1\r\na\r\n"
	ask := outsideCall{"10.0.0.2:80", "GET /has HTTP/1.1\r\nHost: shop\r\n\r\n", 50, 50}
	for command, guess := range map[outsideCall]bool{{"10.0.0.1:6379", set, 10, 100}: true, {"10.0.0.1:6379", set, 10, 11}: false, {"10.0.0.1:6379", get, 10, 100}: false} {
		if guessedAfter("a write to this store", opening(3, abi.Device), command, ask) != guess {
			t.Errorf("after %+v, the guess is not %v", command, guess)
		}
	}
}

func TestTheLateEndOfAConnectionMayFreeALock(t *testing.T) {
	for closed, guess := range map[int64]bool{21: false, 90: true, 0: true} {
		w := afterCalls(opening(3, abi.Device), outsideCall{"10.0.0.1:99", "lock", 10, 10}, outsideCall{"10.0.0.1:99", "try", 50, 50})
		holder := w.outside["10.0.0.1:99"].talks[0]
		holder.script.ClosedAt, holder.closedAt = 20*ms, closed*ms
		if w.assumes("a connection to this server") != guess {
			t.Errorf("with the close at %d ms, the guess is not %v", closed, guess)
		}
	}
}
