// Package fact is what witnesses say: to each other, to their client, and on standard output.
package fact

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// An ID names the Nth fact of one life of a witness. A life is named by when it began.
type ID struct {
	Name string `json:"name"`
	Life int64  `json:"life"`
	N    int64  `json:"n"`
}

func (id ID) String() string { return fmt.Sprintf("%s/%d/%d", id.Name, id.Life, id.N) }

// A Clock is a vector clock: for each witness, the life and number of its latest known fact.
// Only the latest life is kept, so a clock may forget a cause, but never invents one.
type Clock map[string][2]int64

// Merge adds what another clock knows.
func (c Clock) Merge(other Clock) {
	for name, theirs := range other {
		if ours := c[name]; theirs[0] > ours[0] || theirs[0] == ours[0] && theirs[1] > ours[1] {
			c[name] = theirs
		}
	}
}

// Knows reports whether messages have surely carried word of a fact.
func (c Clock) Knows(id ID) bool { return c[id.Name][0] == id.Life && c[id.Name][1] >= id.N }

// A Fact is one line of a witness's output. A send is printed before it is made, and a delivery
// after it, so the lines are ordered as their clocks say.
type Fact struct {
	ID
	At      int64  `json:"at"`  // Now, before the line was written
	Did     string `json:"did"` // began, ticked, got, sent, heard, failed or answered
	Message string `json:"message,omitempty"`
	Clock   Clock  `json:"clock"`
	// State is a hash of all that this life has heard, and of the dice that it has thrown.
	State uint32 `json:"state"`
	// Draws are fresh numbers from math/rand/v2 and crypto/rand, so no two facts may share one.
	Draws [2]uint64 `json:"draws"`
}

// A Message is a request, or the answer to one.
type Message struct {
	ID      string `json:"id"`
	Route   []Hop  `json:"route,omitempty"` // where it has yet to go
	Padding string `json:"padding,omitempty"`
	Clock   Clock  `json:"clock,omitempty"`
	Rounds  int    `json:"rounds,omitempty"` // of Toil, which the answer has in Result
	Result  uint64 `json:"result,omitempty"`
	Racing  int    `json:"racing,omitempty"` // rounds of computing on shared memory, with no lock
	Save    bool   `json:"save,omitempty"`   // its ID, in a file of that name
	Put     string `json:"put,omitempty"`    // a key for the last witness to keep
	Want    string `json:"want,omitempty"`   // a key without which the last witness fails

	// An answer has the facts that each witness printed as it got the request and as it answered.
	Trail  []Fact `json:"trail,omitempty"`
	Failed string `json:"failed,omitempty"`
}

// Toil keeps a core and the collector busy, and gives a result that can be checked.
func Toil(id string, rounds int) uint64 {
	sum := sha256.Sum256([]byte(id))
	for range rounds {
		sum = sha256.Sum256(slices.Repeat(sum[:], 8))
	}
	return binary.LittleEndian.Uint64(sum[:])
}

// A Hop is the address of a witness, and the protocol to reach it by.
type Hop struct {
	Witness netip.AddrPort
	Via     string
}

// Address is where the witness listens for that protocol: each has a port, from the witness's own on.
func (h Hop) Address() string {
	next := slices.Index([]string{"http", "grpc", "tcp", "udp"}, h.Via)
	return netip.AddrPortFrom(h.Witness.Addr(), h.Witness.Port()+uint16(next)).String()
}

// booted makes the monotonic clocks of several machines agree. On one machine it is not set.
var booted, _ = strconv.ParseInt(os.Getenv("WITNESS_BOOTED"), 10, 64)

// Now reads the machine's monotonic clock, in µs. All the nodes of a stand-in share it, whatever
// their wall clocks say, so it is the true time.
func Now() int64 {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &t) // this clock cannot fail
	return booted + t.Nano()/1000
}
