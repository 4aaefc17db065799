// Package coverage judges whether a fault reaches all the traffic that it names.
//
// A fault fires in the receiver, which knows the sender only by a tag. So it can spare a message only if the sender
// sent it with no known receiver AND the receiver took it with no known sender. Each host reports its half, as Flows:
//
//   - If either half is absent, the fault reaches everything.
//   - If the halves have the same address or contents, the fault has failed.
//   - Otherwise it is unknown, since a proxy that changes the contents may join them.
package coverage

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/fault"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/faultmatch"
)

// A Survey is what the hosts' receipts say of the fleet's traffic.
type Survey struct {
	flows    []fault.Flow
	byPlace  map[place][]*fault.Flow
	byDigest map[uint32][]*fault.Flow
	crowded  string // a host that had too many flows to list
	findings map[uint64]fault.Finding
}

type place struct{ listener, network string }

// Read makes a Survey from each host's encoded receipt.
func Read(receipts map[string][]byte) *Survey {
	s := &Survey{byPlace: map[place][]*fault.Flow{}, byDigest: map[uint32][]*fault.Flow{}, findings: map[uint64]fault.Finding{}}
	for _, host := range slices.Sorted(maps.Keys(receipts)) {
		var r fault.Receipt
		if json.Unmarshal(receipts[host], &r) != nil {
			continue
		}
		s.flows = append(s.flows, r.Flows...)
		if r.MoreFlows {
			s.crowded = host
		}
		for id, f := range r.Findings {
			s.findings[id] = s.findings[id].Or(f)
		}
	}
	for i := range s.flows {
		f := &s.flows[i]
		if f.Form == fault.Streams && f.Listener != "" { // the server of a Unix stream reports none
			at := place{f.Listener, f.Network}
			s.byPlace[at] = append(s.byPlace[at], f)
		}
		for _, digest := range f.Digests {
			s.byDigest[digest] = append(s.byDigest[digest], f)
		}
	}
	return s
}

// OfSenders returns the flows that other hosts need in order to judge some orders. Every host hears of each change to these,
// so they have few digests, and streams of RPCs count only by their Calls.
func OfSenders(flows []fault.Flow, orders []fault.Order) (needed []fault.Flow) {
	const maxDigests = 16
	for _, f := range flows {
		namesIt := func(o fault.Order) bool { return faultmatch.NeedsTagsOf(new(o.Rule(0, 0)), partyOf(&f)) }
		if !f.Headed && slices.ContainsFunc(orders, namesIt) {
			f.Digests = f.Digests[:min(len(f.Digests), maxDigests)]
			needed = append(needed, f)
		}
	}
	return needed
}

// Senders returns those of the fleet's processes that some faults must be able to name by their ids, since their earlier tags
// have no names. It leaves out as many as would not fit in a notice, and keeps those first that the faults name.
func Senders(processes []fault.Sender, faults []fault.Fault) (senders []fault.Sender) {
	const overhead = 50 // bytes of JSON for each
	var rules []abi.Rule
	for _, f := range faults {
		if rule := f.Rule(0, 0); faultmatch.NamesSender(&rule) {
			rules = append(rules, rule)
		}
	}
	room, listed := maxSenderBytes, map[uint64]bool{0: true}
	for _, onlyNamed := range []bool{true, false} {
		for _, p := range processes {
			size, party := overhead+len(p.Name)+len(p.Service)+len(p.Cluster), partyOf(&fault.Flow{Name: p.Name, Service: p.Service, Cluster: p.Cluster})
			wanted := func(r abi.Rule) bool { return !onlyNamed || faultmatch.NeedsTagsOf(&r, party) }
			if !listed[p.Process] && size <= room && slices.ContainsFunc(rules, wanted) {
				listed[p.Process], room = true, room-size
				senders = append(senders, p)
			}
		}
	}
	return senders
}

// maxSenderBytes leaves room in a notice for the orders.
const maxSenderBytes = 192 << 10

// Unnamed is the finding for a fault that may have spared a message, since the receiver could not name the process that had tagged it.
func Unnamed(process string) fault.Finding {
	return fault.Finding{Unknown: fmt.Sprintf("%q got a message from a recorded process that had not heard of the fault, and whose name it could not find; the fault spared that", process)}
}

// Ungreeted is the finding for a fault that has spared some bytes, since every tag that named their sender was lost or late.
func Ungreeted(process string) fault.Finding {
	return fault.Finding{Failed: fmt.Sprintf("%q read from a connection before it was told of its sender, as when a link loses packets; the fault spared that", process)}
}

// Uncounted is the finding for a fault with an nth that has spared a process, which might otherwise have suffered it twice.
func Uncounted(process string) fault.Finding {
	return fault.Finding{Failed: fmt.Sprintf("%q started after the fault began, on a host that has no count for it, so nth cannot be kept; apply the fault again", process)}
}

// Findings returns what the hosts have found of each order since it began.
func (s *Survey) Findings() map[uint64]fault.Finding { return s.findings }

// Predict judges a fault that has yet to begin. Brief flows do not count, since they are unlikely to recur.
func (s *Survey) Predict(f fault.Fault) fault.Finding {
	return s.Judge(f, slices.DeleteFunc(slices.Clone(s.flows), func(f fault.Flow) bool { return f.Brief }))
}

