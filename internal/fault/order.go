package fault

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"

	"reprise.dev/reprise/internal/shim/abi"
)

// An Order is a fault that has been applied to a live fleet. Times are the fleet's, in µs.
type Order struct {
	Fault
	ID      uint64 `json:"id"`
	Applied int64  `json:"applied"`
	// Outranks is set if some host had cleared faults through a later time than Applied, as when the fleet's time has been set back.
	Outranks int64 `json:"outranks,omitempty"`
}

// Rank is what a Bulletin's Cleared is compared with.
func (o *Order) Rank() int64 { return max(o.Applied, o.Outranks) }

// LiveRule is the order as a host's plan holds it.
func (o *Order) LiveRule() abi.Rule {
	r := o.Rule(o.ID, o.Applied)
	r.Applied = o.Rank()
	return r
}

// Expires is when the fault ends by itself.
func (o *Order) Expires() int64 { return o.Applied + (o.After + o.Lasts()).Microseconds() }

// A Bulletin is what an operator tells the whole fleet. Bulletins may be heard in any order, and
// more than once.
type Bulletin struct {
	Orders  []Order `json:"orders,omitempty"`
	Cleared int64   `json:"cleared,omitempty"` // whatever has a Rank up to this is over
	// Withdrawn are orders that their command took back, since some host had no room for them.
	Withdrawn []uint64 `json:"withdrawn,omitempty"`
	// Senders may have messages on their way whose tags lack the names that the orders need.
	Senders []Sender `json:"senders,omitempty"`
}

// A Sender is a process that is running, or has just exited.
type Sender struct {
	Process uint64 `json:"p"`
	Name    string `json:"n"`
	Service string `json:"s"`
	Cluster string `json:"c"`
}

// SenderTable returns the entries of abi.SendersFile.
func (b *Bulletin) SenderTable() (table []abi.Sender) {
	for _, s := range b.Senders {
		table = append(table, abi.Sender{Process: s.Process, Name: abi.NameOf(s.Name), Service: abi.NameOf(s.Service), Cluster: abi.NameOf(s.Cluster)})
	}
	slices.SortFunc(table, func(a, b abi.Sender) int { return cmp.Compare(a.Process, b.Process) })
	return slices.Compact(table)
}

// Gather merges encoded bulletins, and leaves out what has been cleared or cannot be read.
func Gather(encoded map[string][]byte) (all Bulletin) {
	for _, key := range slices.Sorted(maps.Keys(encoded)) {
		var b Bulletin
		if json.Unmarshal(encoded[key], &b) == nil {
			all.Orders, all.Cleared = append(all.Orders, b.Orders...), max(all.Cleared, b.Cleared)
			all.Withdrawn, all.Senders = append(all.Withdrawn, b.Withdrawn...), append(all.Senders, b.Senders...)
		}
	}
	listed := map[uint64]bool{}
	all.Orders = slices.DeleteFunc(all.Orders, func(o Order) bool {
		repeated := listed[o.ID]
		listed[o.ID] = true
		return repeated || all.Ends(&o)
	})
	slices.SortStableFunc(all.Orders, func(a, b Order) int { return cmp.Compare(a.Applied, b.Applied) })
	return all
}

// Ends reports whether b clears or withdraws an order.
func (b *Bulletin) Ends(o *Order) bool {
	return o.Rank() <= b.Cleared || slices.Contains(b.Withdrawn, o.ID)
}

// InPlan returns those of b's orders that are among some rules.
func (b *Bulletin) InPlan(rules []abi.Rule) []Order {
	return slices.DeleteFunc(slices.Clone(b.Orders), func(o Order) bool { return !holds(rules, o.ID) })
}

