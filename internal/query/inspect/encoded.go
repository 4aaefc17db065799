package inspect

import (
	"errors"
	"io"
	"maps"
	"slices"

	"reprise.dev/reprise/internal/query/decode"
	"reprise.dev/reprise/internal/shim/abi"
)

// maxDecoders bounds the memory of one segment's unfinished bodies.
const maxDecoders = 1024

// decode adds a part of a compressed body. Once that proves unreadable, its parts are added as they are.
func (a *assembler) decode(head uint64, of *abi.Record, part []byte) error {
	if a.unreadable[head] {
		return a.add(head, of, part)
	}
	d := a.decoders[head]
	if d == nil {
		if len(a.decoders) == maxDecoders {
			oldest := slices.Min(slices.Collect(maps.Keys(a.decoders)))
			a.stopDecoding(oldest)
			a.unreadable[oldest] = true
			a.noteUndecoded()
		}
		encoding := abi.PartTraits(of.Result) & abi.Encoded
		if head < a.segment.First {
			encoding = abi.OtherEncoding
		}
		d = decode.NewBody(encoding)
		a.decoders[head] = d
	}
	if err := d.Feed(part, func(plain []byte) error { return a.add(head, of, plain) }); err != nil || d.Err() == nil {
		if d.BetweenMessages() {
			a.stopDecoding(head) // the next message needs nothing of this one, and the end of a sized body is not announced
		}
		return err
	}
	delete(a.decoders, head)
	if errors.Is(d.Err(), io.EOF) {
		return nil
	}
	a.unreadable[head] = true
	a.noteUndecoded()
	return a.add(head, of, part)
}

// stopDecoding ends a body's decoder, if it has one. It reports whether that had input left that was not searched.
func (a *assembler) stopDecoding(head uint64) (cut bool) {
	d := a.decoders[head]
	delete(a.decoders, head)
	return d != nil && d.Stop()
}

// noteUndecoded counts a compressed body that could not be read to its end.
func (a *assembler) noteUndecoded() {
	a.tally.add(undecodedBody, a.segment.Process.Event(a.last.Seq), 1)
}
