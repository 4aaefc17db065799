package redis

import (
	"slices"
	"strconv"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

// The real server may have a limit on its memory, which no snapshot gives. So a copy measures each key that is written.

// usage is what the written keys take.
type usage struct {
	sizes    map[string]int64 // by subject, in bytes
	held     int64            // how much their sum has grown
	database string           // that the admin's connection has selected
}

// measure brings the usage of a write's keys up to date. Before the write, it looks only at those that it has not seen.
func (s *server) measure(r *engine.Request, isAfter bool) error {
	if len(r.Changes) == 0 {
		return nil
	}
	database := detailOf(r).database
	if err := s.selectDatabase(database); err != nil {
		return err
	}
	for _, key := range r.Values {
		was, isKnown := s.usage.sizes[subjectOf(database, key)]
		if isKnown != isAfter || was > 0 && slices.Contains(counting, r.Statement) { // a counter keeps its size
			continue
		}
		answer, err := s.admin.call("memory", "usage", key)
		if err != nil {
			return err
		}
		size, _ := strconv.ParseInt(string(answer.Text), 10, 64) // a key that does not exist has none
		s.usage.sizes[subjectOf(database, key)] = size
		if isAfter {
			s.usage.held += size - was
		}
	}
	return nil
}

// selectDatabase does so on the admin's connection.
func (s *server) selectDatabase(database string) (err error) {
	if database != s.usage.database {
		_, err = s.admin.call("select", database)
		s.usage.database = database
	}
	return err
}
