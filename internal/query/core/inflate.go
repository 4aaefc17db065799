package core

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"io"
	"os"

	"github.com/klauspost/compress/zlib"
	"golang.org/x/sync/errgroup"
)

// inflate writes a copy of an executable whose debugging information is not compressed. Delve would inflate one section after
// another, and the largest ones twice, which is half of its time. The sections go at the end, and their headers point there.
func inflate(copied *os.File, executable string) error {
	f, err := os.Open(executable)
	if err != nil {
		return err
	}
	defer f.Close()
	var header elf.Header64
	info, err := f.Stat()
	if err := errors.Join(err, binary.Read(io.NewSectionReader(f, 0, 64), binary.LittleEndian, &header)); err != nil {
		return err
	}
	sections := make([]elf.Section64, header.Shnum)
	if err := binary.Read(io.NewSectionReader(f, int64(header.Shoff), info.Size()), binary.LittleEndian, sections); err != nil {
		return err
	}
	const mostGrowth = 8 // a window may come from anyone
	var writing errgroup.Group
	writing.SetLimit(8)
	writing.Go(func() error {
		_, err := io.Copy(copied, f)
		return err
	})
	end := uint64(info.Size())
	for i := range sections {
		s, prefix := &sections[i], int64(binary.Size(elf.Chdr64{}))
		var c elf.Chdr64
		stored := io.NewSectionReader(f, int64(s.Off), int64(s.Size))
		if s.Flags&uint64(elf.SHF_COMPRESSED) == 0 || binary.Read(stored, binary.LittleEndian, &c) != nil ||
			c.Type != uint32(elf.COMPRESS_ZLIB) || c.Size > mostGrowth*uint64(info.Size())-end {
			continue
		}
		to := io.NewOffsetWriter(copied, int64(end))
		s.Flags, s.Off, s.Size, end = s.Flags&^uint64(elf.SHF_COMPRESSED), end, c.Size, end+c.Size
		writing.Go(func() error {
			packed, err := io.ReadAll(io.NewSectionReader(stored, prefix, stored.Size()))
			if err != nil {
				return err
			}
			z, err := zlib.NewReader(bytes.NewReader(packed))
			if err == nil {
				_, err = io.CopyN(to, z, int64(c.Size))
			}
			return err
		})
	}
	if err := writing.Wait(); err != nil {
		return err
	}
	return binary.Write(io.NewOffsetWriter(copied, int64(header.Shoff)), binary.LittleEndian, sections)
}