// Judge returns what a fault spares of the input that some flows had.
func (s *Survey) Judge(f fault.Fault, receivers []fault.Flow) (found fault.Finding) {
	rule := f.Rule(0, 0)
	senders := s.unidentifiedSenders(&rule)
	for i := range receivers {
		to := &receivers[i]
		party := partyOf(to)
		switch {
		case to.Unheld && faultmatch.HoldsInput(&rule, party):
			return Unheld(to.Name)
		case to.Form == fault.SocketsInC && faultmatch.HoldsInput(&rule, party),
			to.Form == fault.FilesInC && rule.Kind == abi.Disk && faultmatch.Concerns(&rule, party):
			return fault.Finding{Failed: fmt.Sprintf("%q uses %s, which no fault can reach; aim the fault at other processes", to.Name, to.Form)}
		case to.Unheld || to.Form == fault.SocketsInC || to.Form == fault.FilesInC || !faultmatch.Concerns(&rule, party):
			continue
		}
		spared := func(from *fault.Flow) bool { return spares(&rule, from, to) }
		matches := s.otherEnds(to)
		if at := slices.IndexFunc(matches, spared); at >= 0 {
			return fault.Finding{Failed: describe(matches[at], to) + ", and they match; leave out the sender, or add outside to from"}
		}
		if found.Unknown != "" || to.Headed || !actsOn(&rule, to) {
			continue
		}
		if at := slices.IndexFunc(senders, func(from *fault.Flow) bool { return mayJoin(from, to) && spared(from) }); at >= 0 {
			found.Unknown = describe(senders[at], to) + "; if the one leads to the other, the fault spares that traffic"
		}
	}
	if found.Unknown == "" && s.crowded != "" && faultmatch.NamesSender(&rule) {
		found.Unknown = fmt.Sprintf("%s has too much traffic without tags to list it all", s.crowded)
	}
	return found
}

// Unheld is the finding for a fault that must hold the input of a process, and cannot.
func Unheld(process string) fault.Finding {
	return fault.Finding{Failed: fmt.Sprintf(
		"%q reads a socket that blocks, or that it polls in a way that no fault can hold; aim the fault at other processes, or at a method", process)}
}

// unidentifiedSenders returns the flows, of the processes that a rule names as senders, that have no tags of either sort.
func (s *Survey) unidentifiedSenders(rule *abi.Rule) (senders []*fault.Flow) {
	for i := range s.flows {
		if f := &s.flows[i]; !f.Unheld && !f.Headed && f.Form != fault.FilesInC && faultmatch.NeedsTagsOf(rule, partyOf(f)) {
			senders = append(senders, f)
		}
	}
	return senders
}

// otherEnds returns the flows that have the address or the contents of f, and the opposite role.
func (s *Survey) otherEnds(f *fault.Flow) (ends []*fault.Flow) {
	for _, other := range s.byPlace[place{f.Listener, f.Network}] {
		if f.Unlisted || other.Unlisted { // or else the tags were only late, or an unrecorded process shares the port
			ends = append(ends, other)
		}
	}
	for _, digest := range f.Digests {
		ends = append(ends, s.byDigest[digest]...)
	}
	return slices.DeleteFunc(ends, func(other *fault.Flow) bool {
		return other.Form != f.Form || other.Dialled == f.Dialled || other.Headed && f.Headed
	})
}

// mayJoin reports whether a proxy could turn one flow into another.
func mayJoin(a, b *fault.Flow) bool {
	switch {
	case a.Dialled == b.Dialled:
		return false
	case a.Form == fault.Datagrams && a.Listener == b.Listener && strings.HasSuffix(a.Listener, ":53"): // two clients of one name server
		return false
	case a.Form == b.Form:
		return true
	}
	return a.Form != fault.Datagrams && b.Form != fault.Datagrams && !a.NotHTTP && !b.NotHTTP
}

// spares reports whether a rule would act on what passes from one flow to another, if that had tags.
func spares(rule *abi.Rule, from, to *fault.Flow) bool {
	if to.Form == fault.Datagrams && !actsOn(rule, to) {
		return false
	}
	return faultmatch.Spares(rule, partyOf(from), partyOf(to))
}

// actsOn reports whether a rule's kind and method can apply to a flow's input.
func actsOn(rule *abi.Rule, to *fault.Flow) bool {
	switch to.Form {
	case fault.Datagrams:
		return !to.Dialled && faultmatch.ActsOnBytes(rule, faultmatch.Datagram)
	case fault.Streams:
		return faultmatch.ActsOnBytes(rule, faultmatch.Frame)
	}
	return true
}

func describe(a, b *fault.Flow) string {
	if !a.Dialled {
		a, b = b, a
	}
	sort := func(f *fault.Flow) fault.Form { return cmp.Or(f.Form, "connections") }
	address := func(f *fault.Flow) string {
		if f.Listener == "" {
			return "some address"
		}
		return fmt.Sprintf("%q", f.Listener)
	}
	return fmt.Sprintf("no tag names the peer of the %s from %q to %s, nor of the %s to %q at %s", sort(a), a.Name, address(a), sort(b), b.Name, address(b))
}

func partyOf(f *fault.Flow) *faultmatch.Party {
	return &faultmatch.Party{Name: abi.NameOf(f.Name), Service: abi.NameOf(f.Service), Cluster: abi.NameOf(f.Cluster)}
}
