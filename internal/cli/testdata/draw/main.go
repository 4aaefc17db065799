// Draw prints one line for each source of random numbers that the runtime seeds.
package main

import (
	"fmt"
	"hash/maphash"
	oldrand "math/rand"
	"math/rand/v2"
)

var atStart = rand.Uint64()

func main() {
	drawn := make(chan uint64)
	go func() { drawn <- rand.Uint64() }()
	var choices uint64
	ready := make(chan bool)
	close(ready)
	for bit := range 64 {
		select {
		case <-ready:
		case <-ready:
			choices |= 1 << bit
		}
	}
	for _, n := range []uint64{atStart, rand.Uint64(), oldrand.Uint64(), <-drawn, maphash.String(maphash.MakeSeed(), "a"), choices} {
		fmt.Println(n)
	}
}
