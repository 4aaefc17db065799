package hostdir

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

// asStream returns an image's file as a stream, whichever way it is laid out. What is not a
// mirror is passed on as it is, for its reader to judge.
func asStream(f *os.File) io.ReadCloser {
	m := &mirror{file: f}
	if binary.Read(io.NewSectionReader(f, 0, abi.PageSize), binary.LittleEndian, &m.image) != nil || m.image.Magic != abi.MirrorMagic {
		return f
	}
	m.image.Magic = abi.ImageMagic
	m.next, m.at = encoded(&m.image), m.image.Extents[0].Start
	return m
}

// A mirror reads the pages that a sparse file holds as an image's runs.
type mirror struct {
	file   *os.File
	image  abi.Image
	next   io.Reader // what is being read
	extent int
	at     uint64 // the address after that
	ended  bool
}

func encoded(v any) io.Reader {
	b, _ := binary.Append(nil, binary.LittleEndian, v) // it is given only structures of a fixed size
	return bytes.NewReader(b)
}

func (m *mirror) Read(b []byte) (int, error) {
	for {
		if n, err := m.next.Read(b); !errors.Is(err, io.EOF) || m.ended {
			return n, err
		} else if n > 0 {
			return n, nil
		}
		run, err := m.nextRun()
		if err != nil {
			return 0, err
		}
		if m.next, m.ended = encoded(run), run == (abi.Span{}); !m.ended {
			m.next = io.MultiReader(m.next, io.NewSectionReader(m.file, m.image.Extents.Mirrored(m.extent, run.Start), int64(run.End-run.Start)))
		}
	}
}

// nextRun finds the next pages that the file holds, or returns a Span of zeros after the last.
func (m *mirror) nextRun() (abi.Span, error) {
	extents := &m.image.Extents
	for ; m.extent < len(extents); m.extent++ {
		e := extents[m.extent]
		if e.End < e.Start || e.End-e.Start > abi.MirrorStride || (e.Start|e.End)%abi.PageSize != 0 {
			return abi.Span{}, errors.New("its image has an extent that no mirror can hold")
		}
		m.at = max(m.at, e.Start)
		from, limit := extents.Mirrored(m.extent, m.at), extents.Mirrored(m.extent, e.End)
		start, err := m.file.Seek(from, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) || err == nil && start >= limit {
			continue
		}
		end, later := m.file.Seek(start, unix.SEEK_HOLE)
		if err := errors.Join(err, later); err != nil {
			return abi.Span{}, err
		}
		const page = abi.PageSize - 1
		run := abi.Span{Start: m.at + uint64(start-from)&^page, End: m.at + uint64(min(end, limit)-from+page)&^page}
		m.at = run.End
		return run, nil
	}
	return abi.Span{}, nil
}

func (m *mirror) Close() error { return m.file.Close() }
