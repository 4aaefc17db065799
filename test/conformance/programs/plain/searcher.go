package main

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"sync/atomic"

	. "example.com/programs/program"
)

// searcher searches 32 MB in assembly again and again, and answers each line of one client with how often it has.
func searcher(context.Context) {
	var rounds atomic.Int64
	go func() {
		for b := bytes.Repeat([]byte{1}, 32<<20); bytes.IndexByte(b, 0) < 0; {
			rounds.Add(1)
		}
	}()
	l := Listen()
	fmt.Println("listening")
	c := Must(l.Accept())
	for lines := bufio.NewScanner(c); lines.Scan(); {
		fmt.Println(lines.Text(), rounds.Load())
		Must(fmt.Fprintln(c, rounds.Load()))
	}
}
