//go:build go1.27

package main

// The linker of Go 1.27 refuses a reference to runtime.nanotime1.
func rawNanotime() int64 { return 1 }
