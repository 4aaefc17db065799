package baseline

import (
	"slices"

	"reprise.dev/reprise/internal/shim/abi"
)

// Headers are what a life's log says of the tags in the headers of its RPCs.
type Headers struct {
	// Asked has each OpTag by its hint, which the same goroutine gives again in a rerun.
	Asked map[uint64][]abi.Record
	// Made is the tags that the life was given, and Latest the last of them for a request, and for a reply.
	Made   map[string]bool
	Latest map[bool][]byte
	// Heard is the tags that it verified.
	Heard map[TagID]bool
}

// A TagID is a tag's process and number.
type TagID struct{ Process, Number uint64 }

func (h *Headers) take(r *abi.Record) {
	if h.Asked == nil {
		*h = Headers{map[uint64][]abi.Record{}, map[string]bool{}, map[bool][]byte{}, map[TagID]bool{}}
	}
	switch {
	case r.Op == abi.OpTag:
		h.Asked[r.Stream] = append(h.Asked[r.Stream], own(r))
		if made, _, _ := abi.NextPiece(r.Data); len(made) > 0 {
			h.Made[string(made)], h.Latest[r.Flags&abi.Reply != 0] = true, slices.Clone(made)
		}
	case r.Op == abi.OpDeliver && r.Flags&abi.Headed != 0:
		h.Heard[TagID{r.Peer, r.Sent}] = true
	}
}
