//go:build reprise

package runtime

import (
	"internal/chacha8rand"
	"internal/runtime/atomic"
	"unsafe"
)

// Stock Go draws the numbers of math/rand from one stream for each thread, so which caller gets which
// depends on the order of all calls. Here each goroutine has its own stream. Its id follows from its parent's, or
// from the request that it is handling, so in a rerun a request keeps its numbers whatever others do meanwhile.
//
// A number is SipHash-1-3 of that id and a count, under a key that is drawn at the start. So the numbers are
// independent, and cannot be predicted from others. Maps and selects have counts of their own, since libraries
// use more or fewer of them from one run to the next.
type repriseStream struct {
	id      uint64
	drawn   uint64 // numbers
	seeded  uint64 // seeds of hashes, and starting points in maps
	chosen  uint64 // steps in the shuffle of a select
	derived uint64 // ids
	tags    uint64 // hints for the tags in headers
	timers  uint64 // ids of timers; on a system stack, the id that the timer which is firing gives to a goroutine

	many *chacha8rand.State // gives the numbers after repriseFewDraws
}

// After repriseFewDraws numbers, a stream seeds a generator of Go's own kind, which costs a third as much for each.
const repriseFewDraws = 64

var repriseStreams struct {
	key    [2]uint64
	salt   uint64        // of the choices of selects, which need not be secret
	roots  atomic.Uint64 // how many goroutines have had no goroutine for a parent
	latest uint64        // the last delivery that began a stream
	shared bool          // since the last poll, a goroutine has drawn from a rand.Rand after another did
}

// repriseBeginStreams draws the keys, and gives the main goroutine its id.
func repriseBeginStreams() {
	// Not rand: this goroutine already has a stream, so that would answer under the key of zeros.
	repriseStreams.key, repriseStreams.salt = [2]uint64{bootstrapRand(), bootstrapRand()}, bootstrapRand()
	bootstrapRandReseed()
	getg().repriseStream.id = 1
}

// derive returns a new id.
//
//go:nosplit
func (s *repriseStream) derive() uint64 {
	s.derived++
	return repriseMix(s.id, s.derived)
}

