package format

import (
	"cmp"
	"math/bits"
	"slices"
)

// This file codes numbers in about as many bits as they are surprising, by range asymmetric
// numeral systems (Duda, arXiv:1311.2540).
//
// Each number comes with a context, which reader and writer both know beforehand. It is split into
// a class, which is coded by how common that class is in that context, and low bits, which are
// taken for noise. How common each is, is counted over the whole chunk and stored in it. So all of
// a host's processes share one set of odds, and yet each is read without reading the others.
// The writer is in counter.go, and the reader in odds.go.

// A context is a kind of number, and whatever is known that predicts it.
//
//	| hint:24 | field:8 |
type context uint32

// contexts numbers the contexts of a chunk from 0, as they come. It is asked for every number that
// is coded, and a map took a third of a reader's time.
type contexts struct {
	all   []context
	table []entry // open addressing; a power of two long, and at most a quarter full
}

type entry struct {
	context context
	place   int32 // counted from 1
}

// find returns the entry that holds c, or else the empty one that would.
func (x *contexts) find(c context) *entry {
	for at := uint(uint64(c) * 0x9e3779b97f4a7c15 >> 40); ; at++ {
		if e := &x.table[at&uint(len(x.table)-1)]; e.context == c || e.place == 0 {
			return e
		}
	}
}

// add gives the next number to a context that is new.
func (x *contexts) add(c context) {
	x.all = append(x.all, c)
	if 4*len(x.all) <= len(x.table) {
		*x.find(c) = entry{c, int32(len(x.all))}
		return
	}
	x.table = make([]entry, max(2*len(x.table), 256))
	for i, c := range x.all {
		*x.find(c) = entry{c, int32(i + 1)}
	}
}

// exact is how many of the smallest numbers have a class each, as a power of two. Beyond those
// there are two classes to an octave.
func (c context) exact() int {
	if field(c) >= firstExactField {
		return 7
	}
	return 3
}

// classes bounds the classes of any context.
const classes = 1<<7 + 2*(64-7)

// split returns a number's class, and how many of its low bits that leaves to code.
func (c context) split(v uint64) (class, low int) {
	exact, n := c.exact(), bits.Len64(v)
	if n <= exact {
		return int(v), 0
	}
	return 1<<exact + 2*(n-1-exact) + int(v>>(n-2)&1), n - 2
}

// base undoes split: it returns the least number of a class, and how many low bits to add.
func (c context) base(class int) (least uint64, low int) {
	exact := c.exact()
	if class < 1<<exact {
		return uint64(class), 0
	}
	class -= 1 << exact
	low = min(exact+class/2-1, 62)
	return uint64(2+class&1) << low, low
}

// The coder's state lies in [floor, floor<<16), and it gives up or takes in 16 bits at a time.
const (
	floor     = 1 << 16
	precision = 14 // the odds of a context's classes add up to 1<<precision
)

// A slot is the part of a context's odds that belongs to one class.
type slot struct {
	start, size uint16
	class, low  uint8
	high        uint8 // the class's numbers, shifted right by low
}

// A histogram is how common each class is in one context. It is stored, so it is rough: 0 is never,
// and each step up from 1 is half an octave more often.
type histogram struct {
	context uint64 // less that of the one before
	steps   []byte
}

func (c histogram) valid() bool {
	return len(c.steps) > 0 && len(c.steps) <= classes && slices.Max(c.steps)-1 < 64
}

// appendSlots turns a histogram into odds, the likeliest first. It works in integers, so that every
// machine gets the same.
func (c context) appendSlots(all []slot, steps []byte) []slot {
	weight := func(s slot) uint64 { step := steps[s.class]; return uint64(5+2*(step&1)) << (step / 2) }
	first, total := len(all), uint64(0)
	for class, step := range steps {
		if step != 0 {
			least, low := c.base(class)
			all = append(all, slot{class: uint8(class), low: uint8(low), high: uint8(least >> low)})
			total += weight(all[len(all)-1])
		}
	}
	slots := all[first:]
	slices.SortStableFunc(slots, func(a, b slot) int { return cmp.Compare(weight(b), weight(a)) })
	// Every class gets one part, and shares the rest. The likeliest takes what rounding leaves.
	end := uint16(1 << precision)
	for i := len(slots) - 1; i > 0; i-- {
		slots[i].size = 1 + uint16(weight(slots[i])*uint64(1<<precision-len(slots))/total)
		end -= slots[i].size
		slots[i].start = end
	}
	slots[0].size = end
	return all
}
