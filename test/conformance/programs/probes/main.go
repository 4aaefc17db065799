// Probes holds programs that each ask one thing of the kernel, and print what came of it. A recorded
// build must print what the stock one does.
package main

import (
	"fmt"
	"os"
	"time"
)

var probes = map[string]func(){}

func main() { probes[os.Args[1]]() }

// pause tells the test that the program is waiting, and idles until the test lets it go on.
func pause() {
	if err := os.WriteFile("paused", nil, 0o600); err != nil {
		panic(err)
	}
	for {
		if _, err := os.Stat("paused"); err != nil {
			return
		}
		time.Sleep(5 * time.Millisecond)
	}
}

func say(values ...any) { fmt.Println(values...) }
