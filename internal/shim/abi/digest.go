package abi

// A Digest computes Record.Digest: the low 32 bits of XXH64 with a seed of 0. A CRC would not do,
// because all frames that end in their own CRC have the same one. The zero value is ready to use.
type Digest struct {
	lanes [4]uint64
	size  uint64
	tail  [digestBlock]byte // the last size%digestBlock bytes
}

const (
	digestBlock = 32

	prime1 = 0x9e3779b185ebca87
	prime2 = 0xc2b2ae3d27d4eb4f
	prime3 = 0x165667b19e3779f9
	prime4 = 0x85ebca77c2b2ae63
	prime5 = 0x27d4eb2f165667c5
)

// Checksum is the digest that a record holds of the bytes written.
func Checksum(b []byte) uint32 {
	var d Digest
	d.Add(b)
	return d.Sum()
}

// Add appends b to the input. How the input is divided among calls makes no difference.
func (d *Digest) Add(b []byte) {
	if d.size == 0 {
		d.lanes = [4]uint64{(prime1 + prime2) % (1 << 64), prime2, 0, 1<<64 - prime1}
	}
	held := int(d.size % digestBlock)
	d.size += uint64(len(b))
	if held > 0 {
		n := copy(d.tail[held:], b)
		if held+n < digestBlock {
			return
		}
		d.addBlocks(d.tail[:])
		b = b[n:]
	}
	copy(d.tail[:], d.addBlocks(b))
}

func (d *Digest) addBlocks(b []byte) (rest []byte) {
	v0, v1, v2, v3 := d.lanes[0], d.lanes[1], d.lanes[2], d.lanes[3]
	for ; len(b) >= digestBlock; b = b[digestBlock:] {
		v0, v1, v2, v3 = mix(v0, word(b)), mix(v1, word(b[8:])), mix(v2, word(b[16:])), mix(v3, word(b[24:]))
	}
	d.lanes = [4]uint64{v0, v1, v2, v3}
	return b
}

// Sum is the digest of the input so far, or 0 if there is none.
func (d *Digest) Sum() uint32 {
	if d.size == 0 {
		return 0
	}
	h := uint64(prime5)
	if d.size >= digestBlock {
		h = rotate(d.lanes[0], 1) + rotate(d.lanes[1], 7) + rotate(d.lanes[2], 12) + rotate(d.lanes[3], 18)
		for _, lane := range &d.lanes {
			h = (h^mix(0, lane))*prime1 + prime4
		}
	}
	h += d.size
	b := d.tail[:d.size%digestBlock]
	for ; len(b) >= 8; b = b[8:] {
		h = rotate(h^mix(0, word(b)), 27)*prime1 + prime4
	}
	if len(b) >= 4 {
		half := uint64(b[0]) | uint64(b[1])<<8 | uint64(b[2])<<16 | uint64(b[3])<<24
		h, b = rotate(h^half*prime1, 23)*prime2+prime3, b[4:]
	}
	for _, c := range b {
		h = rotate(h^uint64(c)*prime5, 11) * prime1
	}
	h = (h ^ h>>33) * prime2
	h = (h ^ h>>29) * prime3
	return uint32(h ^ h>>32)
}

func mix(lane, input uint64) uint64  { return rotate(lane+input*prime2, 31) * prime1 }
func rotate(v uint64, n uint) uint64 { return v<<n | v>>(64-n) }
