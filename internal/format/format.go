// Package format is what Reprise stores, and the names that it stores things by. It does no I/O
// of its own.
//
// A host's recording is a series of summaries, each of which names the chunks that came with it.
// A chunk is a log, which holds what some or all of a host's processes did since the last summary, or
// a piece of an image or of a binary. A summary holds no payload and no memory, so it can be kept
// in the clear, and is all that sealing needs.
//
// Every stored form begins with two bytes: its version, then a letter for what it is.
//
// Times are hybrid logical times, in µs since 1970, as in abi.Record.
package format

import (
	"encoding/hex"
	"errors"
	"fmt"

	"lukechampine.com/blake3"
)

// The versions of the stored forms. A decoder reads all of them, and refuses a later one.
const (
	// Version1 is what 0.1 to 0.5 wrote. Images and pieces still have it, so their names stay the same.
	Version1 = 1
	// Version2 is written from 0.6 on. A log's records have 32 flags, and a summary ends in numbered sections.
	Version2 = 2

	latestVersion = Version2
)

// The second byte of each stored form.
const (
	imageLetter   = 'I'
	logLetter     = 'L'
	pieceLetter   = 'P'
	summaryLetter = 'U'

	oldSummaryLetter = 'S' // 0.1's summaries, which are still read
)

var (
	// ErrMalformed is wrapped by every error about bytes that no encoder would have written.
	ErrMalformed = errors.New("malformed")
	// ErrVersion is wrapped by the error for a stored form that another version of Reprise wrote.
	ErrVersion = errors.New("written by another version of Reprise: read it with that one")
)

func malformed(format string, args ...any) error {
	return fmt.Errorf("%w %s", ErrMalformed, fmt.Sprintf(format, args...))
}

// open checks the two bytes that begin a stored form, and returns the rest.
func open(b []byte, letter byte, what string) ([]byte, error) {
	if len(b) < 2 || b[1] != letter {
		return nil, malformed("%s: it does not begin like one", what)
	}
	if b[0] < Version1 || b[0] > latestVersion {
		return nil, fmt.Errorf("%s of version %d, and the latest known is %d: %w", what, b[0], latestVersion, ErrVersion)
	}
	return b[2:], nil
}

// A Hash names a chunk. In a window it is the BLAKE3 of the chunk. A store that encrypts
// chunks gives them names of its own, and those are the ones in its summaries.
type Hash [32]byte

// Sum returns the BLAKE3 of b.
func Sum(b []byte) Hash { return blake3.Sum256(b) }

// IsZero reports whether h names nothing.
func (h Hash) IsZero() bool { return h == Hash{} }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText writes h in hex.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText reads what MarshalText wrote.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(h)) {
		return malformed("hash %q", text)
	}
	if _, err := hex.Decode(h[:], text); err != nil {
		return malformed("hash %q", text)
	}
	return nil
}
