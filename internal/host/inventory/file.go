package inventory

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// The supervisor of `reprise up` keeps each host's inventory in a file of JSON lines, to which it only appends. It
// writes a life's first entry BEFORE it starts the process. So the file is complete whenever it is read, even if the
// supervisor is stalled, and it still has the lives that came and went while the agent was down.

// Up is the name of that inventory.
const Up = "up"

// An Entry is one line of such a file. It replaces the earlier ones of its life.
type Entry struct {
	Name, Service string
	Start         time.Duration // on the machine's monotonic clock; with Name, it identifies the life
	End           time.Duration `json:",omitempty"`
	Pid           int           `json:",omitempty"`
	Killed        bool          `json:",omitempty"`
	Unreplayable  bool          `json:",omitempty"`
	// Closes is set alone, in the entry which says that the supervisor will start no more services.
	Closes bool `json:",omitempty"`
}

// Monotonic reads the machine's monotonic clock.
func Monotonic() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // every kernel has that clock
	return time.Duration(now.Nano())
}

// FromMonotonic returns a function that gives the time of a reading of that clock, and the zero time for 0.
func FromMonotonic() func(time.Duration) time.Time {
	boot := time.Now().Add(-Monotonic())
	return func(reading time.Duration) time.Time {
		if reading == 0 {
			return time.Time{}
		}
		return boot.Add(reading)
	}
}

// Append adds an entry to a file.
func (e Entry) Append(path string) error {
	line, err := json.Marshal(e)
	if err != nil {
		return err
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = f.Write(slices.Concat([]byte("\n"), line, []byte("\n"))) // the last write may have been cut short
	return errors.Join(err, f.Close())
}

// A File is the Source that reads such a file.
type File struct {
	file     *os.File
	log      *slog.Logger
	partial  []byte  // the end of what has been read, if it is not a whole line
	entries  []Entry // the latest of each life
	expected bool    // as in a Listing
}

// OpenFile opens the inventory that `reprise up` keeps at a path. It stays open for as long as the program runs.
func OpenFile(path string, log *slog.Logger) (*File, error) {
	f, err := os.Open(path)
	return &File{file: f, log: log}, err
}

// EndLives is for a supervisor that finds a predecessor's file. It ends the lives that died with that one.
func EndLives(path string) error {
	f, err := OpenFile(path, nil)
	if err != nil {
		return err
	}
	err = errors.Join(f.readNew(), f.file.Close())
	for _, e := range f.entries {
		if e.End == 0 {
			e.End = Monotonic()
			err = errors.Join(err, e.Append(path))
		}
	}
	return err
}

// Name returns Up.
func (f *File) Name() string { return Up }

// IsLocal makes f a Local.
func (f *File) IsLocal() {}

// List is as in a Source.
func (f *File) List(since time.Time) Listing {
	listing, at := Listing{Through: time.Now()}, FromMonotonic()
	if err := f.readNew(); err != nil {
		f.log.Warn("cannot read the inventory", "error", err)
		return Listing{}
	}
	listing.Expected = f.expected
	for _, e := range f.entries {
		if e.End == 0 || at(e.End).After(since) && e.End <= Monotonic() { // a later end is from before a reboot
			listing.Lives = append(listing.Lives, Life{
				Name: e.Name, Service: e.Service, Start: at(e.Start), End: at(e.End), Killed: e.Killed, Unreplayable: e.Unreplayable, Holds: e.holds,
			})
		}
	}
	// A collector that is replaced may go back a little.
	f.entries = slices.DeleteFunc(f.entries, func(e Entry) bool { return e.End != 0 && since.Sub(at(e.End)) > time.Minute })
	return listing
}

func (e Entry) holds(p Process) Match {
	switch {
	case p.Pid == e.Pid && e.Pid != 0:
		return SameLife
	case p.Name == e.Name: // a script has started it
		return SamePlace
	}
	return Other
}

func (f *File) readNew() error {
	text, err := io.ReadAll(f.file)
	text = append(f.partial, text...)
	whole := bytes.LastIndexByte(text, '\n') + 1
	for line := range bytes.Lines(text[:whole]) {
		var e Entry
		if json.Unmarshal(line, &e) != nil { // it is empty, or the supervisor was told that it had failed to write it
			continue
		}
		if f.expected = !e.Closes; e.Closes {
			continue
		}
		if i := slices.IndexFunc(f.entries, func(old Entry) bool { return old.Start == e.Start && old.Name == e.Name }); i >= 0 {
			f.entries[i] = e
		} else {
			f.entries = append(f.entries, e)
		}
	}
	f.partial = bytes.Clone(text[whole:])
	return err
}
