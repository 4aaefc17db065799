package cache

import (
	"math/bits"
	"sync"
)

// bodies holds the memory of frames that have been written, which would otherwise be most of an agent's garbage.
// Those in the nth pool have room for 2^n bytes.
var bodies [bits.UintSize]sync.Pool

// newBody returns an empty slice with room for some bytes.
func newBody(size int) []byte {
	n := bits.Len(uint(size))
	if body, ok := bodies[n].Get().(*[]byte); ok {
		return (*body)[:0]
	}
	return make([]byte, 0, 1<<n)
}

func freeBody(body []byte) {
	if cap(body) > 0 {
		bodies[bits.Len(uint(cap(body)))-1].Put(&body)
	}
}
