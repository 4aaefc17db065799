// Hog shows how late a goroutine wakes beside one whose ticks are far apart: each turn of its
// loop is one long call into assembly. Run it under reprise record.
package main

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"
)

func main() {
	go func() {
		for block := make([]byte, 256<<10); ; {
			sha256.Sum256(block)
		}
	}()
	var late []time.Duration
	for range 200 {
		start := time.Now()
		time.Sleep(time.Millisecond)
		late = append(late, time.Since(start)-time.Millisecond)
	}
	slices.Sort(late)
	fmt.Println("median", late[len(late)/2], "worst", late[len(late)-1])
}
