package main

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"os"
	"syscall"

	. "example.com/programs/program"
)

// rosterPages has a count in its first byte, and a name in every other page after that.
var rosterPages []byte

const rosterStride = 8192

// roster is ledger, with stores to a mapping in place of a database.
func roster(context.Context) {
	const size = 1 << 30
	f := Must(os.OpenFile("roster", os.O_RDWR|os.O_CREATE, 0o600))
	if Must(f.Stat()).Size() == 0 {
		Check(f.Truncate(size))
	}
	rosterPages = Must(syscall.Mmap(int(f.Fd()), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED))
	var names []string
	for i := range int(rosterPages[0]) {
		names = append(names, string(bytes.TrimRight(rosterPages[(i+1)*rosterStride:][:100], "\x00")))
	}
	l := Listen()
	fmt.Println("found", names != nil, names)
	c := Must(l.Accept())
	for lines := bufio.NewScanner(c); lines.Scan(); {
		rosterPages[0]++
		at, stored := int(rosterPages[0])*rosterStride, make([]byte, len(lines.Bytes()))
		copy(rosterPages[at:], lines.Bytes())
		Must(f.ReadAt(stored, int64(at)))
		Assert(bytes.Equal(stored, lines.Bytes()), "a store did not reach the file")
		Must(fmt.Fprintln(c, "done"))
	}
}
