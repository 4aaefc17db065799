package simkernel

import (
	"slices"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

// A writtenCopy has taken a new write at 20 ms, and has only recorded clients.
type writtenCopy struct{ Copy }

func (writtenCopy) MovedWrite(int64) (int64, bool) { return 20 * ms, true }

func TestAReplicaMayHaveAWriteThatOnlyTheCopyTook(t *testing.T) {
	get := func(key string) string { return "*2\r\n$3\r\nGET\r\n$1\r\n" + key + "\r\n" }
	const set, query, sealed = "*3\r\n$3\r\nSET\r\n$1\r\na\r\n$1\r\n1\r\n", "\x09\x00\x00\x00\x03select 1", "\x17\x03\x03\x00\x01x"
	for name, c := range map[string]struct {
		recorded, write, read string
		readAt                int64
		isGuess               bool
	}{
		"a read of its key":    {get("c"), set, get("a"), 50, true},
		"a read of another":    {get("c"), set, get("b"), 50, false},
		"an earlier read":      {get("c"), set, get("a"), 15, false},
		"a query of MySQL":     {query, query, query, 50, true},
		"a request behind TLS": {sealed, sealed, sealed, 50, true},
		"another protocol's":   {query, query, "a line of text\n", 50, false},
		"an earlier query":     {query, query, query, 15, false},
	} {
		w := afterCalls(opening(3, abi.Device), outsideCall{"10.0.0.1:1", c.recorded, 10, 10}, outsideCall{"10.0.0.2:1", c.read, c.readAt, c.readAt})
		primary := w.outside["10.0.0.1:1"]
		primary.copy = writtenCopy{}
		primary.talks[0].noteCallToCopy([]byte(c.write), &abi.Record{Seq: 5, Time: 20 * ms})
		if guesses := w.conclude().Guesses; slices.ContainsFunc(guesses, func(g Guess) bool { return g.Decisive }) != c.isGuess {
			t.Errorf("after %s, the guesses are %+v", name, guesses)
		}
	}
}
