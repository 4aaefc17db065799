package faultmatch

import "reprise.dev/reprise/internal/shim/abi"

// A fault that nothing meets leaves no event, but a rerun may send something into it. So a process lists in its log the rules
// that stand: those that a message or a call on a file could yet set off. See abi.Standing.
//
// The list is a line of text, and then for each rule its ID, Start and Until in 8 bytes each, least significant first; its Kind and
// Mutual in one byte each; and From, To, Service, Cluster, Method and Text, each after one byte of length.

const listHead = "the faults in force\n"

const fixedPart = 3*8 + 2

// MaxList bounds what List writes.
const MaxList = len(listHead) + abi.MaxRules*(fixedPart+6*(1+abi.MaxName))

func (t *trial) stands(now int64) bool {
	firesUnprompted := t.due() != never
	return now < t.Until && t.phase == waiting && !firesUnprompted && !t.unbound && (t.Nth == 0 || t.matches < t.Nth)
}

// Standing returns a digest of which rules stand, or 0 if none does.
func (j *Judge) Standing(now int64) (digest uint64) {
	for i := range j.count {
		if t := &j.cases[i]; t.stands(now) {
			digest += mix(t.ID + 1)
		}
	}
	return digest
}

func namesOf(r *abi.Rule) [6]*abi.Name {
	return [...]*abi.Name{&r.From, &r.To, &r.Service, &r.Cluster, &r.Method, &r.Text}
}

// List writes the rules that stand into b, and returns that part of it.
func (j *Judge) List(b []byte, now int64) []byte {
	n := copy(b, listHead)
	for i := range j.count {
		t := &j.cases[i]
		if !t.stands(now) {
			continue
		}
		for _, word := range [...]uint64{t.ID, uint64(t.Start), uint64(t.Until)} {
			for shift := 0; shift < 64; shift += 8 {
				b[n] = byte(word >> shift)
				n++
			}
		}
		b[n], b[n+1] = byte(t.Kind), 0
		if t.Mutual {
			b[n+1] = 1
		}
		n += 2
		for _, name := range namesOf(&t.Rule) {
			b[n] = byte(len(name.Text()))
			n += 1 + copy(b[n+1:], name.Text())
		}
	}
	return b[:n]
}

// Listed returns the rules of a list, as NextListed takes them.
func Listed(list []byte) []byte { return list[min(len(listHead), len(list)):] }

// NextListed returns the first of some listed rules, and the others. It has no odds and no count.
func NextListed(b []byte) (r abi.Rule, rest []byte, ok bool) {
	if len(b) < fixedPart {
		return r, nil, false
	}
	var words [3]uint64
	for i, c := range b[:3*8] {
		words[i/8] |= uint64(c) << (i % 8 * 8)
	}
	r.ID, r.Start, r.Until = words[0], int64(words[1]), int64(words[2])
	r.Kind, r.Mutual = abi.FaultKind(b[fixedPart-2]), b[fixedPart-1] != 0
	rest = b[fixedPart:]
	for _, name := range namesOf(&r) {
		if len(rest) == 0 || len(rest) <= int(rest[0]) {
			return r, nil, false
		}
		*name, rest = abi.NameOf(rest[1:1+int(rest[0])]), rest[1+int(rest[0]):]
	}
	return r, rest, true
}