// repriseMix is the n-th number of SplitMix64 from a seed.
//
//go:nosplit
func repriseMix(seed, n uint64) uint64 {
	x := seed + n*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func repriseSpawn(parent, child *g) {
	switch {
	case !repriseOn:
	case parent.repriseStream.id == 0 && parent.repriseStream.timers != 0: // a timer starts it, on the system stack of any thread
		child.repriseStream = repriseStream{id: parent.repriseStream.timers}
		parent.repriseStream.timers = 0
	case parent.repriseStream.id == 0:
		root := repriseStream{derived: repriseStreams.roots.Add(1)}
		child.repriseStream = repriseStream{id: root.derive()}
	default:
		child.repriseStream = repriseStream{id: parent.repriseStream.derive()}
	}
}

// repriseSetTimer gives a timer that calls a function an id, which follows from that of the goroutine that makes it.
func repriseSetTimer(t *timer) {
	if s := &getg().repriseStream; repriseOn && !t.isChan && s.id != 0 {
		s.timers++
		t.repriseStream = repriseMix(^s.id, s.timers)
	}
}

// repriseFireTimer chooses the id of the goroutine that a timer is about to start, if it starts one. The timer is locked.
func repriseFireTimer(t *timer) {
	if s := &getg().repriseStream; t.repriseStream != 0 && s.id == 0 {
		t.repriseStream++
		s.timers = repriseMix(t.repriseStream, 0)
	}
}

// repriseDraw notes a draw from a rand.Rand, given who made the last. The numbers of one that is shared
// go to its callers in the order of their calls, which a rerun can only guess.
//
//go:linkname repriseDraw
func repriseDraw(drawer *uint64) {
	if !repriseAlone {
		return
	}
	gp := getg()
	if gp.repriseGate > repriseArmed {
		at := uintptr(unsafe.Pointer(drawer))
		if gp.stack.lo <= at && at < gp.stack.hi || repriseOffload.slots[gp.repriseOffloading.slot].draws.add(at) {
			return // one on the stack is not shared
		}
		repriseGate()
	}
	repriseNoteDraw(gp, drawer)
}

//go:nosplit
func repriseNoteDraw(gp *g, drawer *uint64) {
	id := gp.repriseStream.id
	if *drawer != id && *drawer != 0 {
		repriseStreams.shared = true
	}
	*drawer = id
}

// repriseDraws has the drawers of the generators that a stretch has used. A service may share one whose source
// needs no lock, so only the serial thread touches a drawer. None is freed meanwhile, since no collection ends during a stretch.
type repriseDraws [8]uintptr

// add reports false if there is no room.
//
//go:nosplit
func (d *repriseDraws) add(drawer uintptr) bool {
	for i := range d {
		if d[i] == drawer {
			return true
		}
		if d[i] == 0 {
			d[i] = drawer
			return true
		}
	}
	return false
}

// note is called as the stretch of gp rejoins.
func (d *repriseDraws) note(gp *g) {
	for _, drawer := range d {
		if drawer != 0 {
			repriseNoteDraw(gp, (*uint64)(unsafe.Pointer(drawer)))
		}
	}
	*d = repriseDraws{}
}

// repriseTellShared is the argument abi.SharedDraw of a poll.
func repriseTellShared() uintptr {
	if !repriseStreams.shared {
		return 0
	}
	repriseStreams.shared = false
	return 1
}

// repriseHandle begins the stream of the goroutine that has been handed a request. A rerun gives as the origin what
// that request had in the recording, where it was 0 and the event's number stood for it.
func repriseHandle(event uint64, origin int64) {
	if !repriseAlone || event <= repriseStreams.latest {
		return // two requests must never share a stream
	}
	if repriseStreams.latest = event; origin == 0 {
		origin = int64(event)
	}
	getg().repriseStream = repriseStream{id: repriseHash(uint64(origin), 0)}
}

// repriseRand is the source of math/rand's own functions. A process that has spread is in a hole, which no rerun
// reads, so it uses its thread's generator.
//
//go:linkname repriseRand
func repriseRand() uint64 {
	if !repriseAlone {
		return rand()
	}
	s := &getg().repriseStream
	s.drawn++
	if s.drawn < repriseFewDraws {
		return repriseHash(s.id, s.drawn)
	}
	if s.many == nil {
		s.many = new(chacha8rand.State)
		s.many.Init64([4]uint64{repriseHash(s.id, s.drawn), repriseHash(s.id, s.drawn+1), repriseHash(s.id, s.drawn+2), repriseHash(s.id, s.drawn+3)})
	}
	for {
		if x, ok := s.many.Next(); ok {
			return x
		}
		s.many.Refill()
	}
}

// repriseSeed is the runtime's rand for a goroutine that has a stream. Maps, package maphash and the names of temporary files use it.
//
//go:nosplit
func repriseSeed() uint64 {
	s := &getg().repriseStream
	s.seeded++
	return repriseHash(s.id, 1<<63|s.seeded)
}

// repriseChoose is cheaprandn for a select.
func repriseChoose(n uint32) uint32 {
	if !repriseOn {
		return cheaprandn(n)
	}
	s := &getg().repriseStream
	s.chosen++
	return uint32(repriseMix(s.id^repriseStreams.salt, s.chosen) >> 32 * uint64(n) >> 32)
}

//go:nosplit
func repriseHash(a, b uint64) uint64 {
	k := &repriseStreams.key
	v0, v1, v2, v3 := k[0]^0x736f6d6570736575, k[1]^0x646f72616e646f6d, k[0]^0x6c7967656e657261, k[1]^0x7465646279746573
	for i, m := range [...]uint64{a, b, 16 << 56, 0, 0, 0} { // the message, its length, and three last rounds
		if v3 ^= m; i == 3 {
			v2 ^= 0xff
		}
		v0 += v1
		v1 = (v1<<13 | v1>>51) ^ v0
		v0 = v0<<32 | v0>>32
		v2 += v3
		v3 = (v3<<16 | v3>>48) ^ v2
		v0 += v3
		v3 = (v3<<21 | v3>>43) ^ v0
		v2 += v1
		v1 = (v1<<17 | v1>>47) ^ v2
		v2 = v2<<32 | v2>>32
		v0 ^= m
	}
	return v0 ^ v1 ^ v2 ^ v3
}
