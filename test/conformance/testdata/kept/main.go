// Kept is the program in the windows that are kept from each release. It is as small as one can be
// whose output depends on the clock, on chance and on a race.
package main

import (
	"math/rand/v2"
	"time"
)

func main() {
	winner := make(chan int)
	for i := range 3 {
		go func() {
			for {
				time.Sleep(rand.N(20 * time.Millisecond))
				winner <- i
			}
		}()
	}
	for range 200 {
		println(<-winner, time.Now().Nanosecond())
	}
}
