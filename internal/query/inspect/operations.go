package inspect

import (
	"bytes"

	"reprise.dev/reprise/internal/shim/abi"
)

// This file gives the reads and writes of stores and queues their operations, and those under TLS their plain bytes.

// passed gives the eventContent of a raw read or write what it carried. A read may yet be decrypted.
func (a *assembler) passed(u *eventContent, p Passage) {
	if u.setPassage(p); u.record.Kind == abi.Read {
		a.rawReads[u.record.FD] = &rawRead{eventContent: u, wire: p.Wire}
	} else {
		delete(a.rawReads, u.record.FD)
	}
}

func (u *eventContent) setPassage(p Passage) {
	if u.operations, u.early = p.Decoded, nil; p.early {
		u.early = p.Wire
	}
}

// A rawRead is the latest read of a connection, while its eventContent is open.
type rawRead struct {
	*eventContent
	wire      *Wire
	decrypted bool
}

// awaitsPlainBytes reports whether an eventContent is of a read that may yet be decrypted.
func (a *assembler) awaitsPlainBytes(u *eventContent) bool {
	read := a.rawReads[u.record.FD]
	return read != nil && read.eventContent == u && (read.wire.secure || u.record.Seq == a.last.Seq)
}

// decrypted adds the plain bytes of a TLS record to the read that brought it. A process with a backlog may
// decrypt them long after that, or in a later segment. They are then a part, at the latest event.
func (a *assembler) decrypted(of *abi.Record, part []byte) {
	if of.Seq == abi.Decrypted && abi.PartTraits(of.Result)&abi.Outgoing == 0 && len(part) > 0 && a.rawReads[of.FD] == nil {
		a.wires.assumeRead(of.FD, &a.last)
	}
	r, p := a.wires.Part(of, part)
	if r == nil {
		return
	}
	read := a.rawReads[r.FD]
	if read == nil {
		read = &rawRead{eventContent: a.newEventContent(), wire: p.Wire}
		read.record, read.part, a.rawReads[r.FD] = *r, p.Wire.readAssumed, read
		a.open = append(a.open, read.eventContent)
	}
	if read.decrypted {
		read.operations.Add(p.Decoded)
	} else {
		a.openBytes -= len(read.said)
		read.said, read.decrypted = read.said[:0], true
		read.setPassage(p)
	}
	read.said = append(read.said, p.Plain...)
	a.openBytes += len(p.Plain)
}

// dropAssumedRead takes back such a part, once its connection proves to carry RPCs. Their messages have its bytes.
func (a *assembler) dropAssumedRead(fd int32) {
	if read := a.rawReads[fd]; read != nil && read.part {
		read.merged = true
		delete(a.rawReads, fd)
		a.wires.noteRPCs(fd)
	}
}

// operationsHold reports whether an eventContent's operations, in words, hold a text. If they do not, and its bytes do, those are shown instead.
func (u *eventContent) operationsHold(text []byte) bool {
	if bytes.Contains(u.operations.Text, text) {
		return true
	}
	u.operations.Text = nil
	return false
}
