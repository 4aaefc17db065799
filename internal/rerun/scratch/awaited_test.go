package scratch

import (
	"strings"
	"testing"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/scratch/redis"
	"reprise.dev/reprise/internal/rerun/stores"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/test/needs"
)

const poppedJob = "*2\r\n$4\r\njobs\r\n$1\r\na"

// The log begins at 5 s, with an answer that has no request.
func TestAPopThatWaitsAtACheckpointIsInferred(t *testing.T) {
	for name, c := range map[string]struct {
		answer, next string
		heard, sent  int64 // ms; the second is 0 if no request is inferred
	}{
		"a job":               {poppedJob, "blpop jobs 1", 5005, 4999},
		"its time runs out":   {"*-1", "blpop jobs 1", 5400, 4398},
		"a job that is moved": {"$1\r\na", "blmove jobs taken left right 0", 5400, 4999},
		"a prompt value":      {"$1\r\na", "blmove jobs taken left right 0", 5001, 0},
		"a missing key":       {"$-1", "blpop jobs 1", 5001, 0},
		"another queue's job": {poppedJob, "blpop mail 1", 5400, 0},
		"it never pops":       {poppedJob, "get jobs", 5400, 0},
	} {
		next := command{text: c.next}.sentAt(0).Bytes
		life := &baseline.Life{Segments: []*window.Segment{{First: 1, From: 5e6}}, Said: map[uint64][]byte{3: next}}
		heard := baseline.Input{Record: abi.Record{Seq: 2, Time: c.heard * 1000, Result: int64(len(c.answer) + 2)}, Payload: []byte(c.answer + "\r\n")}
		o := &baseline.Opening{Life: life, Exchanges: []*baseline.Exchange{{Answers: []baseline.Input{heard}}, {Asks: []abi.Record{{Seq: 3, Time: 6e6}}}}}
		conn := &engine.Conn{Process: new(window.Process), Opening: o}
		if err := (&store{engine: new(redis.Engine)}).cutRequests(conn, 7e6); err != nil {
			t.Fatal(err)
		}
		first := conn.Requests[0]
		if first.Inferred != (c.sent != 0) || first.Inferred && (first.Sent/1000 != c.sent || string(first.Answer) != string(heard.Payload) || len(conn.Prelude) > 0) {
			t.Errorf("after %s, the first request is %+v", name, first)
		}
	}
}

func TestAPopMayBeServedALittleAfterItsTimeout(t *testing.T) {
	needs.Programs(t)
	pop, push := command{"blpop jobs 1", poppedJob, 200, 200}, command{"rpush jobs a", ":1", 1240, 1240}
	next := command{"blpop jobs 1", "*-1", 700, 700} // of another worker
	sentAt := func(c command, ms int64) *engine.Request {
		r := c.sentAt(ms)
		if c == next {
			r.Answered, r.Finished = 1750_000, 1750_000
		}
		if c == pop {
			r.Answered, r.Finished = push.was*1000+300, push.was*1000+300
		}
		return r
	}
	commands := []command{{"del jobs", ":0", 150, 150}, pop, next, push, {"llen jobs", ":0", 1900, 2100}}
	if answers, guesses := rerunOn(t, new(redis.Engine), sentAt, commands); guesses != "" || !strings.Contains(answers, "jobs $1 a") {
		t.Errorf("the answers are %q, and the guesses %q", answers, guesses)
	}
}

func TestAPopThatWaitedIsNoSignOfAStall(t *testing.T) {
	quick, pop := request("get", 10, 20, 0), request("get", 500, 900_000, 0)
	pop.Blocks = true
	p := rehearsed(t, quick, pop)
	p.index(stores.Redis)
	if why := guessAt(copyOf(p), quick, 5000); why != "" {
		t.Error(why)
	}
}
