package scratch

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/scratch/redis"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/test/needs"
)

// A command is one to Redis, with its recorded answer, and when it is sent in the recording and in the rerun, in ms.
// NOW in its text stands for that time.
type command struct {
	text, answer string
	was, is      int64
}

func (c command) sentAt(ms int64) *engine.Request {
	const epoch = 1_700_000_000_000 // ms
	r := request("", ms*1000, ms*1000+200, 0)
	args := strings.Fields(strings.ReplaceAll(c.text, "NOW", fmt.Sprint(epoch+ms)))
	r.Bytes, r.Answer, r.ClientClock = fmt.Appendf(nil, "*%d\r\n", len(args)), []byte(c.answer+"\r\n"), (epoch+ms)*1000
	for _, arg := range args {
		r.Bytes = fmt.Appendf(r.Bytes, "$%d\r\n%s\r\n", len(arg), arg)
	}
	return r
}

// followsMulti reports whether the command goes on the connection of the one before it.
func (c command) followsMulti() bool { return c.answer == "+QUEUED" || c.text == "exec" }

// rerunOnRedis returns the answers and the guesses of a rerun on a real copy. The window begins at 100 ms, and the run-up is not rerun.
func rerunOnRedis(t *testing.T, snapshot string, commands []command) (answers, guesses string) {
	return rerunOn(t, &redis.Engine{Snapshot: snapshot}, command.sentAt, commands)
}

func rerunOn(t *testing.T, e engine.Engine, sentAt func(command, int64) *engine.Request, commands []command) (answers, guesses string) {
	p := &plan{recording: &engine.Recording{From: 1, WindowFrom: 100_000, Until: 60e6}}
	recorded := map[command]*engine.Request{}
	for i, c := range commands {
		r := sentAt(c, c.was)
		if c.followsMulti() {
			r.Conn = recorded[commands[i-1]].Conn
			r.Index, r.Conn.Requests = len(r.Conn.Requests), append(r.Conn.Requests, r)
		} else {
			p.recording.Conns = append(p.recording.Conns, r.Conn)
		}
		recorded[c], p.recording.Requests = r, append(p.recording.Requests, r)
	}
	var err error
	if p.image, err = e.Restore(t.Context(), p.recording, p.recording.WindowFrom); err != nil {
		t.Fatal(err)
	}
	defer p.image.Close()
	server, err := p.image.Start(t.Context())
	if err := errors.Join(err, p.rehearse(t.Context())); err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	p.index(e.Protocol())
	store := copyOf(p)
	store.store.engine, store.server, store.offset = e, server, p.image.State().Offset
	store.run.Story, store.run.Tolerance = "story", 1000
	var cl *client
	for _, c := range slices.SortedFunc(slices.Values(commands), func(a, b command) int { return int(a.is - b.is) }) {
		if r := sentAt(c, c.is); r.Sent >= p.recording.WindowFrom {
			store.advance(r.Sent)
			if !c.followsMulti() {
				cl = store.Attach(r.Conn.Process, nil, func(r simkernel.Reply) { answers, guesses = answers+string(r.Bytes), guesses+r.Guess }).(*client)
			}
			cl.decode(r)
			cl.ask(r, p.steps[recorded[c]])
		}
	}
	if !store.Advance(p.recording.Until) {
		t.Fatal(store.err)
	}
	return strings.Join(strings.Fields(answers), " "), guesses
}

