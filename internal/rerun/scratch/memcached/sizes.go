package memcached

import "reprise.dev/reprise/internal/rerun/scratch/engine"

// The real server has limits on its memory and on the size of an item, which nothing records. So a copy keeps the size of each.

const (
	leastLimit = 1024 // bytes; memcached refuses to start with a lower limit on items
	itemHeader = 64   // at most
)

// sizes are those of the items that a copy has seen.
type sizes struct {
	byKey map[string]int64
	held  int64 // how much their sum has grown by writes
}

// follow takes a command with its answer, and fills in the result's Held and ItemSize.
func (s *sizes) follow(c *command, a *answer, result *engine.Answer) {
	sizeOf := func(key string, data []byte) int64 { return int64(itemHeader + len(key) + len(data)) }
	var largest int64
	for _, it := range a.items {
		largest = max(largest, sizeOf(it.words[1], it.data))
	}
	switch outcome := a.outcome(); {
	case outcome == "DELETED":
		s.resize(c.keys[0], 0)
	case outcome == "STORED" && (c.name() == "append" || c.name() == "prepend"):
		largest = s.resize(c.keys[0], s.byKey[c.keys[0]]+int64(len(c.data)))
	case outcome == "STORED":
		largest = s.resize(c.keys[0], sizeOf(c.keys[0], c.data))
	}
	if largest > leastLimit {
		result.ItemSize = largest
	}
	if !c.reads() {
		result.Held = s.held
	}
}

func (s *sizes) resize(key string, size int64) int64 {
	s.held += size - s.byKey[key]
	s.byKey[key] = size
	return size
}

// seed takes the command that gives a key its first value.
func (s *sizes) seed(b []byte) {
	c, _ := parseCommand(b) // findBeginnings made it
	s.byKey[c.keys[0]] = int64(itemHeader + len(c.keys[0]) + len(c.data))
}
