package caches

import (
	"time"

	"reprise.dev/reprise/internal/format"
)

// A tunnel carries a Request, as gob, and then Replies until one is Done. The reader answers each Reply that has
// a Header with a Request that has only Bytes.

// A Request asks a host for frames, for a search, or for uploads.
type Request struct {
	Process format.ProcessID
	Frames  []Wanted

	Text     string
	From, To int64
	Plain    bool
	HitsOnly bool

	Uploads []format.Upload // only a recorder asks for these, and it may ask for nothing else

	Bytes []byte // the key for a Header
}

// Wanted names the frame of the run that begins at an event.
type Wanted struct {
	First uint64
	Name  format.Hash
}

// A Reply is the next part of a host's answer.
type Reply struct {
	Frame  []byte // the next that was asked for, as it is stored
	Header []byte // of frames whose key the search needs

	Hits    []Hit
	Scanned []Scanned // each follows all of its hits
	Opaque  []Opaque
	Account *Account // once, at the end of a search
	Queued  bool     // the search is waiting for others to end
	Damaged int      // how many frames have failed their check since the last reply
	Work    int      // how many bytes of frames have been scanned since the last reply

	Done  bool
	Error string
	// StaysOpen says, with Done, that the host waits for another Request for at least twice KeepIdle.
	StaysOpen bool
}

const (
	// KeepIdle is how long a reader keeps a tunnel for its next request.
	KeepIdle = 10 * time.Second
	// MinWork is what the smallest frame counts for in a Reply's Work.
	MinWork = 4 << 10
)

// Scanned is some events that a search has covered.
type Scanned struct {
	Process format.ProcessID
	Range
}

// LeftOpen is where a host's search of one process may have missed the text.
type LeftOpen struct {
	// Unsure has the events that a replay may see more in, since it begins earlier. They do not count as Scanned.
	Unsure []Range
	Opaque []Opaque
}

// An agent scans in a child process. It sends that the Request and then Pieces, and passes on its Replies.

// A Piece is the next frame of a process. One with no Size is of events that exchanged no bytes.
type Piece struct {
	Process format.ProcessID
	Range
	// The child reads the frame itself, so that the agent spends next to nothing on a scan.
	File   string
	Offset int64
	Size   int
	Key    []byte
	Lost   bool // the frame is missing or damaged
}
