package tag

// Over loopback, messages arrive in order and the kernel vouches for their source port. There, most
// writes have a short message, which is coded against the connection's previous Write message:
//
//	short  | handle | size | seq gained | time gained | the low byte of sum | MAC:3 |
//
// The first four are varints. The MAC covers the whole tag, so it also fails if an earlier message was
// lost. After one failure the receiver takes no short message until it has had a long one, so a
// forger has a single guess.

const shortMAC = 3

// ShortSum masks the part of a Sum that a short message holds.
const ShortSum = 0xff

// IsShort tells the two forms of message apart.
func IsShort(b []byte) bool { return len(b) < headSize }

// PutShort encodes t, which follows prev, for the flow that the receiver calls handle. It returns 0 if
// t needs a long message.
func (t *Tag) PutShort(b *[MaxMessage]byte, prev *Tag, handle uint32, secret, conn uint64) (n int) {
	for _, v := range [...]uint64{uint64(handle), t.Size, t.Seq - prev.Seq, uint64(t.Time - prev.Time)} {
		n += putVarint(b[n:], v)
	}
	putWord(b[n:], t.Sum&ShortSum|t.shortMAC(secret, conn)<<8)
	n += 1 + shortMAC
	if !IsShort(b[:n]) || prev.Seq == 0 || t.Offset != prev.Offset+prev.Size || t.Epoch != prev.Epoch {
		return 0
	}
	return n
}

// Handle returns the handle that a short message names, or 0.
func Handle(b []byte) uint64 {
	handle, _ := varint(b)
	return handle
}

// ParseShort decodes the tag that follows prev, and reports whether it is authentic.
func ParseShort(b []byte, prev *Tag, secret, conn uint64) (t Tag, ok bool) {
	var v [4]uint64
	for i := range v {
		value, n := varint(b)
		if n == 0 {
			return t, false
		}
		v[i], b = value, b[n:]
	}
	if len(b) != 1+shortMAC || v[1] > MaxWrite || prev.Seq == 0 {
		return t, false
	}
	t = Tag{prev.Offset + prev.Size, v[1], prev.Seq + v[2], prev.Time + int64(v[3]), prev.Epoch, uint64(b[0])}
	return t, t.shortMAC(secret, conn) == uint64(b[1])|uint64(b[2])<<8|uint64(b[3])<<16
}

func (t *Tag) shortMAC(secret, conn uint64) uint64 {
	var b [8 * tagNumbers]byte
	for i, w := range [tagNumbers]uint64{t.Offset, t.Size, t.Seq, uint64(t.Time), uint64(t.Epoch), t.Sum & ShortSum} {
		putWord(b[8*i:], w)
	}
	return Hash(secret, ForShortMessage, conn, b[:]) & (1<<(8*shortMAC) - 1)
}
