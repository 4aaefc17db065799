package roster

// Unawaited returns the time, after one instant and through another, that came just before the roster last began to await
// a host. The first is 0 if the host was not known before. Both are 0 if it is not awaited now.
func (r Roster) Unawaited(host string) (after, through int64) {
	after = r.LastRemoval(host)
	for _, m := range r.Members {
		if m.Host == host && m.Since > after {
			return after, m.Since
		}
	}
	return 0, 0
}
