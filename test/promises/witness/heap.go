package main

import "math/rand/v2"

// A heap is many pages that are read, written and replaced at random. If a checkpoint has one of
// them from the wrong instant, a later fact comes out wrong.
type heap []*page

type page [1024]uint32

func newHeap(megabytes int) heap {
	h := make(heap, megabytes<<8)
	for i := range h {
		h[i] = &page{uint32(i) + 1}
	}
	return h
}

// stir mixes a state into some pages, and those into the state.
func (h heap) stir(state uint32) uint32 {
	if len(h) == 0 {
		return state
	}
	for range 4 {
		p := h[rand.N(len(h))]
		state = state*31 + p[0]
		p[0], p[state%1024] = state, state
	}
	h[rand.N(len(h))] = &page{state}
	return state
}
