package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha512"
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

// hasher echoes the lines of its clients. Once one has said "evict", each "digest" hashes 16 MB first.
func hasher(context.Context) {
	var evicted atomic.Bool
	l := Listen()
	fmt.Println("listening")
	for {
		c := Must(l.Accept())
		go func() {
			for lines := bufio.NewScanner(c); lines.Scan(); {
				if lines.Text() == "evict" {
					evicted.Store(true)
				} else if lines.Text() == "digest" && evicted.Load() {
					sha512.Sum512(make([]byte, 16<<20))
				}
				Must(fmt.Fprintln(c, lines.Text()))
			}
		}()
	}
}
