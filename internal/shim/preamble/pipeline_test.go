package preamble

import (
	"math/rand/v2"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/port"
)

func TestAWriteToRedisIsMarkedJustWhenAnAnswerIsAwaited(t *testing.T) {
	answers := []string{
		"+OK\r\n", "-ERR no-such 1\r\n", ":-5\r\n", "$-1\r\n", "*-1\r\n", "*0\r\n", "$0\r\n\r\n", "$8\r\n*1\r\n+a\r\n\r\n", "_\r\n",
		"*2\r\n*1\r\n:1\r\n$1\r\n>\r\n", "%1\r\n+k\r\n~2\r\n#t\r\n,1.5\r\n", "|1\r\n+ttl\r\n:3\r\n$9\r\nsubscribe\r\n",
	}
	const get, subscribe, push = "*2\r\n$3\r\nGET\r\n$9\r\nsubscribe\r\n", "*2\r\n$10\r\nPSUBSCRIBE\r\n$1\r\na\r\n", ">2\r\n$9\r\nsubscribe\r\n:1\r\n"
	marks, digests := 0, map[uintptr]bool{}
	defer func(was func(port.Message, string, []byte)) { Show = was }(Show)
	Show = func(m port.Message, _ string, part []byte) {
		if marks++; m.Seq != abi.StatementOf || string(part) != abi.Overlaps || digests[m.Args[1]] {
			t.Fatalf("it shows %q as %+v", part, m)
		}
		digests[m.Args[1]] = true
	}
	for seed := range uint64(100) {
		dice, n, awaited := rand.New(rand.NewPCG(seed, 0)), New(5, []byte(get)), 0
		clear(digests)
		hear := func(b string) {
			for len(b) > 0 {
				size := 1 + dice.IntN(len(b))
				n.Hear([]byte(b[:size]))
				b = b[size:]
			}
		}
		for range 200 {
			before, choice := marks, dice.IntN(8)
			switch {
			case choice == 0:
				hear(push)
				continue
			case choice > 3 && awaited > 0:
				hear(answers[dice.IntN(len(answers))])
				awaited--
				continue
			}
			command, asked := get+get, 2
			if choice == 1 {
				command, asked = subscribe, 0
			} else if choice > 2 {
				command, asked = get, 1
			}
			if n.See([]byte(command)); (marks > before) != (awaited > 0) {
				t.Fatalf("seed %d: with %d answers awaited, a write has %d marks", seed, awaited, marks-before)
			}
			awaited += asked
		}
	}
}
