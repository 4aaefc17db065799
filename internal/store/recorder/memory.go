package recorder

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/disk"
)

// A memory knows whether a disk still holds every roster that it helped to save. Until it does,
// the recorder has no say in the roster: with one peer down and the other lagging, it could make a
// majority that had never heard of some host, and windows would be sealed without that host.
//
// Catching up with both peers settles it, but one may be dead for good. So the height of the disk's
// latest roster is also noted in the machine's memory, which no restoring of a disk turns back. A
// recorder that has merely restarted finds its disk as high as its note. The note also has the machine's
// generation, if that is known, since a snapshot of the whole machine turns back the note with the disk.
type memory struct {
	disk     *disk.Disk
	caughtUp func() bool
	note     string // the path of a file, or "" for none
	kept     *Note  // stands in for that file, unless it is nil

	counter       generationCounter
	generation    uint64 // when the recorder started
	hasGeneration bool
	restored      chan struct{} // closed once the generation is another

	resumed bool // the note showed at the start that the disk was not rolled back

	mu           sync.Mutex
	whole, stale bool
	highest      int64 // the height of the latest roster that the disk is known to have held
}

// A Note outlasts one Run, and not its process. With it, a recorder that has no RunDir keeps its vote when it
// runs again with a new config.
type Note struct{ text, modes []byte }

func openMemory(d *disk.Disk, caughtUp func() bool, counter generationCounter, o Options) (*memory, error) {
	m := &memory{disk: d, caughtUp: caughtUp, counter: counter, kept: o.Note, restored: make(chan struct{})}
	m.generation, m.hasGeneration = counter.read()
	var text []byte
	if o.RunDir != "" {
		if err := os.MkdirAll(o.RunDir, 0o700); err != nil {
			return nil, err
		}
		m.note, m.kept = filepath.Join(o.RunDir, o.Name+".roster"), nil
		text, _ = os.ReadFile(m.note) // a note that cannot be read proves nothing
	} else if m.kept != nil {
		text = m.kept.text
	} else {
		return m, nil
	}
	notedHeight, notedGeneration, _ := strings.Cut(string(text), " ")
	noted, noteErr := strconv.ParseInt(notedHeight, 10, 64)
	if m.hasGeneration && notedGeneration != "" && notedGeneration != fmt.Sprint(m.generation) {
		noteErr = errRestored
	}
	height, err := rosterHeight(m.disk)
	if m.whole = noteErr == nil && err == nil && height >= noted; m.whole {
		m.resumed, m.highest = true, height
		if m.hasGeneration && notedGeneration == "" {
			_ = m.writeNote() // failing that, the old one stands until the next roster
		}
		return m, nil
	}
	return m, m.dropNote() // or a disk that had caught up in part could come to pass
}

// isWhole reports whether the disk is known to have lost no roster.
func (m *memory) isWhole() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if now, known := m.counter.read(); m.hasGeneration && known && now != m.generation && !m.stale {
		m.whole, m.stale = false, true // all that it has caught up with was before the snapshot
		close(m.restored)
	}
	if !m.whole && !m.stale && m.caughtUp() {
		m.whole = true
		_ = m.writeNote() // there was none, so none is left too low
	}
	return m.whole
}

// hasLatest reports whether damage has left the disk its latest roster, or all that can be repaired has been. Many rosters
// may be deltas of one that is damaged.
func (m *memory) hasLatest() bool {
	if m.disk.Damaged() == 0 {
		return true
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	height, err := rosterHeight(m.disk)
	return err == nil && height >= m.highest || m.caughtUp()
}

// stored must be called BEFORE anyone is told that the disk has a new roster.
func (m *memory) stored(height int64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.highest = max(m.highest, height)
	if m.whole && m.writeNote() != nil {
		return m.dropNote()
	}
	return nil
}

func (m *memory) writeNote() error {
	if m.note == "" && m.kept == nil {
		return nil
	}
	height, err := rosterHeight(m.disk)
	if err != nil {
		return err
	}
	text := fmt.Append(nil, height)
	if m.hasGeneration {
		text = fmt.Append(text, " ", m.generation)
	}
	if m.kept != nil {
		m.kept.text = text
		return nil
	}
	if err := os.WriteFile(m.note+".new", text, 0o600); err != nil {
		return err
	}
	return os.Rename(m.note+".new", m.note)
}

func (m *memory) dropNote() error {
	if m.kept != nil {
		m.kept.text = nil
		return nil
	}
	if err := os.Remove(m.note); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// rosterHeight is that of a disk's latest roster, which holds all that the earlier ones did.
func rosterHeight(d *disk.Disk) (int64, error) {
	last, err := d.List(&api.ListRequest{Topic: client.TopicRosters, To: math.MaxInt64, Last: 1})
	if err != nil || len(last.Labels) == 0 {
		return 0, err
	}
	return last.Labels[0].Time, nil
}
