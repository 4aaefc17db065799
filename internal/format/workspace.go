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

	payloadFrames []byte         // the chunk's, so far
	packing       sync.WaitGroup // for packEarly's goroutine
	beingPacked   []byte         // by that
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
	*m = model{counter: &w.counter, tokens: m.tokens[:0], data: coder{b: m.data.b[:0]}, payloads: coder{b: m.payloads.b[:0]}, early: earlyPayloads{frames: m.early.frames[:0]}}
	w.models[process] = m
	return m
}

// earlyPayloads are the first of a process's payloads in a chunk, which have been compressed already.
type earlyPayloads struct {
	frames []byte
	size   int // before that
}

// packAt is how many bytes of one process's payloads are compressed by themselves. It is the encoder's window.
const packAt = 1 << 20

// packEarly compresses a model's payloads while later records are being coded. A process at the messages
// level can log hundreds of MB a second, which is more than one thread can both code and compress.
func (w *workspace) packEarly(m *model) {
	w.packing.Wait()
	full := m.payloads.b
	m.payloads.b, w.beingPacked = w.beingPacked[:0], full
	m.early.size += len(full)
	w.packing.Go(func() { m.early.frames = quickEncoder().EncodeAll(full, m.early.frames) })
}

// packJoined moves the payloads that have been joined to the end of payloadFrames, and returns that.
func (w *workspace) packJoined() []byte {
	if joined := w.joined[payloadPart]; len(joined) > 0 {
		w.payloadFrames, w.joined[payloadPart] = quickEncoder().EncodeAll(joined, w.payloadFrames), joined[:0]
	}
	return w.payloadFrames
}

// release empties w for another chunk, unless a burst has made it large and is over. used is the last chunk's LogWriter.Size.
func (w *workspace) release(used int) {
	const mostKept = 4 << 20 // bytes in the models; the other buffers are no larger
	size := 0
	for _, m := range w.made {
		size += tokenSize*cap(m.tokens) + cap(m.data.b) + cap(m.payloads.b) + cap(m.early.frames)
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
	w.payloadFrames = w.payloadFrames[:0]
	workspaces.Put(w)
}