func TestACopyOfRedisGivesTheRealAnswerOrAGuess(t *testing.T) {
	needs.Programs(t)
	snapshot := t.TempDir() + "/dump.rdb" // k is 1
	if err := os.WriteFile(snapshot, []byte("REDIS0003\xfe\x00\x00\x01k\x011\xff"), 0o600); err != nil {
		t.Fatal(err)
	}
	hold := []command{{"hset k who ann", ":1", 200, 200}, {"expire k 2", ":1", 210, 210}}
	sweep := command{"hexists k who", ":0", 4000, 4000}
	for name, c := range map[string]struct {
		snapshot       string
		commands       []command
		answers, guess string
	}{
		"a write of the run-up":                {snapshot, []command{{"incr k", ":1", 10, 10}, {"incr k", ":2", 200, 400}, {"decr k", ":1", 300, 300}}, ":0 :1", ""},
		"a script of the run-up":               {snapshot, []command{{"eval return(7) 0", ":7", 10, 10}, {"evalsha bc70ae583496ef68242126e5f723b4224435af02 0", ":7", 200, 400}}, ":7", ""},
		"a stream's id":                        {snapshot, []command{{"xadd s * a b", "$15\r\n1700000000201-0", 200, 200}, {"xlen s", ":1", 300, 400}}, "$15 1700000000201-0 :1", ""},
		"a random member":                      {snapshot, []command{{"sadd s a b", ":2", 200, 200}, {"spop s", "$1\r\nc", 300, 400}}, "", "at random"},
		"a pick inside MULTI":                  {snapshot, []command{{"multi", "+OK", 200, 400}, {"spop s", "+QUEUED", 201, 401}, {"exec", "*1\r\n$-1", 202, 402}, {"sadd s a b c d", ":4", 300, 300}}, "", "at random"},
		"a pick inside a script":               {snapshot, []command{{"eval return(redis.call('srandmember',KEYS[1])=='a') 1 s", "$-1", 200, 400}, {"sadd s a b c d", ":4", 300, 300}}, "", "at random"},
		"a pick that a script is told to make": {snapshot, []command{{"eval return(redis.call(ARGV[1],KEYS[1])) 1 s spop", "$-1", 200, 400}, {"sadd s a b c d", ":4", 300, 300}}, "", "at random"},
		"a script inside MULTI":                {snapshot, []command{{"multi", "+OK", 200, 400}, {"eval return(math.random(2)*redis.call('scard',KEYS[1])) 1 s", "+QUEUED", 201, 401}, {"exec", "*1\r\n:0", 202, 402}, {"sadd s a", ":1", 300, 300}}, "", "at random"},
		"a pick that a script has stored":      {snapshot, []command{{"sadd s a b c d", ":4", 150, 150}, {"eval return(redis.call('set',KEYS[2],redis.call('spop',KEYS[1]))) 2 s w", "+OK", 200, 200}, {"get w", "$-1", 160, 400}}, "", "at random"},
		"a set's order":                        {snapshot, []command{{"smembers s", "~0", 200, 400}, {"sadd s a b c d", ":4", 300, 300}}, "", "an order of its own"},
		"two large values at once": {"", []command{
			{"del x y", ":0", 150, 150}, {"setrange x 6000000 a", ":6000001", 200, 500}, {"del x", ":1", 210, 510}, {"setrange y 6000000 a", ":6000001", 400, 400}, {"del y", ":1", 900, 900},
		}, "", "room for"},
		"two large values in turn": {"", []command{
			{"del x y", ":0", 150, 150}, {"setrange x 6000000 a", ":6000001", 200, 950}, {"del x", ":1", 210, 960}, {"setrange y 6000000 a", ":6000001", 400, 400}, {"del y", ":1", 900, 900},
		}, ":0 :6000001 :1 :6000001 :1", ""},
		"the only member": {"", []command{{"del s", ":0", 150, 150}, {"spop s", "$-1", 200, 400}, {"sadd s a", ":1", 300, 300}}, ":0 :1 $1 a", ""},

		"a read before a counter's first count": {"", []command{{"incr k", ":1", 200, 400}, {"get k", "$1\r\n1", 300, 300}}, "", "was 0 or did not exist"},
		"a read after it":                       {"", []command{{"incr k", ":1", 200, 500}, {"incr k", ":2", 300, 300}, {"get k", "$1\r\n2", 400, 400}}, ":1 $1 1 :2", ""},
		"a read after an expiry":                {"", append(hold, command{"hget k who", "$3\r\nann", 300, 3000}, command{"hset k who bo", ":1", 4000, 4000}), "", "first value"},
		"a read before it":                      {"", append(hold, command{"hlen k", ":5", 300, 900}, command{"exists k", ":1", 1000, 1000}), ":1 :1 :5 :1", ""},
		"an older key that vanishes":            {"", []command{{"hlen k", ":5", 300, 3000}, sweep}, "", "may have expired"},
		"a read about a later time":             {"", []command{{"zadd k 1 a", ":1", 200, 200}, {"zcount k 0 NOW", ":1", 300, 3000}, {"zcard k", ":1", 4000, 4000}}, "", "first value"},
		"a write of a later time":               {"", []command{{"zadd k NOW a", ":0", 200, 3000}, {"zcard k", ":1", 4000, 4000}}, ":0 :1", ""},

		"a look before a key is first seen absent":  {"", []command{{"get k", "$-1", 3000, 1000}}, "", "may not have expired"},
		"a look before a field is":                  {"", []command{{"hexists k who", ":0", 3000, 1000}}, "", "may not have expired"},
		"a look after a key is first seen absent":   {"", []command{{"get k", "$-1", 1000, 3000}}, "$-1", ""},
		"a look before a key is first seen present": {"", []command{{"get k", "$1\r\nx", 3000, 1000}}, "$1 x", ""},
		"a write by a subcommand":                   {"", []command{{"xgroup create k g $ mkstream", "+OK", 200, 900}, {"xlen k", ":4", 300, 300}}, "", "first value"},
		"a command that the server says varies":     {snapshot, []command{{"hscan h 0", "*2\r\n$1\r\n0\r\n*0", 200, 400}, {"hset h a b", ":1", 300, 300}}, "", "at random"},

		"a read before a late renewal":       {"", append(hold, command{"hget k who", "$3\r\nann", 300, 3000}, command{"expire k 9", ":1", 1000, 3500}, command{"hlen k", ":1", 4000, 4000}), "", "\"hget k who\" cannot be known: the recording does not show the first value"},
		"a late expiry":                      {"", []command{{"expire k 1", ":1", 200, 700}, {"hget k who", "$3\r\nann", 950, 950}, {"hget k who", "$-1", 1450, 1450}}, "", "first value"},
		"a late script that reads the time":  {"", []command{{"eval return(redis.call('zcount',KEYS[1],0,redis.call('time')[1])) 1 k", ":0", 200, 1500}, {"zcard k", ":1", 2000, 2000}}, "", "first value"},
		"a late question about its lifetime": {"", []command{{"ttl k", ":5", 200, 1500}, {"hlen k", ":1", 2000, 2000}}, "", "first value"},
		"fields that vanish":                 {"", []command{{"hmget k a", "*1\r\n$1\r\nx", 200, 1500}, {"hmget k a", "*1\r\n$-1", 2000, 2000}}, "", "may have expired"},
		"a key that is set again":            {"", []command{{"get k", "$1\r\nx", 200, 1500}, {"set k y ex 60", "+OK", 2000, 2000}}, "", "may have expired"},
		"a key that is read again":           {"", []command{{"get k", "$1\r\nx", 200, 1500}, {"strlen k", ":1", 2000, 2000}}, "$1 x :1", ""},
		"a queued read about a later time":   {"", []command{{"zadd k 1 a", ":1", 200, 200}, {"multi", "+OK", 300, 3000}, {"zcount k 0 NOW", "+QUEUED", 301, 3001}, {"exec", "*1\r\n:1", 302, 3002}, {"zcard k", ":1", 4000, 4000}}, "", "first value"},
		"a queued lifetime":                  {snapshot, []command{{"pexpire k 900", ":1", 200, 200}, {"multi", "+OK", 298, 398}, {"pttl k", "+QUEUED", 299, 399}, {"exec", "*1\r\n:799", 300, 400}}, ":1 +OK +QUEUED *1 :700", ""},
		"a script's id of a stream":          {snapshot, []command{{"eval return(redis.call('xadd',KEYS[1],'*','a','b')) 1 s", "$15\r\n1700000000201-0", 200, 200}, {"xlen s", ":1", 300, 400}}, "$15 1700000000201-0 :1", ""},
	} {
		t.Run(name, func(t *testing.T) {
			answers, guesses := rerunOnRedis(t, c.snapshot, c.commands)
			if !strings.Contains(guesses, c.guess) || c.guess == "" && (guesses != "" || answers != c.answers) {
				t.Errorf("the answers are %q, and the guesses %q", answers, guesses)
			}
		})
	}
}

