package seal

// Walks returns how often the closing of a verdict's cuts has searched the graph of the recorders.
func (v *Verdict) Walks() int { return v.closer.search.Walks() }
