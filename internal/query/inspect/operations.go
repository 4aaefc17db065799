package inspect

import (
	"bytes"
	"slices"

	"reprise.dev/reprise/internal/shim/abi"
)

// This file gives the reads and writes of stores and queues their operations, and those under TLS their plain bytes.

// passed gives the utterance of a raw read or write what it carried. A read may yet be decrypted.
func (a *assembler) passed(u *utterance, p Passage) {
	if u.operations = p.Decoded; u.record.Kind == abi.Read {
		a.rawReads[u.record.FD] = &rawRead{utterance: u, wire: p.Wire}
	} else {
		delete(a.rawReads, u.record.FD)
	}
}

// A rawRead is the latest read of a connection, while its utterance is open.
type rawRead struct {
	*utterance
	wire      *Wire
	decrypted bool
}

// awaitsPlainBytes reports whether an utterance is of a read that may yet be decrypted.
func (a *assembler) awaitsPlainBytes(u *utterance) bool {
	read := a.rawReads[u.record.FD]
	return read != nil && read.utterance == u && (read.wire.secure || u.record.Seq == a.last.Seq)
}

// decrypted adds the plain bytes of a TLS record to the read that brought it.
func (a *assembler) decrypted(of *abi.Record, part []byte) {
	r, p := a.wires.Part(of, part)
	if r == nil {
		return
	}
	read := a.rawReads[r.FD]
	if read == nil {
		read = &rawRead{utterance: a.newUtterance(), wire: p.Wire}
		read.record, a.rawReads[r.FD] = *r, read
		a.open = append(a.open, read.utterance)
	}
	if !read.decrypted {
		a.openBytes -= len(read.said)
		read.said, read.decrypted = read.said[:0], true
	}
	read.said = append(read.said, p.Plain...)
	a.openBytes += len(p.Plain)
	if all := &read.operations; len(p.Operations) > 0 {
		all.Operations = append(all.Operations, p.Operations...)
		all.Text = bytes.TrimPrefix(slices.Concat(all.Text, []byte("\n"), p.Text), []byte("\n"))
	}
}

// operationsHold reports whether an utterance's operations, in words, hold a text. If they do not, and its bytes do, those are shown instead.
func (u *utterance) operationsHold(text []byte) bool {
	if bytes.Contains(u.operations.Text, text) {
		return true
	}
	u.operations.Text = nil
	return false
}
