package redis

import (
	"fmt"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

// seeded returns the image of some commands on key k, each followed by its answer, and its seed.
func seeded(exchanges ...string) (*image, string) {
	m := &image{recording: new(engine.Recording)}
	for i := 0; i < len(exchanges); i += 2 {
		args := strings.Fields(exchanges[i])
		r := &engine.Request{Answer: []byte(exchanges[i+1] + "\r\n")}
		r.Statement, r.Detail = args[0], &detail{args: args, keys: []string{"k"}, database: "0"}
		if args[0] != "get" && args[0] != "exists" {
			r.Changes = []string{subjectOf("0", "k")}
		}
		if args[0] == "blpop" {
			r.Answered = 1 // after the others were sent
		}
		m.recording.Requests = append(m.recording.Requests, r)
	}
	return m, fmt.Sprint(m.seedFromFirstReads())
}

func TestAKeyStartsAsItWasFirstRead(t *testing.T) {
	for _, c := range []struct {
		exchanges []string
		seed      string
		known     bool
	}{
		{[]string{"get k", "$1\r\nv"}, "[[select 0] [set k v]]", true},
		{[]string{"get k", "_", "set k v", "+OK", "get k", "$1\r\nv"}, "[]", true},
		{[]string{"exists k", ":1", "get k", "$1\r\nv"}, "[[select 0] [set k v]]", true},
		{[]string{"decrby k 2", ":5"}, "[[select 0] [set k 7]]", true},
		{[]string{"set k v nx", "+OK"}, "[]", true},
		{[]string{"set k v nx", "$-1"}, "[]", false},
		{[]string{"set k v", "+OK", "get k", "$1\r\nv"}, "[]", false},
		{[]string{"blpop k 1", "*2\r\n$1\r\nk\r\n$1\r\nv", "rpush k v", ":1"}, "[]", true},
		{[]string{"rpush k v", ":3"}, "[]", false},
	} {
		m, seed := seeded(c.exchanges...)
		if known := m.Doubt(subjectOf("0", "k"), 0) == nil; seed != c.seed || known != c.known {
			t.Errorf("%q gives %s, known %v; want %s, %v", c.exchanges, seed, known, c.seed, c.known)
		}
		if m.Doubt(subjectOf("0", "other"), 0) == nil {
			t.Error("a key that was never read is not a guess")
		}
	}
}

func TestAKeyFromBeforeTheWindowMayExpireAfterItsLastUse(t *testing.T) {
	const minute = 60e6
	for exchange, doubted := range map[[2]string]bool{
		{"get k", "$1\r\nv"}:         true,
		{"set k v nx px 900", "$-1"}: true,
		{"incr k", ":5"}:             true,
		{"get k", "$-1"}:             false,
		{"set k v nx px 900", "+OK"}: false,
	} {
		m, _ := seeded(exchange[:]...)
		if d := m.Doubt(subjectOf("0", "k"), minute); (d != nil && !d.Constant) != doubted {
			t.Errorf("a minute after %q, the doubt is %v", exchange, d)
		}
	}
}

func TestAScriptDeclaresItsKeysOnlyIfEveryCallNamesOne(t *testing.T) {
	for source, want := range map[string]bool{
		`if redis.call("get", KEYS[1]) == ARGV[1] then return redis.call('del', KEYS[1]) end`: true,
		"local key = KEYS[1]\nreturn redis.call('incrby', key, ARGV[1])":                      true,

		`return redis.call('incr', 'total')`:                        false,
		`return redis.call('get', KEYS[1] .. ':stock')`:             false,
		`local key = KEYS[1] .. ':n' return redis.call('get', key)`: false,
		`return redis.call('rpoplpush', KEYS[1], 'done')`:           false,
		`local call = redis.call return call('get', 'a')`:           false,
	} {
		if got := new(image).declaresKeys([]string{"eval", source, "1", "k"}); got != want {
			t.Errorf("%s: %v", source, got)
		}
	}
}
