package clockbounds

// Overtaken returns the least stamp of any event that the estimate may put after an event stamped from a time on.
// It is that time itself if all hosts' stamps agree then. It needs no logs, so it speaks for those that a window lacks.
func (e *Evidence) Overtaken(estimate *Estimate, from int64) int64 {
	first := map[int]int64{} // by time line, when some stamp first reached that time
	e.eachRange(estimate, func(line int, place func(int64) int64, r Range) {
		if r.Latest < from {
			return
		}
		t := place(max(r.First, from-r.MostLead) - grain)
		if earlier, known := first[line]; !known || t < earlier {
			first[line] = t
		}
	})
	least := from
	e.eachRange(estimate, func(line int, place func(int64) int64, r Range) {
		if t, known := first[line]; known && r.Earliest < least && place(r.Last) >= t {
			low, high := r.First, r.Last // the first reading at or after t is between these
			for low < high {
				if middle := low + (high-low)/2; place(middle) < t {
					low = middle + 1
				} else {
					high = middle
				}
			}
			least = min(least, max(r.Earliest, low+r.LeastLead))
		}
	})
	return least
}

// eachRange visits every range, with the time line that its readings can be placed on. That is the shared one,
// which is numbered -1, or else its clock's own.
func (e *Evidence) eachRange(estimate *Estimate, visit func(line int, place func(reading int64) int64, r Range)) {
	for _, clocks := range e.hosts {
		for _, h := range clocks {
			line, known := estimate.Vertex(h.ID)
			place := func(reading int64) int64 { return reading }
			if scale := estimate.Scale(h.ID); scale != nil {
				line, place = -1, scale.Time
			}
			for i := 0; known && i < len(h.Ranges); i++ {
				visit(line, place, h.Ranges[i])
			}
		}
	}
}
