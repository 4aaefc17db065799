package replay

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// A dealt replay's output is compressed by the task that makes it, and stays so until it reaches its file.

var (
	packer   = sync.OnceValue(func() *zstd.Encoder { e, _ := zstd.NewWriter(nil); return e }) // they fail only for a wrong option
	unpacker = sync.OnceValue(func() *zstd.Decoder { d, _ := zstd.NewReader(nil); return d })
)

func pack(b []byte) []byte {
	if len(b) == 0 {
		return nil
	}
	return packer().EncodeAll(b, nil)
}

// An outputSpool holds segments' output in a file with no name, since they end in any order. It is nil if no output is wanted.
// It is safe for concurrent use.
type outputSpool struct {
	mu   sync.Mutex
	file *os.File
	size int64
}

// A spooled says where in a spool a segment's stdout begins, where its stderr does, and where that ends.
type spooled [3]int64

func newOutputSpool(dir string) (*outputSpool, error) {
	if dir == "" {
		return nil, nil
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	f, err := os.CreateTemp(dir, ".spool")
	if err != nil {
		return nil, err
	}
	return &outputSpool{file: f}, os.Remove(f.Name())
}

// take moves an outcome's output to the spool, if it has any.
func (s *outputSpool) take(o *segmentOutcome) error {
	if s == nil || len(o.Stdout)+len(o.Stderr) == 0 {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	n, err := s.file.Write(slices.Concat(o.Stdout, o.Stderr))
	o.spooled, s.size = spooled{s.size, s.size + int64(len(o.Stdout)), s.size + int64(n)}, s.size+int64(n)
	o.Stdout, o.Stderr = nil, nil
	return err
}

func (s *outputSpool) get(at spooled) (stdout, stderr []byte, err error) {
	both := make([]byte, at[2]-at[0])
	_, err = s.file.ReadAt(both, at[0])
	return both[:at[1]-at[0]], both[at[1]-at[0]:], err
}

func (s *outputSpool) close() {
	if s != nil {
		_ = s.file.Close() // it has been read, or is not wanted
	}
}

// A logSender sends changes to ReceiveLogs. Each is its name, its suffix and its bytes, after their lengths and its flags.
type logSender struct{ *bufio.Writer }

type changeHeader struct {
	Name, Suffix, Bytes uint64
	Replace, Packed     bool
}

func newLogSender(to io.Writer) logSender { return logSender{bufio.NewWriterSize(to, 256<<10)} }

func (s logSender) send(c logChange) error {
	header := changeHeader{uint64(len(c.name)), uint64(len(c.suffix)), uint64(len(c.bytes)), c.replace, c.packed}
	if err := binary.Write(s, binary.LittleEndian, header); err != nil {
		return err
	}
	_, err := s.Write(slices.Concat([]byte(c.name), []byte(c.suffix), c.bytes))
	return err
}

// ReceiveLogs writes to a folder what replays have sent to their Options.SendLogs.
func ReceiveLogs(dir string, sent io.Reader) error {
	for in := bufio.NewReader(sent); ; {
		var h changeHeader
		if err := binary.Read(in, binary.LittleEndian, &h); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		var fields [3]bytes.Buffer
		for i, size := range []uint64{h.Name, h.Suffix, h.Bytes} {
			if _, err := io.CopyN(&fields[i], in, int64(size)); err != nil {
				return fmt.Errorf("the output that a worker sent is cut short: %w", err)
			}
		}
		c := logChange{fields[0].String(), fields[1].String(), h.Replace, h.Packed, fields[2].Bytes()}
		if !slices.Contains([]string{outSuffix, errSuffix, unconfirmedSuffix}, c.suffix) {
			return fmt.Errorf("a worker sent output for a file that ends in %q", c.suffix)
		}
		if err := c.applyIn(dir); err != nil {
			return err
		}
	}
}
