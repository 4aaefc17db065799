package format

// Extent returns the first and last time that a summary speaks of.
func (s *Summary) Extent() (from, to int64) {
	from, to = s.Since, s.Time
	for _, r := range s.Reports {
		for _, run := range r.Runs {
			from, to = min(from, run.From), max(to, run.To)
		}
	}
	return from, to
}
