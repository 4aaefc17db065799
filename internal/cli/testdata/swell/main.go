// Swell takes 256 MiB after its only checkpoint.
package main

import "bytes"

func main() { println(len(bytes.Repeat([]byte("ab"), 128<<20))) }
