package baseline

// Replayed is what replays have told of a life. Nothing changes it afterwards, so reruns may share it.
type Replayed struct {
	pathCalls   []PathCall
	pathsKnown  bool
	said        map[uint64][]byte
	transcripts []*Transcript // by opening
}

// Replayed returns l's.
func (l *Life) Replayed() *Replayed {
	r := &Replayed{pathCalls: l.PathCalls, pathsKnown: l.PathsKnown, said: l.Said}
	for _, o := range l.Openings {
		r.transcripts = append(r.transcripts, o.Transcript)
	}
	return r
}

// Adopt gives l the results of an earlier replay of the same segments.
func (l *Life) Adopt(r *Replayed) {
	l.PathCalls, l.PathsKnown, l.Said = r.pathCalls, r.pathsKnown, r.said
	for i, o := range l.Openings {
		o.Transcript = r.transcripts[i]
	}
}
