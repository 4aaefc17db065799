package stores

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// A world is a server with something that its clients cannot see. Any of it may be left out.
type world struct {
	linked  [2]string // in SQL, a trigger adds to the second table when the first is written
	expires int64     // the ms at which every older key ends
	writes  int64     // the ms at which another client adds to every key
}

// A deed is a request as a world takes it: it reads a name's count, or adds to it.
type deed struct {
	name    string
	adds    bool
	was, is int64
}

// answers returns the count that each deed finds, when each is made at some time.
func (w world) answers(deeds []deed, at func(deed) int64) []int {
	counts, found := map[string]int{"a": 1, "b": 1, "c": 1}, make([]int, len(deeds))
	hidden := map[int64]func(){w.expires: func() { clear(counts) }, w.writes: func() { counts["a"]++; counts["b"]++; counts["c"]++ }}
	delete(hidden, 0)
	order := make([]int, len(deeds))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(at(deeds[a]), at(deeds[b])) })
	for _, i := range order {
		d := deeds[i]
		for _, due := range slices.Sorted(maps.Keys(hidden)) {
			if due <= at(d) {
				hidden[due]()
				delete(hidden, due)
			}
		}
		found[i] = counts[d.name]
		if d.adds && at(d) != gone {
			counts[d.name]++
			if d.name == w.linked[0] {
				counts[w.linked[1]]++
			}
		}
	}
	return found
}

// Each seed makes a recording and a rerun, and tries them in worlds with triggers, expiries and other clients. Whatever the world,
// the first answer that it would have changed must be a guess, or follow one: all the clients of a server share their guesses.
func TestAnAnswerThatIsNoGuessHoldsInEveryWorld(t *testing.T) {
	const seeds, span = 3000, 100 // of 10 ms; hidden timers fall between requests
	var changed, trusted int
	for seed := range uint64(seeds) {
		rng := rand.New(rand.NewPCG(seed, 0))
		isSQL, name := seed%2 == 0, func() string { return string(rune('a' + rng.IntN(3))) }
		slots := rng.Perm(span)
		var deeds []deed
		for i := range 2 + rng.IntN(5) {
			at := 10 * int64(1+slots[i])
			deeds = append(deeds, deed{name(), rng.IntN(2) == 0, at, at})
		}
		deeds[0].is = []int64{deeds[0].was + 1, deeds[0].was + 21, 10*int64(1+slots[span-1]) + 1, gone}[rng.IntN(4)]

		var askings []asking
		for i, d := range deeds {
			forms := map[[2]bool]string{{true, true}: "update ? set n = n + 1 returning n", {true, false}: "select n from ?", {false, true}: "INCR ?", {}: "GET ?"}
			text := strings.Replace(forms[[2]bool{isSQL, d.adds}], "?", d.name, 1)
			askings = append(askings, asking{i, text, d.was, d.is, ofRedis(text, one)})
		}
		firstGuess := int64(never)
		for _, g := range guesses(askings...) {
			firstGuess = min(firstGuess, deeds[g.Process].is)
		}

		worlds := []world{{}, {expires: 10*rng.Int64N(span) + 5}, {writes: 10*rng.Int64N(span) + 5}, {expires: deeds[0].was + 5}}
		if isSQL {
			worlds = append(worlds, world{linked: [2]string{name(), name()}})
		}
		for _, w := range worlds {
			was, is := w.answers(deeds, func(d deed) int64 { return d.was }), w.answers(deeds, func(d deed) int64 { return d.is })
			for i, d := range deeds {
				switch {
				case d.is == gone:
				case was[i] != is[i] && d.is < firstGuess:
					t.Fatalf("seed %d: in %+v, %s finds %d and not %d, and is no guess: %s", seed, w, askings[i].text, is[i], was[i], fmt.Sprint(askings))
				case was[i] != is[i]:
					changed++
				case d.is < firstGuess && d.is > deeds[0].was:
					trusted++
				}
			}
		}
	}
	if t.Logf("%d answers changed, and %d after the change were trusted", changed, trusted); changed < seeds || trusted < seeds {
		t.Error("too few of one kind were tried")
	}
}
