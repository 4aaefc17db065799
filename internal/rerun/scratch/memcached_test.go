package scratch

import (
	"strings"
	"testing"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/scratch/memcached"
	"reprise.dev/reprise/internal/rerun/scratch/redis"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
	"reprise.dev/reprise/test/needs"
)

// sentToMemcached reads a | as the end of a line.
func (c command) sentToMemcached(ms int64) *engine.Request {
	r := c.sentAt(ms)
	r.Bytes, r.Answer = []byte(strings.ReplaceAll(c.text+"|", "|", "\r\n")), []byte(strings.ReplaceAll(c.answer+"|", "|", "\r\n"))
	return r
}

func TestACopyOfMemcachedGivesTheRealAnswerOrAGuess(t *testing.T) {
	needs.Programs(t)
	const hit, withID = "VALUE k 7 1|x|END", "VALUE k 7 1 900|x|END"
	long := strings.Repeat("x", 600)
	lease := command{"set k 7 3 1|x", "STORED", 200, 200}
	for name, c := range map[string]struct {
		commands       []command
		answers, guess string
	}{
		"a miss that now follows a set": {[]command{{"get k", "END", 200, 400}, {"set k 7 0 1|x", "STORED", 300, 300}}, "STORED VALUE k 7 1 x END", ""},
		"two adds that swap":            {[]command{{"add k 0 0 1|a", "STORED", 200, 400}, {"add k 0 0 1|b", "NOT_STORED", 300, 300}}, "STORED NOT_STORED", ""},
		"an older key that is read again": {
			[]command{{"get k", hit, 200, 1500}, {"get k j", hit, 2000, 2000}}, "VALUE k 7 1 x END VALUE k 7 1 x END", "",
		},
		"an item that grows past the least limit": {[]command{
			{"set k 0 0 600|" + long, "STORED", 150, 150}, {"set k 0 0 1|a", "STORED", 200, 900}, {"append k 0 0 600|" + long, "STORED", 300, 300},
		}, "", "larger than any"},
		"one that the recording has as large": {[]command{
			{"set k 0 0 600|" + long, "STORED", 150, 150}, {"append k 0 0 600|" + long, "STORED", 300, 400},
		}, "STORED STORED", ""},
		"a bystander's miss, a little early": {[]command{{"get k", "END", 230, 200}}, "END", ""},
		"one that is much earlier":           {[]command{{"get k", "END", 900, 200}}, "", "may not have expired"},
		"one that overtakes the first":       {[]command{{"add k 0 0 1|a", "STORED", 220, 220}, {"add k 0 0 1|b", "NOT_STORED", 230, 200}}, "", "may not have expired"},
		"the story's":                        {[]command{{"get story", "END", 230, 200}}, "", "may not have expired"},

		"an older key that is not":   {[]command{{"get k", hit, 200, 1500}}, "", "may have expired"},
		"an older key that vanishes": {[]command{{"get k", hit, 200, 1500}, {"get k", "END", 2000, 2000}}, "", "may have expired"},
		"an unknown first value":     {[]command{{"incr k 1", "5", 200, 400}, {"incr k 2", "7", 300, 300}, {"touch k 0", "TOUCHED", 900, 900}}, "", "first value"},
		"a key that is first set":    {[]command{{"set k 7 0 1|x", "STORED", 200, 400}, {"get k", hit, 300, 300}}, "", "first value"},

		"a read well before an expiry": {[]command{lease, {"get k", hit, 300, 2000}}, "STORED VALUE k 7 1 x END", ""},
		"a read well after it":         {[]command{lease, {"get k", hit, 300, 4500}}, "STORED END", ""},
		"a read near to it":            {[]command{lease, {"get k", hit, 300, 2500}}, "", "counts whole seconds"},
		"a recorded read near to it":   {[]command{lease, {"get k", "END", 2500, 2500}}, "STORED END", ""},
		"the same, of a late set":      {[]command{{lease.text, "STORED", 200, 600}, {"get k", "END", 3000, 3000}}, "", "counts whole seconds"},
		"a renewal":                    {[]command{lease, {"touch k 60", "TOUCHED", 300, 300}, {"get k", hit, 400, 9000}}, "STORED TOUCHED VALUE k 7 1 x END", ""},
		"an item that is born expired": {[]command{{"get k", "END", 200, 400}, {"set k 0 -1 1|x", "STORED", 300, 300}}, "STORED END", ""},

		"a swap of the version that was read": {[]command{lease, {"gets k", withID, 300, 300}, {"cas k 0 0 1 900|y", "STORED", 400, 900}}, "STORED VALUE k 7 1 900 x END STORED", ""},
		"a swap that is overtaken": {
			[]command{lease, {"gets k", withID, 300, 300}, {"cas k 0 0 1 900|y", "STORED", 400, 900}, {"set k 7 0 1|x", "STORED", 500, 500}},
			"STORED VALUE k 7 1 900 x END STORED EXISTS", "",
		},
		"a swap of an older version":   {[]command{{"cas k 0 0 1 900|y", "EXISTS", 200, 400}, {"set k 0 0 1|x", "STORED", 300, 300}}, "", "read before the window"},
		"a write that nobody recorded": {[]command{lease, {"gets k", withID, 300, 300}, {"gets k", "VALUE k 7 1 901|x|END", 400, 900}}, "", "does not give the recorded answer"},
	} {
		t.Run(name, func(t *testing.T) {
			answers, guesses := rerunOn(t, new(memcached.Engine), command.sentToMemcached, c.commands)
			if !strings.Contains(guesses, c.guess) || c.guess == "" && (guesses != "" || answers != c.answers) {
				t.Errorf("the answers are %q, and the guesses %q", answers, guesses)
			}
		})
	}
}

