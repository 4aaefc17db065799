package tag

// Most writes have a short message, which is coded against the connection's earlier tags. It is a
// string of bits (see bits.go), in whole bytes:
//
//	short    | 0, or 1 and details | size | seq | time | MAC | sum |
//	details  | handle | 0, or 1 and offset | 0, or 1 and epoch |
//
// What is left out is implied. The connection is that of the last short message between the two
// processes, the write follows the previous one, and the epoch is the same. The low bits of the Sum fill
// the last byte. The MAC covers the whole tag, so it also fails if the receiver's references were wrong.
//
// A MAC of this size is sound only because the receiver limits the guesses at it.

const (
	maxShort = headSize - 1

	// Over loopback the kernel also vouches for the source port, which the peer holds.
	loopbackMAC, distantMAC = 20, 32
	minSum                  = 4

	// The least widths of the fields suit an RPC service.
	handleBits, offsetBits, epochBits, sizeBits, seqBits, timeBits = 3, 12, 2, 10, 6, 15
)

// usualSizes has a byte for each of three sizes that take only two bits. Half of a gRPC service's writes
// are an HTTP/2 PING (17 bytes), one with a WINDOW_UPDATE (30), or both of those (47).
const usualSizes = "\x11\x1e\x2f"

// IsShort tells the two forms of message apart.
func IsShort(b []byte) bool { return len(b) <= maxShort }

// A Context is what both ends of a connection know, and short messages leave out.
type Context struct {
	Secret, Conn uint64
	Epoch        int64 // the length of one
	Loopback     bool
}

// PutShort encodes t so that a receiver can decode it against any one of the earlier tags. The handle is
// the receiver's name for the connection, or 0 if it is implied. It returns 0 if t needs a long message.
func (c *Context) PutShort(b *[MaxMessage]byte, t *Tag, earlier []Tag, handle uint32) int {
	var offsets, seqs, times [MaxEarlier]uint64
	hasOffset, hasEpoch, n := false, false, len(earlier)
	for i := range earlier {
		e := &earlier[i]
		offsets[i], seqs[i], times[i] = e.Offset+e.Size, e.Seq, uint64(e.Time)
		hasOffset, hasEpoch = hasOffset || t.Offset != offsets[i], hasEpoch || t.Epoch != e.Epoch
	}
	s := bitString{size: 8 * maxShort}
	detailed := handle != 0 || hasOffset || hasEpoch
	s.putFlag(detailed)
	if detailed {
		s.putField(uint64(handle), handleBits, 0)
		s.putFlag(hasOffset)
		if hasOffset {
			s.putField(t.Offset, offsetBits, offsets[:n]...)
		}
		s.putFlag(hasEpoch)
		if hasEpoch {
			s.putField(c.ageOf(t), epochBits, 0)
		}
	}
	s.putSize(t.Size)
	s.putField(t.Seq, seqBits, seqs[:n]...)
	s.putField(uint64(t.Time), timeBits, times[:n]...)
	sumBits := minSum + -(s.at+c.macBits()+minSum)%8
	s.put(c.mac(t, sumBits), c.macBits())
	s.put(t.Sum, sumBits)
	if s.overran() || t.Epoch != c.epochOf(t.Time, c.ageOf(t)) {
		return 0
	}
	return copy(b[:], s.bytes[:s.at/8])
}

// MaxEarlier is how many earlier tags PutShort takes.
const MaxEarlier = 3

// Handle returns the handle that a short message names, or 0 if it is implied.
func Handle(b []byte) uint64 {
	s := bitsOf(b)
	if !s.takeFlag() {
		return 0
	}
	return s.takeField(handleBits, 0)
}

// ParseShort decodes a tag against an earlier one, and reports whether it is authentic. The tag has
// only the lowest sumBits of its Sum.
func (c *Context) ParseShort(b []byte, earlier *Tag) (t Tag, sumBits uint, ok bool) {
	s := bitsOf(b)
	t.Offset, t.Epoch = earlier.Offset+earlier.Size, earlier.Epoch
	hasEpoch, age := false, uint64(0)
	if s.takeFlag() {
		s.takeField(handleBits, 0)
		if s.takeFlag() {
			t.Offset = s.takeField(offsetBits, t.Offset)
		}
		if hasEpoch = s.takeFlag(); hasEpoch {
			age = s.takeField(epochBits, 0)
		}
	}
	t.Size = s.takeSize()
	t.Seq = s.takeField(seqBits, earlier.Seq)
	t.Time = int64(s.takeField(timeBits, uint64(earlier.Time)))
	if hasEpoch {
		t.Epoch = c.epochOf(t.Time, age)
	}
	mac := s.take(c.macBits())
	if sumBits = s.size - s.at; s.overran() || sumBits < minSum || sumBits >= minSum+8 || t.Size > MaxWrite {
		return t, 0, false
	}
	t.Sum = s.take(sumBits)
	return t, sumBits, mac == c.mac(&t, sumBits)
}

