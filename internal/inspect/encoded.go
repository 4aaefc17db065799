package inspect

import (
	"bufio"
	"compress/gzip"
	"compress/zlib"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"

	"reprise.dev/reprise/internal/shim/abi"
)

// Unsearched counts what a replay came upon and could not read. A nil one counts nothing.
type Unsearched struct{ compressed, encrypted atomic.Int64 }

// List names it.
func (u *Unsearched) List() (list []string) {
	if u == nil {
		return nil
	}
	if n := u.compressed.Load(); n > 0 {
		list = append(list, fmt.Sprintf("compressed HTTP bodies (%d) that are not valid gzip, deflate or zstd, or began before their epoch, or exceed 1 GiB", n))
	}
	if n := u.encrypted.Load(); n > 0 {
		list = append(list, fmt.Sprintf("reads and writes (%d) that look like TLS, on connections that are neither net/http's nor gRPC's", n))
	}
	return list
}

// noteEncrypted counts a read or a write that begins with a record of TLS application data.
func (u *Unsearched) noteEncrypted(r *abi.Record, said []byte) {
	if u != nil && r.Kind != abi.Output && len(said) >= 3 && string(said[:3]) == "\x17\x03\x03" {
		u.encrypted.Add(1)
	}
}

// maxDecoded bounds the work that one body can cause.
const maxDecoded = 1 << 30

// decode adds a part of a compressed body. Once that proves unreadable, its parts are added as they are.
func (a *assembler) decode(head uint64, of *abi.Record, part []byte) error {
	d := a.decoders[head]
	if d == nil {
		encoding := abi.PartTraits(of.Result) & abi.Encoded
		if head < a.segment.First {
			encoding = abi.OtherEncoding
		}
		d = newDecoder(encoding)
		a.decoders[head] = d
	}
	if d.err == nil {
		if err := d.feed(part, func(plain []byte) error { return a.add(head, of, plain) }); err != nil {
			return err
		}
		if d.err == nil {
			return nil
		} else if errors.Is(d.err, io.EOF) {
			delete(a.decoders, head)
			return nil
		} else if a.unsearched != nil {
			a.unsearched.compressed.Add(1)
		}
	}
	return a.add(head, of, part)
}

// A decoder decompresses a body as its parts come. The libraries can only pull their input, so it has
// a goroutine, which runs while feed waits for it.
type decoder struct {
	input  chan []byte
	output chan []byte // nil asks for input; it is closed once err is set
	resume chan struct{}
	unread []byte
	fed    bool  // input is still open
	err    error // io.EOF at the body's end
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
		if z, err = zstd.NewReader(source, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(64<<20)); err == nil {
			defer z.Close()
			plain = z
		}
	default:
		err = errors.ErrUnsupported
	}
	for buffer, total := make([]byte, 32<<10), 0; err == nil; {
		var n int
		if n, err = plain.Read(buffer); n > 0 {
			d.output <- buffer[:n]
			<-d.resume
		}
		if total += n; total > maxDecoded {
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
	d.unread = d.unread[n:]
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

func (d *decoder) stop() {
	close(d.input)
	for range d.output {
		d.resume <- struct{}{}
	}
}
