package inspect

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/decode"
)

// Coverage is the other half of a search's answer: where the text may be, though it was not found there.
// Bytes count as covered only once they are shown to be text, or to decode to text. It is empty if all were.
type Coverage []Uncovered

// Uncovered is the bytes that were not covered for one reason.
type Uncovered struct {
	Reason Reason
	Count  int              // of messages, outputs, reads and writes
	First  []format.EventID // one in each process that has any
}

// A Reason describes some bytes that a search cannot see into.
type Reason int

const (
	covered Reason = iota
	undecodedBody
	unreadBody
	encrypted
	compressedHeaders
	partlyReadWebSocket
	undecodedStore
	binaryData
	armoredData
	protobufNumbers
	inNoMessage
	recordedByLegacy
	begunEarlier
	refusedRequest
	listedNumbers
)

var reasons = [...]string{
	undecodedBody: "compressed HTTP bodies (%d) that are not valid gzip, deflate or zstd, or are cut short, or began before their epoch, " +
		fmt.Sprintf("or expand over %d times or beyond 1 GiB; see", decode.MaxRatio),
	unreadBody:          "HTTP bodies (%d) that were not read when they came, if they are binary or compressed; see",
	encrypted:           "reads and writes (%d) that look like TLS, whose plain bytes the service did not show; see",
	compressedHeaders:   "the compressed headers in reads and writes (%d) that look like HTTP/2, on connections that are neither net/http's nor gRPC's; see",
	partlyReadWebSocket: "reads and writes (%d) that look like WebSocket, where a message is binary or cut short, needs bytes from before its epoch, or is too large; see",
	undecodedStore:      "the values in reads and writes (%d) of a store or a queue that are compressed or malformed, or whose types are not known; see",
	binaryData:          "whatever is compressed, encrypted or encoded within binary data (%d), which was searched as it is; see",
	armoredData:         "binary data in runs of base64, base32 or hexadecimal (%d); see",
	listedNumbers:       "what long lists of scattered numbers below 256 (%d) would stand for if they were compressed or encrypted bytes; the numbers were searched; see",
	protobufNumbers:     "the numbers and field names of protobuf messages (%d) with no known type; their strings were searched; see",
	inNoMessage:         "what is in no message (%d), such as a refused request, an unread body or a blocking read; the text is in the bytes of",
	begunEarlier:        "the bytes before those (%d) that may be the end of the text; see",
	refusedRequest:      "whatever is compressed, encrypted or encoded within the requests (%d) that net/http refused; see",
	recordedByLegacy:    "metadata, trailers, compressed bodies and streams that began before the window, in the segments (%d) that release 0.1 recorded; see",
}

// parseReason returns the Reason with some wording. One that another release words differently counts as binary data.
func parseReason(wording string) Reason {
	if i := slices.Index(reasons[:], wording); i > 0 {
		return Reason(i)
	}
	return binaryData
}

func (u Uncovered) String() string {
	const most = 5
	var events []string
	for _, id := range u.First[:min(len(u.First), most)] {
		events = append(events, id.String())
	}
	if len(u.First) > most {
		events = append(events, fmt.Sprintf("and %d more processes", len(u.First)-most))
	}
	return fmt.Sprintf(reasons[u.Reason], u.Count) + " " + strings.Join(events, ", ")
}

// UndecodedBodies returns, for each process that has any, an HTTP body or a WebSocket's message that could not be decompressed.
func (c Coverage) UndecodedBodies() (first []format.EventID) {
	for _, u := range c {
		if u.Reason == undecodedBody || u.Reason == partlyReadWebSocket {
			first = append(first, u.First...)
		}
	}
	return first
}

// List puts it in words.
func (c Coverage) List() (list []string) {
	for _, u := range c {
		list = append(list, u.String())
	}
	return list
}

// A tally gathers the Coverage of one search, from all of its segments at once. A nil one gathers nothing.
type tally struct {
	strays strays

	mu     sync.Mutex
	counts [len(reasons)]struct {
		total int
		first map[string]format.EventID // by EventID.Life
		each  map[string]int            // likewise
	}
}

func (t *tally) add(reason Reason, at format.EventID, n int) {
	if t == nil || reason == covered {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	count := &t.counts[reason]
	count.total += n
	if count.first == nil {
		count.first, count.each = map[string]format.EventID{}, map[string]int{}
	}
	count.each[at.Life] += n
	if first, seen := count.first[at.Life]; !seen || at.Seq < first.Seq {
		count.first[at.Life] = at
	}
}

// coverage must be called once, after the search has ended.
func (t *tally) coverage() (c Coverage) {
	if t == nil {
		return nil
	}
	for _, id := range t.strays.events() {
		t.add(inNoMessage, id, 1)
	}
	for reason, count := range t.counts {
		u := Uncovered{Reason: Reason(reason), Count: count.total}
		for _, life := range slices.Sorted(maps.Keys(count.first)) {
			u.First = append(u.First, count.first[life])
		}
		if u.Count > 0 {
			c = append(c, u)
		}
	}
	return c
}

// shareOf returns one process's part of the tally's Coverage.
func (t *tally) shareOf(all Coverage, life string) (c Coverage) {
	for _, u := range all {
		if count := &t.counts[u.Reason]; count.each[life] > 0 {
			c = append(c, Uncovered{u.Reason, count.each[life], []format.EventID{count.first[life]}})
		}
	}
	return c
}
