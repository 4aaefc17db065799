// Reserve takes 8 GiB of addresses, and touches none of them.
package main

import "fmt"

var frame []byte

func main() {
	frame = make([]byte, 8<<30)
	fmt.Println(len(frame))
}
