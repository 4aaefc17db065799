package splice

import (
	"encoding/binary"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/format"
)

// The sizes on the wire, where each field is little-endian and in the order of its struct.
const (
	MessageSize = 16
	ClaimSize   = MessageSize + 40
)

// MostAtOnce bounds the claims that an agent posts in one call, and the messages that it asks after.
const MostAtOnce = 1 << 14

var wire = binary.LittleEndian

func (m Message) appendTo(b []byte) []byte {
	return wire.AppendUint32(wire.AppendUint32(wire.AppendUint64(b, uint64(m.Sender)), m.Number), m.Place)
}

func (c Claim) appendTo(b []byte) []byte {
	b = c.Message.appendTo(b)
	for _, n := range [...]uint32{c.Offset, c.Size, c.Back, c.Epoch} {
		b = wire.AppendUint32(b, n)
	}
	return wire.AppendUint64(wire.AppendUint64(wire.AppendUint64(b, c.Seq), uint64(c.Time)), c.Sum)
}

// Encode returns a list of claims or of messages as it is sent.
func Encode[T interface{ appendTo([]byte) []byte }](list []T) (b []byte) {
	for _, each := range list {
		b = each.appendTo(b)
	}
	return b
}

func parseMessage(b []byte) Message {
	return Message{format.ProcessID(wire.Uint64(b)), wire.Uint32(b[8:]), wire.Uint32(b[12:])}
}

// ParseMessages decodes the whole entries of a list.
func ParseMessages(b []byte) (list []Message) {
	for ; len(b) >= MessageSize; b = b[MessageSize:] {
		list = append(list, parseMessage(b))
	}
	return list
}

// ParseClaims decodes the whole entries of a list.
func ParseClaims(b []byte) (list []Claim) {
	for ; len(b) >= ClaimSize; b = b[ClaimSize:] {
		list = append(list, Claim{
			Message: parseMessage(b), Offset: wire.Uint32(b[16:]), Size: wire.Uint32(b[20:]), Back: wire.Uint32(b[24:]), Epoch: wire.Uint32(b[28:]),
			Seq: wire.Uint64(b[32:]), Time: int64(wire.Uint64(b[40:])), Sum: wire.Uint64(b[48:]),
		})
	}
	return list
}

// A Table holds recent claims in a recorder's memory. It is safe for concurrent use, and the zero Table is empty.
// It keeps two generations, and drops the older when the newer is old or full.
type Table struct {
	mu           sync.Mutex
	newer, older map[Message][]Claim
	began        int64
	count        int
}

const (
	generationLife = 5_000_000 // µs
	generationSize = 1 << 18   // claims, which take about 40 MB
)

// Add takes claims at a time, in µs.
func (t *Table) Add(claims []Claim, now int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.newer == nil || now-t.began > generationLife || t.count >= generationSize {
		t.newer, t.older, t.began, t.count = map[Message][]Claim{}, t.newer, now, 0
	}
	for _, c := range claims {
		t.newer[c.Message] = append(t.newer[c.Message], c)
	}
	t.count += len(claims)
}

// Find returns up to MostAtOnce claims of some messages, and the messages that have none.
func (t *Table) Find(wanted []Message) (found []Claim, missing []Message) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, m := range wanted {
		if len(t.older[m])+len(t.newer[m]) == 0 {
			missing = append(missing, m)
		} else if len(found) < MostAtOnce {
			found = append(append(found, t.older[m]...), t.newer[m]...)
		}
	}
	return slices.Clip(found[:min(len(found), MostAtOnce)]), missing
}
