package format

import (
	"cmp"
	"encoding/binary"
	"reflect"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// A coder writes values to b, or reads them from it, so that one description of a layout serves
// both ways. Once reading has failed, every value reads as zero.
type coder struct {
	b       []byte
	reading bool
	failed  bool
	old     bool // the layout is 0.1's
	memory  int  // what the elements of its lists take once they are decoded
	limit   int  // if not 0, a lower bound on that than maxLists
}

func (c *coder) fail() { c.b, c.failed = nil, true }

// take reads n bytes, or none if there are fewer.
func (c *coder) take(n uint64) []byte {
	if n > uint64(len(c.b)) {
		c.fail()
		return nil
	}
	taken := c.b[:n:n]
	c.b = c.b[n:]
	return taken
}

// uint writes v, or reads a value in its place.
func (c *coder) uint(v uint64) uint64 {
	if !c.reading {
		c.b = binary.AppendUvarint(c.b, v)
		return v
	}
	v, n := binary.Uvarint(c.b)
	if n <= 0 {
		c.fail()
		return 0
	}
	c.b = c.b[n:]
	return v
}

// int is uint for a value whose size, and not its sign, should decide its length.
func (c *coder) int(v int64) int64 { return unzigzag(c.uint(zigzag(v))) }

func zigzag(v int64) uint64   { return uint64(v<<1) ^ uint64(v>>63) }
func unzigzag(u uint64) int64 { return int64(u>>1) ^ -int64(u&1) }

// word is uint for a value that is as likely to be large as not.
func (c *coder) word(v uint64) uint64 {
	if !c.reading {
		c.b = binary.LittleEndian.AppendUint64(c.b, v)
		return v
	}
	var b [8]byte
	copy(b[:], c.take(uint64(len(b))))
	return binary.LittleEndian.Uint64(b[:])
}

// bytes is uint for a counted string of bytes. What it reads points into c.b.
func (c *coder) bytes(v []byte) []byte {
	n := c.uint(uint64(len(v)))
	if c.reading {
		return c.take(n)
	}
	c.b = append(c.b, v...)
	return v
}

// set stores v only when reading, so that what is being written may be shared.
func set[T any](c *coder, p *T, v T) {
	if c.reading {
		*p = v
	}
}

func (c *coder) uints(ps ...*uint64) {
	for _, p := range ps {
		set(c, p, c.uint(*p))
	}
}

func (c *coder) ints(ps ...*int64) {
	for _, p := range ps {
		set(c, p, c.int(*p))
	}
}

func (c *coder) strings(ps ...*string) {
	for _, p := range ps {
		set(c, p, string(c.bytes([]byte(*p))))
	}
}

func (c *coder) bool(p *bool) {
	var v uint64
	if *p {
		v = 1
	}
	set(c, p, c.uint(v) != 0)
}

func (c *coder) hash(p *Hash) {
	if c.reading {
		copy(p[:], c.take(uint64(len(p))))
	} else {
		c.b = append(c.b, p[:]...)
	}
}

// list codes a count and then each element. It reserves no more than the coder's limit, so a
// false count costs little, and fails at that limit, since a few zeros decode to a large struct.
func list[T any](c *coder, p *[]T, each func(*T)) {
	n, size := c.uint(uint64(len(*p))), int(reflect.TypeFor[T]().Size())
	if room := (cmp.Or(c.limit, maxLists) - c.memory) / size; c.reading && !c.failed && room > 0 {
		*p = slices.Grow(*p, int(min(n, uint64(min(room, len(c.b))))))
	}
	for i := uint64(0); i < n && !c.failed; i++ {
		c.memory += size
		if c.reading && c.memory > cmp.Or(c.limit, maxLists) {
			c.fail()
			return
		}
		if c.reading {
			*p = append(*p, *new(T))
		}
		each(&(*p)[i])
	}
}

func optional[T any](c *coder, p **T, each func(*T)) {
	present := *p != nil
	if c.bool(&present); present {
		if c.reading {
			*p = new(T)
		}
		each(*p)
	}
}

// maxDecoded bounds what any compressed part may grow to, so that a hostile chunk cannot take
// all of a reader's memory.
const maxDecoded = 64 << 20

// maxLists bounds the memory of all the lists that one stored form decodes to.
const maxLists = 32 << 20

// An agent compresses one log and one image at a time. The quickest level is for images and
// payloads, which it makes only 1 to 4% larger.
var (
	encoder      = newEncoder(zstd.SpeedDefault)
	quickEncoder = newEncoder(zstd.SpeedFastest)
	decoder      = sync.OnceValue(func() *zstd.Decoder {
		return must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxDecoded)))
	})
)

func newEncoder(level zstd.EncoderLevel) func() *zstd.Encoder {
	return sync.OnceValue(func() *zstd.Encoder {
		// Chunks are named by their hashes, so zstd's own checksum would add nothing.
		return must(zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithEncoderCRC(false),
			zstd.WithEncoderConcurrency(2), zstd.WithWindowSize(1<<20), zstd.WithLowerEncoderMem(true)))
	})
}

func compress(dst, plain []byte) []byte { return encoder().EncodeAll(plain, dst) }

func decompress(b []byte) ([]byte, error) { return decoder().DecodeAll(b, nil) }

// must is for options that are constants, and so cannot fail.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
