// Idle answers each line on one connection, computes a little, and then waits with no timer set.
package main

import (
	"bufio"
	"fmt"
	"time"

	. "example.com/programs/program"
)

// Sum is exported so that the loop is kept.
var Sum int

func main() {
	listener := Listen()
	fmt.Println("listening")
	c := Must(listener.Accept())
	for lines := bufio.NewScanner(c); lines.Scan(); {
		fmt.Println("heard", lines.Text())
		Must(fmt.Fprintln(c, "done"))
		for i := range 200 { // a few preemption checks, and far less than a slice
			Sum += i
		}
	}
	time.Sleep(time.Hour)
}
