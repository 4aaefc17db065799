package preamble

// Resume returns a Note that goes on from what another had kept. A rerun uses it to follow a connection from a checkpoint to a later time.
func Resume(kept []byte, redis bool) *Note {
	n := &Note{kept: append([]byte{}, kept...), redis: redis}
	n.magic = Magic
	return n
}

// Kept returns what the Note has, and reports false if it was abandoned.
func (n *Note) Kept() ([]byte, bool) { return n.kept, n.magic != 0 }
