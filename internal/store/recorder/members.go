package recorder

import (
	"fmt"
	"slices"
)

// Majorities of two lists of recorders share a disk only while the lists differ by one recorder at most.
// So a recorder refuses a caller whose list is further than that from its own. It also notes on its disk
// the last list under which it caught up, and refuses to start with one that is further from that.

// changes counts the names that are in one list and not in the other.
func changes(a, b []string) (n int) {
	for _, name := range slices.Concat(a, b) {
		if !slices.Contains(a, name) || !slices.Contains(b, name) {
			n++
		}
	}
	return n
}

// checkMembers fails if the config has changed two of the cluster's recorders since this one caught up.
func (r *recorder) checkMembers() error {
	if r.retiring() {
		return nil
	}
	settled, err := r.disk.Members()
	if err != nil {
		return err
	}
	if settled != nil && changes(settled, r.cluster.Names()) > 1 {
		return fmt.Errorf("recorder %s last caught up with the recorders %v, and the config lists %v: go back, add or retire one at a time, and run 'reprise settle' after each; "+
			"or, if the others have already done so, start this one on an empty folder", r.Name, settled, r.cluster.Names())
	}
	if len(r.peers) == 0 {
		r.noteMembers()
	}
	return nil
}

// noteMembers notes the config's recorders once this one has caught up with enough of them.
func (r *recorder) noteMembers() {
	if int(r.caughtUp.Load()) < r.peersNeeded() {
		return
	}
	r.noted.Do(func() {
		if err := r.disk.SetMembers(r.cluster.Names()); err != nil {
			r.Log.Warn("cannot note which recorders it has caught up with; restart it before the next change to them", "error", err)
		}
	})
}
