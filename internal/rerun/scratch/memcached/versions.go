package memcached

import (
	"bytes"
	"strconv"
)

// gets shows the id of each item's version, and cas gives it back. A service that still follows its log holds the real server's
// ids. So the copy shows the recorded id wherever a read is of the recorded version, and otherwise one that no real server reaches.
// Each id that has been shown stands for exactly one of the copy's.

const firstOwnID = 1 << 62

// versions relates the ids that services hold to the copy's.
type versions struct {
	copysOf, recordedOf map[string]string
}

func newVersions() versions { return versions{map[string]string{}, map[string]string{}} }

// show replaces the id in an item of the copy's. Recorded is the item that the real server gave after the same writes, or nil.
func (v versions) show(it, recorded *item) {
	const id = 4
	if len(it.words) <= id {
		return
	}
	own := it.words[id]
	if recorded != nil && len(recorded.words) > id && bytes.Equal(it.data, recorded.data) && v.recordedOf[own] == "" && v.copysOf[recorded.words[id]] == "" {
		v.recordedOf[own], v.copysOf[recorded.words[id]] = recorded.words[id], own
	}
	if it.words[id] = v.recordedOf[own]; it.words[id] == "" {
		n, _ := strconv.ParseUint(own, 10, 64) // the server wrote it
		it.words[id] = strconv.FormatUint(firstOwnID+n, 10)
		v.copysOf[it.words[id]] = own
	}
}

// translate returns the copy's id for one that a service gives, and reports whether that was ever shown.
func (v versions) translate(id string) (string, bool) {
	if own, ok := v.copysOf[id]; ok {
		return own, true
	}
	return strconv.FormatUint(firstOwnID, 10), false // which no item has
}
