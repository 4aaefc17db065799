package scratch

import (
	"strings"
	"testing"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/scratch/redis"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/rerun/stores"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/test/needs"
)

func TestANewRequestTakesItsOwnClientsRoundTrip(t *testing.T) {
	in := func(cluster string) *window.Process {
		p := new(window.Process)
		p.Cluster = cluster
		return p
	}
	near, far := in("us"), in("ap")
	for _, most := range []*window.Process{near, far} {
		p := &plan{image: counter{}, recording: &engine.Recording{Until: 9e6}}
		for i, process := range []*window.Process{near, far, most, most, most} {
			sent := int64(i+1) * 1e6
			r := request("get", sent, sent+map[*window.Process]int64{near: 300, far: 180_000}[process], 0)
			r.Conn.Process = process
			p.recording.Conns, p.recording.Requests = append(p.recording.Conns, r.Conn), append(p.recording.Requests, r)
		}
		if err := p.rehearse(t.Context()); err != nil {
			t.Fatal(err)
		}
		p.index(stores.Redis)
		for process, want := range map[*window.Process]int64{near: 300, far: 180_000, in("us"): 300, in("ap"): 180_000} {
			r := request("incr", 0, 0, 0)
			if r.Conn.Process = process; p.usualLatency(r) != want {
				t.Errorf("with most requests from %s, one from %s takes %d µs", most.Cluster, process.Cluster, p.usualLatency(r))
			}
		}
	}
}

// The first client's clock is 100 ms behind the other's.
func TestADeadlineByAClientsClockIsKnownOnlyToWithinTheSkew(t *testing.T) {
	needs.Programs(t)
	sentAt := func(c command, ms int64) *engine.Request {
		r := c.sentAt(ms)
		if strings.HasPrefix(c.text, "set") {
			r.ClientClock -= 100_000
		}
		return r
	}
	const dated, counted = "set k x pxat 1700000000600", "set k x px 500"
	for _, c := range []struct {
		set            string
		readAt         int64
		answers, guess string
	}{
		{dated, 650, "", "known only to within 100 ms"},
		{dated, 750, "", "known only to within 100 ms"},
		{dated, 500, "+OK $1 x", ""},
		{dated, 900, "+OK $-1", ""},
		{counted, 650, "+OK $1 x", ""},
	} {
		answers, guesses := rerunOn(t, new(redis.Engine), sentAt, []command{{c.set, "+OK", 200, 200}, {"get k", "$1\r\nx", 300, c.readAt}})
		if !strings.Contains(guesses, c.guess) || c.guess == "" && (guesses != "" || answers != c.answers) {
			t.Errorf("%+v: the answers are %q, and the guesses %q", c, answers, guesses)
		}
	}
}

func TestAComparisonWithTheStoresClockIsKnownOnlyToWithinTheSkew(t *testing.T) {
	needs.Programs(t)
	const until = "to_timestamp(1700000000.7)"
	read := func(at int64) statement {
		return statement{1, "select count(*) from stock where now() < " + until, "1,SELECT 1", 300, at, 0}
	}
	for name, c := range map[string]struct {
		statement
		isGuess bool
	}{
		"a read well before":         {read(500), false},
		"a read near":                {read(650), true},
		"a read well after":          {read(900), false},
		"a write":                    {statement{1, "update stock set n = 2 where now() < " + until, "UPDATE 1", 300, 650, 0}, true},
		"a write that only reads it": {statement{1, "update stock set n = extract(year from now()) where n > 0", "UPDATE 1", 300, 650, 0}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, guesses := rerunOnDump(t, 0, []statement{{1, "login", "", 60, 60, 0}, c.statement}, func(c *Copy, s *engine.State) {
				c.store.onlyRecorded, s.LacksSettings, s.Skew = true, nil, 100_000
			})
			if strings.Contains(guesses, "within 100 ms") != c.isGuess || !c.isGuess && guesses != "" {
				t.Errorf("the guesses are %q", guesses)
			}
		})
	}
}

// A limited is a counter whose real server lets in two connections.
type limited struct{ counter }

func (limited) State() *engine.State { return &engine.State{MostConnections: 2} }

func TestALoginBeyondTheServersLimitIsAGuess(t *testing.T) {
	p := rehearsed(t, request("get", 10, 20, 0))
	p.image = limited{}
	p.index(stores.Redis)
	c := copyOf(p)
	for i := range int64(3) {
		login, guess := request(engine.LoginStatement, 1000*(i+1), 0, 0), ""
		login.Subjects = nil
		c.Attach(login.Conn.Process, nil, func(r simkernel.Reply) { guess += r.Guess }).(*client).ask(login, nil)
		if c.advance(login.Sent + 900); strings.Contains(guess, "max_connections") != (i == 2) {
			t.Errorf("the guess at login %d is %q", i+1, guess)
		}
	}
}
