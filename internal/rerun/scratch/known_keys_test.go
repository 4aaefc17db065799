package scratch

import (
	"crypto/sha1"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/scratch/memcached"
	"reprise.dev/reprise/internal/rerun/scratch/redis"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/test/needs"
)

// A hiddenKey is one that the window shows only by reads. It exists between two times, in ms.
type hiddenKey struct{ from, until int64 }

func (k hiddenKey) exists(ms int64) bool { return k.from <= ms && ms < k.until }

// One replica's log begins at 0 and the other's at 1 s, and only that other writes. A key is older than both logs or is set between
// their beginnings, and may expire. Wherever the copy has no doubt, it must have the key just when the real store does.
func TestACopyWithNoBackupKnowsAKeyOnlyWhenAnAnswerProvesIt(t *testing.T) {
	needs.Programs(t)
	const lastLogBegins, end = 1000, 9000
	for name, store := range map[string]struct {
		engine    engine.Engine
		sentAt    func(command, int64) *engine.Request
		hit, miss string
	}{
		"redis":     {new(redis.Engine), command.sentAt, "$1\r\nx", "$-1"},
		"memcached": {new(memcached.Engine), command.sentToMemcached, "VALUE KEY 0 1|x|END", "END"},
	} {
		rng := rand.New(rand.NewPCG(1, 2))
		keys, recording := make([]hiddenKey, 300), &engine.Recording{From: lastLogBegins * 1000, WindowFrom: lastLogBegins * 1000, Until: end * 1000}
		for i := range keys {
			keys[i] = hiddenKey{rng.Int64N(2*lastLogBegins) - lastLogBegins, rng.Int64N(2*end) - end/2}
			for range 1 + rng.IntN(3) {
				key, ms := fmt.Sprint("k", i), rng.Int64N(end)>>rng.IntN(4)
				read := command{text: "get " + key, answer: store.miss}
				if keys[i].exists(ms) {
					read.answer = strings.ReplaceAll(store.hit, "KEY", key)
				}
				recording.Conns = append(recording.Conns, store.sentAt(read, ms).Conn)
			}
		}
		listRequests(recording, true)
		image, err := store.engine.Restore(t.Context(), recording, recording.From)
		must.Do(t, err)
		defer image.Close()
		p := &plan{recording: recording, image: image}
		must.Do(t, p.rehearse(t.Context()))
		server, err := image.Start(t.Context())
		must.Do(t, err)
		defer server.Close()
		conn := &engine.Conn{Process: new(window.Process)}
		session, decode, known := server.Open(conn, nil), image.Decoder(conn, nil), 0
		for i, key := range keys {
			ms := lastLogBegins + rng.Int64N(end-lastLogBegins)
			read := store.sentAt(command{text: fmt.Sprint("get k", i)}, ms)
			if decode(read); image.Doubt(read.Subjects[0], read.Sent) != nil || p.failed[read.Subjects[0]] != nil {
				continue
			}
			answer, err := session.Send(read, engine.Likeness{})
			must.Do(t, err)
			if known++; strings.Contains(string(answer.Bytes), "x") != key.exists(ms) {
				t.Errorf("%s: k%d exists from %d to %d ms, and at %d ms the copy is sure of %q", name, i, key.from, key.until, ms, answer.Bytes)
			}
		}
		if known < len(keys)/5 {
			t.Errorf("%s: only %d keys are known", name, known)
		}
	}
}

func TestAReplicaWithNoConnectionInItsLogMayHaveWrittenBeforeIt(t *testing.T) {
	life := func(service string, begins int64) *baseline.Life {
		l := &baseline.Life{Process: new(window.Process), Segments: []*window.Segment{new(window.Segment)}}
		l.Process.Service, l.Segments[0].From, l.Segments[0].First = service, begins, 1
		return l
	}
	lives := []*baseline.Life{life("shop", 10), life("shop", 30), life("gateway", 40)}
	if from := lastReplicaBegins(lives, lives[:1], 50); from != 30 {
		t.Errorf("the recording is whole from %d", from)
	}
}

func TestAKeptCopyWithNoSnapshotLacksTheKeysThatNoAnswerShowed(t *testing.T) {
	needs.Programs(t)
	seen := command{text: "get seen", answer: "$-1"}.sentAt(10)
	image, err := new(redis.Engine).Restore(t.Context(), &engine.Recording{Conns: []*engine.Conn{seen.Conn}, Requests: []*engine.Request{seen}}, 0)
	must.Do(t, err)
	defer image.Close()
	server, err := image.Start(t.Context())
	must.Do(t, err)
	defer server.Close()
	kept := &Fixture{Kind: "redis"}
	kept.Contents, err = server.(engine.Exporter).Export(nil)
	must.Do(t, err)
	whole, err := kept.Load(t.Context(), 0)
	must.Do(t, err)
	defer whole.Close()
	kept, err = whole.Cut(t.Context(), engine.Reach{Requests: []*engine.Request{seen}, About: "story"})
	must.Do(t, err)
	loaded, err := kept.Load(t.Context(), 0)
	must.Do(t, err)
	defer loaded.Close()
	c, err := loaded.Start(t.Context(), 0)
	must.Do(t, err)
	defer c.Close()
	var guessed []bool
	cl := c.Attach(new(window.Process), nil, func(r simkernel.Reply) { guessed = append(guessed, r.Guess != "") }).(*fixtureClient)
	const given, computed = "return(redis.call('get',KEYS[1]))", "return(redis.call('get',KEYS[1]..'s'))"
	byDigest := func(script string) string { return fmt.Sprintf("evalsha %x 1 seen", sha1.Sum([]byte(script))) }
	for i, text := range []string{
		"get seen", "get unseen", "set unseen x", "get unseen", "keys *",
		"eval " + given + " 1 seen", byDigest(given), "eval " + computed + " 1 seen", byDigest(computed),
	} {
		r := command{text: text}.sentAt(int64(i + 1))
		cl.decode(r)
		cl.ask(r)
		c.Advance(r.Sent + 900)
	}
	if want := []bool{false, true, false, false, true, false, false, true, true}; !slices.Equal(guessed, want) {
		t.Errorf("the guesses are %v, want %v", guessed, want)
	}
}
