package memcached

import (
	"fmt"
	"strconv"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/stores"
)

// The copy stores every item with no time to live, and deletes it when the rerun's clock has passed its deadline.
// The real server's clock ticks once a second, at a phase that no answer shows. So near a deadline an answer is a guess,
// unless the recording has that very request at that very distance from it.

const tick = 1_100_000 // µs: a second, and the lateness of the server's timer

// lifetime returns how long after a clock's reading the command has its key expire, in µs, or 0 if it gives no time to live.
func (c *command) lifetime(clock int64) int64 {
	if c.lifetimeAt == 0 {
		return 0
	}
	return stores.MemcachedLifetime(c.words[c.lifetimeAt], clock)
}

// expire deletes those of a command's keys whose time is up, and marks the answer if that is not certain. The twin may be nil.
func (s *server) expire(c *command, twin *engine.Request, a *engine.Answer) error {
	for _, key := range c.keys {
		deadline, expires := s.deadlines[key]
		left, tick := deadline-s.now, tick+s.skews[key]
		if !expires || left > tick {
			continue
		}
		isOver := left <= 0
		if left >= -tick && c.name() != "set" {
			a.Guess, a.Margin = fmt.Sprintf("%s expires within a second of then, and the store counts whole seconds", subjectOf(key)), a.Margin+left+2*tick
			if twin != nil {
				recorded := parseAnswer(twin.Answer)
				isOver = commandOf(twin).presence(key, &recorded) == absent
			}
		}
		if isOver {
			delete(s.deadlines, key)
			s.sizes.resize(key, 0)
			if _, err := s.call(appendLine(nil, []string{"delete", key}, nil)); err != nil {
				return err
			}
		}
	}
	return nil
}

// withoutLifetime replaces a command's time to live, unless the server would refuse it.
func (c *command) withoutLifetime(words []string) {
	if _, err := strconv.ParseInt(words[c.lifetimeAt], 10, 32); c.lifetimeAt > 0 && err == nil {
		words[c.lifetimeAt] = "0"
	}
}

// noteDeadline follows a command that has been answered.
func (s *server) noteDeadline(c *command, outcome string) error {
	if outcome == "DELETED" {
		delete(s.deadlines, c.keys[0])
	}
	if c.lifetimeAt == 0 || outcome != "STORED" && outcome != "TOUCHED" {
		return nil
	}
	delete(s.deadlines, c.keys[0])
	switch lifetime := c.lifetime(s.now); {
	case c.words[c.lifetimeAt][0] == '-': // it has expired at once
		_, err := s.call(appendLine(nil, []string{"delete", c.keys[0]}, nil))
		return err
	case lifetime != 0:
		s.deadlines[c.keys[0]], s.skews[c.keys[0]] = s.now+lifetime, 0
		if lifetime != c.lifetime(s.now-s.skew) { // it is given as a time, by its client's clock
			s.skews[c.keys[0]] = s.skew
		}
	}
	return nil
}
