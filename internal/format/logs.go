package format

import "slices"

// A LeadingLog is one of a summary's log chunks other than the last. It holds the events of the processes with ids up to Through
// that no earlier chunk holds. A busy host has several, so that one process's log can be fetched without most others.
type LeadingLog struct {
	Through ProcessID
	Log     Hash
}

// LogOf returns the chunk that holds a process's runs.
func (s *Summary) LogOf(id ProcessID) Hash {
	if i := slices.IndexFunc(s.LeadingLogs, func(l LeadingLog) bool { return id <= l.Through }); i >= 0 {
		return s.LeadingLogs[i].Log
	}
	return s.Log
}

// Logs returns all of a summary's log chunks.
func (s *Summary) Logs() (names []Hash) {
	for _, l := range s.LeadingLogs {
		names = append(names, l.Log)
	}
	if !s.Log.IsZero() {
		names = append(names, s.Log)
	}
	return names
}

func (c *coder) leadingLogs(s *Summary) {
	list(c, &s.LeadingLogs, func(l *LeadingLog) {
		c.uints((*uint64)(&l.Through))
		c.hash(&l.Log)
	})
}
