package redis

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

// The real server's clock is known only to within the skew of the window's clocks. That does not matter to a time to live that it
// counts itself. It does to one that a client gives as a time, or that a snapshot has. Near such a deadline an answer is a guess,
// unless the recording has that very request at that very distance from it.

var dated = regexp.MustCompile(`(?i)(expire|[pe]x)at`)

// givesDeadline reports whether a command may give its keys a time to live by its client's clock.
func (m *image) givesDeadline(args []string) bool {
	if isScript(args[0]) {
		return dated.MatchString(m.sourceOf(args))
	}
	return m.setsExpiry(args) && (dated.MatchString(args[0]) || hasOption(args[1:], "exat", "pxat"))
}

func (m *image) isSkewed() bool { return m.state.Skew > engine.SlightSkew }

// loadDeadlines notes the snapshot's, as far as a rerun may reach them. The copy has just started. Only the image's first asks for them.
func (s *server) loadDeadlines() error {
	const list = `local found = {} for _, key in ipairs(redis.call('keys', '*')) do local left = redis.call('pttl', key)
		if left >= 0 and left <= tonumber(ARGV[1]) then found[#found + 1] = key; found[#found + 1] = tostring(left) end end return found`
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isSkewed() && s.state.FromSnapshot && s.savedDeadlines == nil {
		spaces, err := s.admin.call("info", "keyspace")
		saved := map[string]int64{}
		for _, match := range databaseLine.FindAllStringSubmatch(string(spaces.Text), -1) {
			selectErr := s.selectDatabase(match[1])
			found, listErr := s.admin.call("eval", list, "0", fmt.Sprint((s.recording.Until-s.state.At+s.state.Skew)/1000))
			err = errors.Join(err, selectErr, listErr)
			for pair := range slices.Chunk(texts(found), 2) {
				left, _ := strconv.ParseInt(pair[1], 10, 64) // it is an integer
				saved[subjectOf(match[1], pair[0])] = s.clock.Now + left*1000
			}
		}
		if err != nil {
			return err
		}
		s.savedDeadlines = saved
	}
	maps.Copy(s.deadlines, s.savedDeadlines)
	return nil
}

// followDeadlines marks the answer to a request that has come near one, and notes those that it gives or takes away.
func (s *server) followDeadlines(r *engine.Request, a *engine.Answer) error {
	if !s.isSkewed() {
		return nil
	}
	skew := s.state.Skew
	for _, subject := range r.Subjects {
		deadline, ok := s.deadlines[subject]
		if left := deadline - s.clock.Now; ok && -skew <= left && (left <= skew || r.Timed) {
			a.Guess = fmt.Sprintf("%s expires by the store's clock, which is known only to within %d ms", subject, skew/1000)
			a.Margin += left + 2*skew
		}
	}
	for _, subject := range r.Defines {
		delete(s.deadlines, subject)
	}
	if !r.Dated || len(r.Changes) == 0 {
		return nil
	}
	for _, key := range r.Values { // measure has selected their database
		answer, err := s.admin.call("pttl", key)
		if err != nil {
			return err
		}
		if left, _ := strconv.ParseInt(string(answer.Text), 10, 64); left != -1 { // it is an integer
			s.deadlines[subjectOf(detailOf(r).database, key)] = s.clock.Now + max(left, 0)*1000
		}
	}
	return nil
}
