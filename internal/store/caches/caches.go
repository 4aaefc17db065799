// Package caches reads and searches the payload caches of a fleet's hosts.
//
// A cache is best effort. Whatever it cannot give is reported, and the caller then gets it from a replay.
package caches

import (
	"context"
	"errors"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
)

// A Source is the payload caches of a fleet. It is safe for concurrent use.
type Source interface {
	// Frames returns the frame of each of some runs, as a plain chunk that has been checked against the run's Frame.
	// It uses only that and First of a run. One that is missing or damaged is nil. If the host cannot be reached,
	// the error wraps ErrNotCached.
	Frames(ctx context.Context, p *format.Process, runs []format.Run) ([][]byte, error)
	// WholeFrames is Frames, but gives the whole frame of a run that names a small one. See format.Frame.
	WholeFrames(ctx context.Context, p *format.Process, runs []format.Run) ([][]byte, error)

	// Search scans the hosts' caches in parallel, and calls each, from one goroutine at a time, as hits arrive.
	// A host that fails, falls silent or lags far behind the others is given up on, and is no error: the Coverage says what was scanned.
	Search(ctx context.Context, q Query, each func(Hit)) (*Coverage, error)
}

// ErrNotCached says that a cache lacks some bytes, has damaged them, or cannot be reached.
var ErrNotCached = errors.New("not in the host's payload cache")

// A Query asks for the events that hold a text, plainly or beneath an encoding.
type Query struct {
	Text     string
	From, To int64 // stamps as recorded, inclusive; every run that overlaps them is scanned whole
	Hosts    []hostid.ID
	// Plain finds only the text as it is, within one event. That is many times quicker, and tells when to look in full.
	Plain bool
	// Hasty ends the search soon after most hosts have finished, if there is a hit. The others are then neither Failed nor accounted for.
	Hasty bool
	// HitsOnly leaves out the Coverage's Opaque, and with it the bytes that are in no message.
	HitsOnly bool
}

// A Hit is an event whose bytes hold the text. It says which segment to replay; the replay has the last word.
type Hit struct {
	Process format.ProcessID
	Seq     uint64
	Time    int64            // as recorded
	Peer    format.ProcessID // 0 if the event names none
	Host    hostid.ID        // the reader fills this in
	// Began, unless it is 0, says that the text came in pieces, and is no later than the first.
	Began int64
	// Reply marks the first reply to a request that is a hit. It lacks the text, but may name a Peer that the request does not.
	Reply bool
}

// Margin is scanned on each side of a search's time, in µs, for the text and the bodies that straddle its ends.
const Margin = 2_000_000

// A Lead says that a message which holds a text had its other end in some process, at about some time. If Peer is 0, that may be any.
type Lead struct {
	Peer format.ProcessID
	Time int64
}