// Plan returns the rules that a host should hold, given those that it holds now. A rule stays
// until it expires or is cleared, so that an agent which has just restarted and has heard
// nothing yet does not end a fault and then begin it again.
func (b *Bulletin) Plan(held []abi.Rule, now int64) []abi.Rule {
	over := func(r abi.Rule) bool {
		return r.Until <= now || r.Applied <= b.Cleared || slices.Contains(b.Withdrawn, r.ID)
	}
	rules := slices.DeleteFunc(slices.Clone(held), over)
	var file []abi.Rule // the orders of one command are taken all or not at all
	for i, o := range b.Orders {
		if r := o.LiveRule(); !over(r) && !holds(rules, o.ID) {
			file = append(file, r)
		}
		if i+1 == len(b.Orders) || b.Orders[i+1].Applied != o.Applied {
			if len(rules)+len(file) <= abi.MaxRules {
				rules = append(rules, file...)
			}
			file = nil
		}
	}
	return rules
}

// Unplanned returns the orders that should be in force, and for which a plan had no room.
func (b *Bulletin) Unplanned(rules []abi.Rule, now int64) (ids []uint64) {
	for _, o := range b.Orders {
		if o.Expires() > now && !holds(rules, o.ID) {
			ids = append(ids, o.ID)
		}
	}
	return ids
}

func holds(rules []abi.Rule, id uint64) bool {
	return slices.ContainsFunc(rules, func(r abi.Rule) bool { return r.ID == id })
}

// A Receipt is a host's word that its services can see a plan.
type Receipt struct {
	Cleared int64 `json:"cleared,omitempty"`
	// Aimed has each order that the host has taken up, and how many of its processes that names.
	Aimed map[uint64]int `json:"aimed,omitempty"`
	// Senders has how many of them each order names as a sender.
	Senders  map[uint64]int `json:"senders,omitempty"`
	NoRoom   []uint64       `json:"no_room,omitempty"`  // orders that are heard of and not in force
	Disabled bool           `json:"disabled,omitempty"` // the host's config does not allow faults
	// Flows are there whether or not any fault is, so that a command can refuse one before it has any effect.
	Flows     []Flow `json:"streams,omitempty"`
	MoreFlows bool   `json:"more_flows,omitempty"` // there were too many to list
	// StaleFlows says that the host tells most changes to its Flows only to its own recorders.
	StaleFlows bool `json:"stale_flows,omitempty"`
	// Findings has the worst that the host has found of each order since it began.
	Findings map[uint64]Finding `json:"findings,omitempty"`
}

// A Flow is recent traffic of one process whose other end no tag named.
type Flow struct {
	Name     string `json:"name"`
	Service  string `json:"service"`
	Cluster  string `json:"cluster"`
	Form     Form   `json:"form,omitempty"`
	Listener string `json:"listener"`           // the server's address, if this end knows it
	Network  string `json:"network,omitempty"`  // for a loopback address, whose it is
	Dialled  bool   `json:"dialled,omitempty"`  // the process is the client, or sent the datagrams
	Unlisted bool   `json:"unlisted,omitempty"` // as in abi.Ring
	Unheld   bool   `json:"unheld,omitempty"`   // likewise; a Flow that says so has no Listener
	Headed   bool   `json:"headed,omitempty"`   // its streams carry RPCs, and this end uses the tags in their headers
	NotHTTP  bool   `json:"not_http,omitempty"` // its streams began with neither HTTP nor TLS
	Brief    bool   `json:"brief,omitempty"`    // it all passed within a moment, as while a port was being opened
	// Digests are of what NAT and proxies leave unchanged: the first bytes of each stream in each direction,
	// each datagram, or each request's method. They are the lowest, if there are many.
	Digests []uint32 `json:"digests,omitempty"`
}

// A Form is the sort of traffic in a Flow.
type Form string

// The forms.
const (
	Streams   Form = ""
	Datagrams Form = "datagrams"
	Calls     Form = "calls" // of HTTP or gRPC

	// These are of a library-only build, whose C code no fault reaches. Nothing more is known of them.
	SocketsInC Form = "connections in C code"
	FilesInC   Form = "files in C code"
)

// A Finding says why a fault does not reach all the traffic that it names, or may not. It is zero if the fault does.
type Finding struct {
	Failed  string `json:"failed,omitempty"`
	Unknown string `json:"unknown,omitempty"`
}

// Or returns the worse of two findings, and f if they are equally bad.
func (f Finding) Or(other Finding) Finding {
	if f.Failed == "" && other.Failed != "" {
		return other
	}
	return cmp.Or(f, other)
}
