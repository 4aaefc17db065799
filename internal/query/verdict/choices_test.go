package verdict

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"reprise.dev/reprise/internal/rerun/simkernel"
)

// A world's choices form a tree: which come next, and how many ways each has, follows from the ways that were taken.
func TestEveryCombinationOfChoicesIsRunOnce(t *testing.T) {
	for seed := range uint64(200) {
		waysAfter := func(path string) int {
			n := seed
			for _, way := range path {
				n = n*7 + uint64(way)
			}
			if len(path) == 4 {
				return 0
			}
			return []int{0, 2, 2, 3}[rand.New(rand.NewPCG(seed, n)).IntN(4)]
		}
		var leaves func(path string) int
		leaves = func(path string) (n int) {
			for way := range waysAfter(path) {
				n += leaves(fmt.Sprint(path, way))
			}
			return max(n, 1)
		}
		ran := map[string]int{}
		for all := []combination{{}}; len(all) > 0; all = all[1:] {
			var open []simkernel.Choice
			path := ""
			for waysAfter(path) > 0 {
				id := simkernel.ChoiceID{Nth: len(path)}
				way, isFixed := all[0].ways[id]
				if !isFixed {
					open = append(open, simkernel.Choice{ID: id, Ways: make([]string, waysAfter(path))})
				}
				path = fmt.Sprint(path, way)
			}
			if ran[path]++; ran[path] > 1 {
				t.Fatalf("seed %d: the ways %s are run twice", seed, path)
			}
			all = append(all, all[0].variations(open)...)
		}
		if len(ran) != leaves("") {
			t.Fatalf("seed %d: %d combinations of %d are run", seed, len(ran), leaves(""))
		}
	}
}
