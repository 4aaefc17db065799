// Job prints that it is working, and exits once the file that its argument names exists.
package main

import (
	"fmt"
	"os"
	"time"
)

func main() {
	fmt.Println("working")
	for {
		if _, err := os.Stat(os.Args[1]); err == nil {
			return
		}
		time.Sleep(20 * time.Millisecond)
	}
}
