package services

// generation is how many entries a recent holds before it starts to forget.
const generation = 10_000

// A recent is a map that forgets its oldest entries, so that memory does not grow with uptime.
// The zero value is empty.
type recent[V any] struct {
	young, old map[string]V
}

func (r *recent[V]) get(key string) (V, bool) {
	if v, ok := r.young[key]; ok {
		return v, true
	}
	v, ok := r.old[key]
	return v, ok
}

func (r *recent[V]) put(key string, v V) {
	if r.young == nil || len(r.young) >= generation {
		r.young, r.old = map[string]V{}, r.young
	}
	r.young[key] = v
}