func bitsOf(b []byte) (s bitString) {
	s.size = 8 * uint(copy(s.bytes[:], b))
	return s
}

func (s *bitString) putSize(size uint64) {
	for i := range len(usualSizes) {
		if size == uint64(usualSizes[i]) {
			s.put(uint64(i), 2)
			return
		}
	}
	s.put(uint64(len(usualSizes)), 2)
	s.putField(size, sizeBits, 0)
}

func (s *bitString) takeSize() uint64 {
	if i := int(s.take(2)); i < len(usualSizes) {
		return uint64(usualSizes[i])
	}
	return s.takeField(sizeBits, 0)
}

// ageOf is 0 if t has no epoch, 1 if it has that of its time, 2 for the one before, and so on.
func (c *Context) ageOf(t *Tag) uint64 {
	if t.Epoch == 0 {
		return 0
	}
	return uint64(t.Time/c.Epoch + 1 - t.Epoch)
}

func (c *Context) epochOf(time int64, age uint64) int64 {
	if age == 0 {
		return 0
	}
	return time/c.Epoch + 1 - int64(age)
}

func (c *Context) macBits() uint {
	if c.Loopback {
		return loopbackMAC
	}
	return distantMAC
}

func (c *Context) mac(t *Tag, sumBits uint) uint64 {
	var b [8 * tagNumbers]byte
	sum := t.Sum&(1<<sumBits-1) | 1<<sumBits
	for i, w := range [tagNumbers]uint64{t.Offset, t.Size, t.Seq, uint64(t.Time), uint64(t.Epoch), sum} {
		putWord(b[8*i:], w)
	}
	return Hash(c.Secret, ForShortMessage, c.Conn, b[:]) & (1<<c.macBits() - 1)
}

// Over loopback, a datagram that goes where the last between the two processes went has a short message too:
//
//	datagram | a short message with DatagramHandle, and no offset or size | the rest of the sum:6 |
//
// A datagram is found by its Sum alone, so all of that is sent. The MAC covers it.

// DatagramHandle is no connection's.
const DatagramHandle = 1

const (
	datagramSumRest = 6 // bytes
	datagramSumBits = minSum + 8*datagramSumRest
)

// forDatagram returns a datagram's tag as a short message holds it, with a size that takes two bits.
func forDatagram(t Tag) Tag {
	t.Offset, t.Size = 0, uint64(usualSizes[0])
	return t
}

// beforeDatagram returns an earlier tag as one that the datagram follows, so that no offset is sent.
func beforeDatagram(t Tag) Tag {
	t.Offset, t.Size = 0, 0
	return t
}

// PutDatagram is PutShort for a datagram's tag.
func (c Context) PutDatagram(b *[MaxMessage]byte, t, earlier Tag) int {
	rest := t.Sum >> minSum
	c.Conn ^= rest
	t = forDatagram(t)
	n := c.PutShort(b, &t, []Tag{beforeDatagram(earlier)}, DatagramHandle)
	if n == 0 || n+datagramSumRest > maxShort {
		return 0
	}
	putWord(b[n:], rest)
	return n + datagramSumRest
}

// ParseDatagram is ParseShort for a datagram's tag, which it returns without its Size.
func (c Context) ParseDatagram(b []byte, earlier Tag) (t Tag, ok bool) {
	n := max(len(b)-datagramSumRest, 0)
	r := reader{at: n}
	rest := r.fixed(b, datagramSumRest)
	c.Conn ^= rest
	earlier = beforeDatagram(earlier)
	t, _, ok = c.ParseShort(b[:n], &earlier)
	t.Size, t.Sum = 0, t.Sum&(1<<minSum-1)|rest<<minSum
	return t, ok
}