// The window begins at 100 ms, and the snapshot has k as 1.
func TestTheRecordedAnswersShowWhetherASnapshotHoldsAWriteInFlight(t *testing.T) {
	needs.Programs(t)
	snapshot := t.TempDir() + "/dump.rdb"
	if err := os.WriteFile(snapshot, []byte("REDIS0003\xfe\x00\x00\x01k\x011\xff"), 0o600); err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		commands       []command
		answers, guess string
	}{
		"it does":         {[]command{{"incr k", ":1", 100, 0}, {"incr k", ":2", 200, 400}, {"decr k", ":1", 300, 300}}, ":0 :1", ""},
		"it does not":     {[]command{{"incr k", ":2", 100, 100}, {"incr k", ":3", 200, 400}, {"decr k", ":2", 300, 300}}, ":2 :1 :2", ""},
		"no answer tells": {[]command{{"eval redis.call('incr',KEYS[1]) 1 k", "_", 100, 0}, {"exists k", ":1", 200, 400}}, "", "at about the time of the backup"},
	} {
		answers, guesses := rerunOnRedis(t, snapshot, c.commands)
		if !strings.Contains(guesses, c.guess) || c.guess == "" && (guesses != "" || answers != c.answers) {
			t.Errorf("%s: the answers are %q, and the guesses %q", name, answers, guesses)
		}
	}
}

func TestAWriteThatIsOnTimeMayStoreAnotherTime(t *testing.T) {
	needs.Programs(t)
	answers, guesses := rerunOnRedis(t, "", []command{{"set k NOW", "+OK", 200, 201}, {"get k", "$13\r\n1700000000200", 300, 300}})
	if answers != "+OK $13 1700000000201" || guesses != "" {
		t.Errorf("the answers are %q, and the guesses %q", answers, guesses)
	}
}
