package replay

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay/tracee"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A Difference is where a replay's memory is not that of the next live checkpoint.
type Difference struct {
	After  format.EventID `json:"after"`  // the checkpoint that the replay began at
	Before format.EventID `json:"before"` // the one that it should have arrived at
	Bytes  int            `json:"bytes"`  // how many differ
	Words  []Word         `json:"words"`  // the first few that do, in rising order
}

// A Word is eight bytes that differ.
type Word struct {
	Address  hex    `json:"address"`
	Region   string `json:"region"`
	Recorded hex    `json:"recorded"`
	Replayed hex    `json:"replayed"`
}

// isServiceVariable reports whether w is in a named variable outside the runtime, where a difference says the most.
func (w Word) isServiceVariable() bool {
	return strings.HasPrefix(w.Region, variable) && !strings.HasPrefix(w.Region, variable+"runtime.")
}

const variable = "the variable "

type hex uint64

func (h hex) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%#x", uint64(h)), nil }

func (h *hex) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), "0x%x", (*uint64)(h))
	return err
}

const maxWords = 16

// compare returns a *Divergence unless a process that has run a segment is in the state of the next
// image, whose checkpoint is at. It returns that image's header.
func (s *Stage) compare(segment *window.Segment, replayed *tracee.Process, at *abi.Record) (*abi.Image, error) {
	p, next := segment.Process, segment.Next
	d := &Difference{After: p.Event(segment.Checkpoint), Before: p.Event(next.Checkpoint)}
	live, err := format.NewImageReader(s.window.Image(next))
	if err == nil {
		err = d.find(live.Next, replayed.Pages)
	}
	switch {
	case errors.Is(err, format.ErrMalformed):
		return nil, &window.Damaged{What: d.Before.String(), Why: err.Error()}
	case err != nil:
		return nil, err
	case d.Bytes == 0:
		return &live.Header, nil
	}
	b, err := s.Binary(p)
	if err != nil {
		return nil, err
	}
	for i, w := range d.Words {
		d.Words[i].Region = region(b, live.Header.Extents, uint64(w.Address))
	}
	first := d.Words[max(slices.IndexFunc(d.Words, Word.isServiceVariable), 0)]
	divergence := newDivergence(p, at, fmt.Sprintf("memory with %#x there", first.Replayed))
	divergence.Recorded = fmt.Sprintf("a checkpoint with %#x at %#x, in %s", first.Recorded, first.Address, first.Region)
	divergence.Memory = d
	return nil, divergence
}

var zeroPage = make([]byte, abi.PageSize)

// find walks the pages of both states together. A page that one side lacks is zeros.
func (d *Difference) find(recorded func() (uint64, []byte, error), replayed func(func(uint64, []byte) error) error) error {
	var at uint64
	var page []byte
	advance := func() (err error) {
		if at, page, err = recorded(); err == io.EOF {
			at, err = math.MaxUint64, nil
		}
		return err
	}
	catchUp := func(to uint64) (err error) {
		for err == nil && at < to {
			d.page(at, page, zeroPage)
			err = advance()
		}
		return err
	}
	if err := advance(); err != nil {
		return err
	}
	err := replayed(func(address uint64, run []byte) error {
		for ; len(run) > 0; address, run = address+abi.PageSize, run[abi.PageSize:] {
			if err := catchUp(address); err != nil {
				return err
			}
			if at > address {
				d.page(address, zeroPage, run[:abi.PageSize])
				continue
			}
			d.page(address, page, run[:abi.PageSize])
			if err := advance(); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return catchUp(math.MaxUint64)
}

func (d *Difference) page(address uint64, recorded, replayed []byte) {
	if bytes.Equal(recorded, replayed) {
		return
	}
	for i := range recorded {
		if recorded[i] == replayed[i] {
			continue
		}
		d.Bytes++
		w := Word{
			Address:  hex(address) + hex(i&^7),
			Recorded: hex(binary.LittleEndian.Uint64(recorded[i&^7:])),
			Replayed: hex(binary.LittleEndian.Uint64(replayed[i&^7:])),
		}
		if n := len(d.Words); n == 0 || n < maxWords && d.Words[n-1] != w {
			d.Words = append(d.Words, w)
		}
	}
}

func region(b *tracee.Binary, extents abi.Memory, address uint64) string {
	if symbol := b.Symbol(address); symbol != "" {
		return variable + symbol
	}
	names := [...]string{
		abi.Data: "the binary's data", abi.Heap: "the heap or a goroutine's stack", abi.OffHeap: "the runtime's own memory",
		abi.Mappings: "a mapping of the service's", abi.Stack: "the runtime's stack",
	}
	for i, e := range extents {
		if e.Start <= address && address < e.End {
			return names[i]
		}
	}
	return "memory that the live process did not have"
}
