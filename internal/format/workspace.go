package format

import "sync"

// A workspace is the memory in which a log chunk is made. It is tens of times the chunk's size, so it is used again.
type workspace struct {
	index   map[shape]uint64
	models  map[ProcessID]*model
	made    []*model // the first are those in use
	counter counter

	joined        [parts][]byte
	packed, chunk []byte
}

var workspaces = sync.Pool{New: func() any { return &workspace{index: map[shape]uint64{}, models: map[ProcessID]*model{}} }}

func (w *workspace) modelOf(process ProcessID) *model {
	if m := w.models[process]; m != nil {
		return m
	}
	if len(w.models) == len(w.made) {
		w.made = append(w.made, new(model))
	}
	m := w.made[len(w.models)]
	*m = model{counter: &w.counter, tokens: m.tokens[:0], data: coder{b: m.data.b[:0]}, payloads: coder{b: m.payloads.b[:0]}}
	w.models[process] = m
	return m
}

// release empties w for another chunk, unless a burst has made it large and is over. used is the last chunk's LogWriter.Size.
func (w *workspace) release(used int) {
	const mostKept = 4 << 20 // bytes in the models; the other buffers are no larger
	size := 0
	for _, m := range w.made {
		size += tokenSize*cap(m.tokens) + cap(m.data.b) + cap(m.payloads.b)
	}
	if size > mostKept+4*used {
		return
	}
	clear(w.index)
	clear(w.models)
	w.counter.reset()
	for i := range w.joined {
		w.joined[i] = w.joined[i][:0]
	}
	workspaces.Put(w)
}
