package rpc

// A test adds this file to package rpc, where it stands in for a fault. A request or reply that
// says "slow" is held for a moment, and a reply that says "NEVER" for good.

import (
	"bytes"
	"internal/reprise/abi"
	"internal/reprise/port"
	"time"
	_ "unsafe"
)

//go:linkname held
var held = make(chan struct{}, 2)

func init() {
	tell = func(m port.Message, method string, body []byte) port.Message {
		switch {
		case m.Op != abi.OpDeliver || m.Flags&abi.Collect != 0:
		case bytes.Contains(bytes.ToLower(body), []byte("slow")):
			m.Kind, m.Result = abi.Fault, int64(10*time.Millisecond)
		case bytes.Contains(body, []byte("NEVER")):
			m.Kind, m.Result = abi.Fault, int64(time.Hour)
		}
		if m.Kind != abi.Fault {
			return runtimeTell(m, method, body)
		}
		held <- struct{}{}
		return m
	}
}
