package publisher

import "reprise.dev/reprise/internal/seal"

// noteRunUps records the bounds on a run-up that are in force at the cut: the configured one, any longer one
// that a process here needs, and those of the other clusters, whose processes may need this one's writes.
func (p *publisher) noteRunUps(now int64) {
	for _, w := range p.others {
		p.manifest = p.manifest.Merge(w.latestRunUps())
	}
	p.manifest.NoteRunUp(p.ages.RunUp)
	p.manifest.NoteRunUp(max(p.ages.Wanted(now), p.groupsRunUp))
	p.groupsRunUp = 0
}

// latestRunUps returns a manifest with nothing but the other cluster's RunUps.
func (w *watch) latestRunUps() seal.Manifest {
	w.mu.Lock()
	defer w.mu.Unlock()
	return seal.Manifest{RunUps: w.runUps}
}
