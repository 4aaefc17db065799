package decode

import (
	"bufio"
	"compress/gzip"
	"compress/zlib"
	"errors"
	"io"

	"github.com/klauspost/compress/zstd"

	"reprise.dev/reprise/internal/shim/abi"
)

// These guard against decompression bombs: n bytes of input may give at most FreeBytes + MaxRatio*n of output.
const MaxRatio, FreeBytes = 256, 1 << 20

// maxDecoded bounds one body.
const maxDecoded = 1 << 30

// A Body decompresses an HTTP body as its parts come. The libraries can only pull their input, so it has
// a goroutine, which runs while Feed waits for it.
type Body struct {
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

// NewBody starts a decoder, which must be fed until Err is not nil, or be stopped.
func NewBody(encoding abi.PartTraits) *Body {
	d := &Body{input: make(chan []byte, 1), output: make(chan []byte), resume: make(chan struct{})}
	go func() {
		defer close(d.output)
		d.unread, d.fed = <-d.input
		d.err = d.run(encoding)
	}()
	return d
}

func (d *Body) run(encoding abi.PartTraits) (err error) {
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
		if z, err = newZstd(d.frames); err == nil {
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
		total += n
		if total > min(maxDecoded, FreeBytes+MaxRatio*d.taken) {
			return io.ErrShortBuffer
		}
	}
	return err
}

// members reads gzip members until the buffered input runs out. A gzip.Reader would wait for one for ever.
type members struct {
	z      *gzip.Reader
	source *bufio.Reader
	d      *Body
}

func (m *members) Read(p []byte) (int, error) {
	m.z.Multistream(false)
	n, err := m.z.Read(p)
	if errors.Is(err, io.EOF) && m.source.Buffered()+len(m.d.unread) > 0 {
		err = m.z.Reset(m.source)
	}
	return n, err
}

// Err is io.EOF once the body has ended, and nil while it takes more parts.
func (d *Body) Err() error { return d.err }

// BetweenMessages reports whether the body is a series of messages, and all of its input so far has been whole ones.
func (d *Body) BetweenMessages() bool { return d.envelopes != nil && d.envelopes.between() }

// Read is the goroutine's source, and is for no other caller.
func (d *Body) Read(p []byte) (int, error) {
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

// Feed adds one part of the body, and passes the newly decoded bytes to the callback. It returns the callback's first error.
func (d *Body) Feed(part []byte, each func([]byte) error) (err error) {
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

// Stop ends the decoder's goroutine, and reports whether the input ended in the middle of a compressed block.
func (d *Body) Stop() (cut bool) {
	cut = d.envelopes != nil && d.envelopes.inflating
	close(d.input)
	for range d.output {
		cut = true
		d.resume <- struct{}{}
	}
	return cut || d.frames != nil && d.frames.left > 0
}

// zstdFrames passes on zstd frames (RFC 8878) until the buffered input runs out. A zstd.Decoder would wait for one for ever.
type zstdFrames struct {
	source *bufio.Reader
	d      *Body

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
