package rpc

// A test adds this file to package rpc, where it stands in for a fault. A request or reply that
// says "slow" is held for a moment, and a reply that says "NEVER" for good. One that says "gated" is held until letGo,
// or lost until then if it says "gated/lost". The head of a gRPC call is held likewise if its method says "Gated".
// One that says "FAILED" gets an error, and one that says "DROPPED" a reset.

import (
	"bytes"
	"internal/reprise/abi"
	"internal/reprise/port"
	"sync/atomic"
	"time"
	_ "unsafe"
)

//go:linkname held
var held = make(chan struct{}, 2)

var gated, released atomic.Uint64

func holding() bool {
	holds.Lock()
	defer holds.Unlock()
	return holds.release[gated.Load()] != nil
}

func letGo() { released.Store(gated.Load() + 1) }

//go:linkname gate
var gate struct {
	holding func() bool
	letGo   func()
	starved func() bool
	guessed func(name string) bool // since it was last asked
}

var guesses [abi.EarlyStart + 1]atomic.Bool

func guessed(name string) bool {
	return guesses[map[string]abi.Guess{"LateCancel": abi.LateCancel, "EarlyStart": abi.EarlyStart}[name]].Swap(false)
}

func init() {
	gate.holding, gate.letGo, gate.guessed = holding, letGo, guessed
	gate.starved = guesses[abi.FillsWindow].Load
	guess = func(g abi.Guess) {
		runtimeGuess(g)
		guesses[g].Store(true)
	}
	cleared = func() int64 { return int64(released.Load()) }
	tell = func(m *port.Message, method string, body, tag []byte) {
		switch {
		case m.Op != abi.OpDeliver || m.Flags&abi.Collect != 0:
		case bytes.Contains(bytes.ToLower(body), []byte("slow")):
			m.Kind, m.Result = abi.Fault, int64(10*time.Millisecond)
		case bytes.Contains(body, []byte("gated")), uint32(m.Args[1]) == abi.HeadPlace && bytes.Contains([]byte(method), []byte("Gated")):
			m.Kind, m.Seq, m.Result = abi.Fault, gated.Add(1), int64(time.Hour)
			if bytes.Contains(body, []byte("gated/lost")) {
				m.Result = abi.Lost - int64(time.Hour)
			}
			return
		case bytes.Contains(body, []byte("FAILED")):
			m.Kind, m.Result = abi.Fault, abi.Refused
			return
		case bytes.Contains(body, []byte("DROPPED")):
			m.Kind, m.Result = abi.Fault, abi.Lost
			return
		case bytes.Contains(body, []byte("NEVER")):
			m.Kind, m.Result = abi.Fault, int64(time.Hour)
		}
		if m.Kind != abi.Fault {
			runtimeTell(m, method, body, tag)
			return
		}
		held <- struct{}{}
	}
}
