//go:build !go1.27

package main

import _ "unsafe" // for linkname

//go:linkname rawNanotime runtime.nanotime1
func rawNanotime() int64
