package inspect

import (
	"bufio"
	"compress/gzip"
	"compress/zlib"
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/klauspost/compress/zstd"

	"reprise.dev/reprise/internal/shim/abi"
)

const (
	// These bound the work that a body can cause, since anyone may have sent it. Its first freeBytes may have any ratio.
	maxDecoded, maxRatio, freeBytes = 1 << 30, 256, 1 << 20
	// maxDecoders bounds the memory of one segment's unfinished bodies.
	maxDecoders = 1024
)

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
			a.unsearched.noteCompressed()
		}
		encoding := abi.PartTraits(of.Result) & abi.Encoded
		if head < a.segment.First {
			encoding = abi.OtherEncoding
		}
		d = newDecoder(encoding)
		a.decoders[head] = d
	}
	if err := d.feed(part, func(plain []byte) error { return a.add(head, of, plain) }); err != nil || d.err == nil {
		if d.envelopes != nil && d.envelopes.between() {
			a.stopDecoding(head) // the next message needs nothing of this one, and the end of a sized body is not announced
		}
		return err
	}
	delete(a.decoders, head)
	if errors.Is(d.err, io.EOF) {
		return nil
	}
	a.unreadable[head] = true
	a.unsearched.noteCompressed()
	return a.add(head, of, part)
}

// stopDecoding ends a body's decoder, if it has one. It reports whether that had input left that was not searched.
func (a *assembler) stopDecoding(head uint64) (cut bool) {
	d := a.decoders[head]
	delete(a.decoders, head)
	return d != nil && d.stop()
}

// A decoder decompresses a body as its parts come. The libraries can only pull their input, so it has
// a goroutine, which runs while feed waits for it.
type decoder struct {
	input     chan []byte
	output    chan []byte // nil asks for input; it is closed once err is set
	resume    chan struct{}
	unread    []byte
	fed       bool  // input is still open
	err       error // io.EOF at the body's end
	taken     int   // bytes of input
	frames    *zstdFrames
	envelopes *envelopes
}

func newDecoder(encoding abi.PartTraits) *decoder {
	d := &decoder{input: make(chan []byte, 1), output: make(chan []byte), resume: make(chan struct{})}
	go func() {
		defer close(d.output)
		d.unread, d.fed = <-d.input
		d.err = d.run(encoding)
	}()
	return d
}

func (d *decoder) run(encoding abi.PartTraits) (err error) {
	var plain io.Reader
	switch source := bufio.NewReaderSize(d, 512); encoding {
	case abi.Gzip:
		var z *gzip.Reader
		if z, err = gzip.NewReader(source); err == nil {
			plain = &members{z, source, d}
		}
	case abi.Deflate:
		plain, err = zlib.NewReader(source)
	case abi.Zstd:
		var z *zstd.Decoder
		d.frames = &zstdFrames{source: source, d: d}
		if z, err = zstd.NewReader(d.frames, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(64<<20)); err == nil {
			defer z.Close()
			plain = z
		}
	default:
		if encoding&abi.Enveloped == 0 {
			return errors.ErrUnsupported
		}
		d.envelopes = newEnvelopes(source, encoding)
		defer d.envelopes.endMessage()
		plain = d.envelopes
	}
	for buffer, total := make([]byte, 32<<10), 0; err == nil; {
		var n int
		if n, err = plain.Read(buffer); n > 0 {
			d.output <- buffer[:n]
			<-d.resume
		}
		if total += n; total > min(maxDecoded, freeBytes+maxRatio*d.taken) {
			return io.ErrShortBuffer
		}
	}
	return err
}

// members reads gzip members for as long as another is at hand. A gzip.Reader would wait for one for ever.
type members struct {
	z      *gzip.Reader
	source *bufio.Reader
	d      *decoder
}

func (m *members) Read(p []byte) (int, error) {
	m.z.Multistream(false)
	n, err := m.z.Read(p)
	if errors.Is(err, io.EOF) && m.source.Buffered()+len(m.d.unread) > 0 {
		err = m.z.Reset(m.source)
	}
	return n, err
}

// Read is the goroutine's source.
func (d *decoder) Read(p []byte) (int, error) {
	if len(d.unread) == 0 && d.fed {
		d.output <- nil
		d.unread, d.fed = <-d.input
	}
	if !d.fed {
		return 0, io.ErrClosedPipe
	}
	n := copy(p, d.unread)
	d.unread, d.taken = d.unread[n:], d.taken+n
	return n, nil
}

// feed passes on all that can be decoded with one more part. It returns the first error of each.
func (d *decoder) feed(part []byte, each func([]byte) error) (err error) {
	d.input <- part
	for plain := range d.output {
		if plain == nil {
			break
		}
		if err == nil {
			err = each(plain)
		}
		d.resume <- struct{}{}
	}
	return err
}

// stop reports whether the input ended within a block.
func (d *decoder) stop() (cut bool) {
	cut = d.envelopes != nil && d.envelopes.inflating
	close(d.input)
	for range d.output {
		cut = true
		d.resume <- struct{}{}
	}
	return cut || d.frames != nil && d.frames.left > 0
}

// zstdFrames passes on zstd frames (RFC 8878) for as long as another is at hand. A zstd.Decoder would wait for one for ever.
type zstdFrames struct {
	source *bufio.Reader
	d      *decoder

	left             int // bytes of the current header or block
	inFrame, checked bool
}

func (f *zstdFrames) Read(p []byte) (int, error) {
	if f.left == 0 {
		if err := f.next(); err != nil {
			return 0, err
		}
	}
	n, err := f.source.Read(p[:min(len(p), f.left)])
	f.left -= n
	return n, err
}

// next finds the length of the header or block that comes next.
func (f *zstdFrames) next() error {
	if f.inFrame {
		b, err := f.source.Peek(3)
		if err != nil {
			return err
		}
		const runLength = 1
		header := int(b[0]) | int(b[1])<<8 | int(b[2])<<16
		f.left, f.inFrame = 3+header>>3, header&1 == 0
		if header>>1&3 == runLength {
			f.left = 3 + 1
		}
		if f.checked && !f.inFrame {
			f.left += 4
		}
		return nil
	}
	if f.source.Buffered()+len(f.d.unread) == 0 {
		return io.EOF
	}
	for n := 5; ; n++ {
		b, err := f.source.Peek(n)
		if err != nil {
			return err
		}
		var header zstd.Header
		if err := header.Decode(b); !errors.Is(err, io.ErrUnexpectedEOF) {
			f.left, f.inFrame, f.checked = header.HeaderSize+int(header.SkippableSize), !header.Skippable, header.HasCheckSum
			return err
		}
	}
}