func TestKeysThatAreDeclaredNotToExpireAreKnownThroughout(t *testing.T) {
	needs.Programs(t)
	commands := []command{{"get k", "VALUE k 7 1|x|END", 200, 1500}, {"get j", "END", 900, 300}}
	if answers, guesses := rerunOn(t, &memcached.Engine{Lasting: engine.Lasting{"k", "j*"}}, command.sentToMemcached, commands); answers != "END VALUE k 7 1 x END" || guesses != "" {
		t.Errorf("the answers are %q, and the guesses %q", answers, guesses)
	}
	lease := &engine.Recording{Requests: []*engine.Request{command{"set k 7 3 1|x", "STORED", 200, 200}.sentToMemcached(200)}}
	if _, err := (&memcached.Engine{Lasting: engine.Lasting{"k", "j*"}}).Restore(t.Context(), lease, 0); err == nil || !strings.Contains(err.Error(), "no_expiry") {
		t.Errorf("with a time to live in the recording: %v", err)
	}
}

func TestAKeyOfRedisWithNoSnapshotIsKnownIfItIsDeclaredNotToExpire(t *testing.T) {
	needs.Programs(t)
	for lasting, guess := range map[string]string{"hits:*": "", "hits": "may have expired"} {
		answers, guesses := rerunOn(t, &redis.Engine{Lasting: engine.Lasting{lasting}}, command.sentAt, []command{{"incr hits:7", ":5", 200, 900}})
		if !strings.Contains(guesses, guess) || guess == "" && answers+guesses != ":5" {
			t.Errorf("with %s, the answers are %q, and the guesses %q", lasting, answers, guesses)
		}
	}
}

// The process stood still from 160 ms to 400 ms in the recording. In the rerun its request has just missed that stall.
func TestABystandersMissMayBeEarlyByARecordedStall(t *testing.T) {
	needs.Programs(t)
	b := windowtest.New(t)
	b.Now = 1000
	log := b.Start("desk", 1)
	for _, at := range []int64{160_000, 400_000} {
		log.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock, Time: at})
	}
	w := b.Window()
	lives, err := baseline.Lives(w, 160_000, b.Now)
	if err != nil || baseline.Study(w, lives, 160_000, b.Now) != nil {
		t.Fatal("the window cannot be studied")
	}
	sentAt := func(c command, ms int64) *engine.Request {
		r := c.sentToMemcached(ms)
		r.Conn.Opening.Life = lives[0]
		return r
	}
	if _, guesses := rerunOn(t, new(memcached.Engine), sentAt, []command{{"get k", "END", 401, 159}}); guesses != "" {
		t.Error(guesses)
	}
}
