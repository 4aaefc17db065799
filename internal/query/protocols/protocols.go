// Package protocols decodes the plain bytes of a client's connection to a store or a queue into named operations.
//
// A Session recognizes its protocol from the first write that begins a request, so it can join a connection at a
// checkpoint. Bytes that do not parse end the decoding until a later write is recognized. Each result says
// whether it accounts for all of its bytes. The package does no I/O.
package protocols

import (
	"cmp"
	"slices"
	"strings"
)

// A Protocol is what a connection speaks. The values are OpenTelemetry's names for those systems.
type Protocol string

// The protocols.
const (
	Postgres  Protocol = "postgresql"
	Redis     Protocol = "redis"
	MySQL     Protocol = "mysql"
	Memcached Protocol = "memcached"
	MongoDB   Protocol = "mongodb"
	NATS      Protocol = "nats"
	Kafka     Protocol = "kafka"
)

// An Operation is one statement or command, with its answer.
type Operation struct {
	Protocol Protocol
	Verb     string // from a fixed list, so it holds no data: "SELECT", "HGET"
	Target   string // the table, collection or subject, if it is known
	Request  string // in words, cut short at maxText

	Answer   string // in words, cut short at maxText
	Outcome  string // a summary of the answer: "2 rows", or an error
	Failed   bool
	Answered bool

	// Record is what an operation with no Writes takes from a queue, or zero. Puts is what the operation adds to queues.
	Record Record
	Puts   []Record
	// within is the command whose answer brought the Record. It is nil if the server pushed that.
	within *Operation

	// Writes and Reads are the events that carried the request and its answer, in order.
	Writes, Reads []uint64

	gaveAnswerTo *Operation // the one before it, once their answers have been moved; see shiftAnswers
	doubt        *doubt
}

// IsUnpaired reports whether the operation's answer may be that of an earlier one, from before its session began.
func (o *Operation) IsUnpaired() bool { return o.doubt != nil && !o.doubt.cleared }

// WasDoubted reports whether that has ever been so.
func (o *Operation) WasDoubted() bool { return o.doubt != nil }

// UnknownVerb is the method of a read whose operations are unpaired.
const UnknownVerb = "UNKNOWN"

// Name is the operation's method, such as "SELECT bookings".
func (o *Operation) Name() string { return strings.TrimSpace(o.Verb + " " + o.Target) }

// otherVerb is the Verb of an operation that is in no list.
const otherVerb = "OTHER"

const (
	maxText    = 4 << 10
	maxMessage = 64 << 20 // a longer message ends the decoding
	maxPending = 1 << 22  // and so do more unanswered requests than this
)

func extend(text string, more []byte) string {
	if len(text) >= maxText {
		return text
	}
	if len(text)+len(more) >= maxText {
		return text + string(more[:maxText-len(text)]) + "..."
	}
	return text + string(more)
}

// Decoded is what one write or read completed.
type Decoded struct {
	Operations []*Operation // those that it requested, or brought some of the answer to
	Text       []byte       // those requests or that part of the answers, in words and uncut
	Before     []byte       // if Text begins with rows of a file, the last rows that earlier events completed

	// Protocol is what the connection has been seen to speak, or empty.
	Protocol Protocol
	// Whole says that every value in the bytes has been put in words, or will be by the event which completes its message.
	Whole bool
	// NeedsEarlier says that a statement was prepared before the session began, and is not known.
	NeedsEarlier bool

	untyped [][]byte   // PostgreSQL's binary values, and MySQL's binary rows, whose types are not known
	unshown []byte     // in words, the values that Text leaves out
	awaited *Operation // whose answer a read has ended within

	answers int // how many of Redis's it completed
}

// Add joins what more bytes of the same event completed.
func (d *Decoded) Add(more Decoded) {
	if len(d.Text) == 0 {
		d.Before = more.Before
	} else if len(more.Text) > 0 {
		d.Text = append(d.Text, '\n')
	}
	d.Text = append(d.Text, more.Text...)
	d.Operations = append(d.Operations, more.Operations...)
	d.untyped = append(d.untyped, more.untyped...)
	d.unshown, d.awaited = append(d.unshown, more.unshown...), more.awaited
	d.Protocol, d.Whole, d.NeedsEarlier = more.Protocol, d.Whole && more.Whole, d.NeedsEarlier || more.NeedsEarlier
}

func (d *Decoded) addUntyped(value []byte) { d.Whole, d.untyped = false, append(d.untyped, value) }

func (d *Decoded) addUnshown(words []byte) { d.unshown = append(append(d.unshown, words...), '\n') }

// AskedAt returns the earliest write of the requests that a read answers. It is 0 if there are none, or the read also brought something unasked.
func (d *Decoded) AskedAt() (earliest uint64) {
	answered := d.Operations
	if len(answered) == 0 && d.awaited != nil {
		answered = []*Operation{d.awaited}
	}
	for i, o := range answered {
		writes := cmp.Or(o.within, o).Writes
		if len(writes) == 0 || o.IsUnpaired() {
			return 0
		}
		if i == 0 || writes[0] < earliest {
			earliest = writes[0]
		}
	}
	return earliest
}

// Revise corrects the operations of a read by what later reads of its session have shown.
func (d *Decoded) Revise(read uint64) {
	if len(d.Operations) == 0 || d.Operations[0].Protocol != Redis {
		return
	}
	var answered []*Operation
	for _, o := range slices.Backward(d.Operations) {
		for ; o != nil && len(o.Reads) > 0 && o.Reads[len(o.Reads)-1] >= read && !slices.Contains(answered, o); o = o.gaveAnswerTo {
			if slices.Contains(o.Reads, read) {
				answered = append(answered, o)
			}
		}
	}
	if slices.Reverse(answered); slices.ContainsFunc(answered, (*Operation).IsUnpaired) {
		answered = []*Operation{{Protocol: Redis, Verb: UnknownVerb}}
	}
	d.Operations = answered
}

// Method names the operations, without repeats. It is empty if there are none.
func (d *Decoded) Method() string { return d.list((*Operation).Name) }

// Verbs is Method without the targets.
func (d *Decoded) Verbs() string { return d.list(func(o *Operation) string { return o.Verb }) }

func (d *Decoded) list(name func(*Operation) string) string {
	const most = 6
	var names []string
	for _, o := range d.Operations {
		switch {
		case slices.Contains(names, name(o)):
		case len(names) == most:
			return strings.Join(names, ", ") + ", ..."
		default:
			names = append(names, name(o))
		}
	}
	return strings.Join(names, ", ")
}

// A decoder follows one connection in one protocol. Each method takes the first message of b, and returns
// its size. That is 0 if b has only part of one, and malformed if it cannot be one.
type decoder interface {
	request(b []byte, m *message) (size int)
	answer(b []byte, m *message) (size int)
}

const malformed = -1

// A message is where a decoder puts what one message of its protocol means.
type message struct {
	events  []uint64 // that carried it
	decoded *Decoded
	heeded  bool // it is part of an operation, or of the text
}

func (m *message) touch(o *Operation, events *[]uint64) {
	const mostShared = 16 // else many records that came in many reads would each list them all
	carriers := m.events
	if m.heeded && len(carriers) > mostShared {
		carriers = carriers[len(carriers)-1:]
	}
	m.heeded = true
	for _, e := range carriers {
		if len(*events) == 0 || (*events)[len(*events)-1] < e {
			*events = append(*events, e)
		}
	}
	if all := m.decoded.Operations; len(all) == 0 || all[len(all)-1] != o {
		m.decoded.Operations = append(all, o)
	}
}

func (m *message) say(text *string, line []byte) {
	m.heeded = true
	if len(line) == 0 {
		return
	}
	if len(m.decoded.Text) > 0 {
		m.decoded.Text = append(m.decoded.Text, '\n')
	}
	if *text != "" {
		*text = extend(*text, []byte("\n"))
	}
	m.decoded.Text = append(m.decoded.Text, line...)
	*text = extend(*text, line)
}

// asks makes the message part of an operation's request, with a line of text if that is not empty.
func (m *message) asks(o *Operation, line []byte) {
	m.touch(o, &o.Writes)
	m.say(&o.Request, line)
}

// answers is asks for its answer.
func (m *message) answers(o *Operation, line []byte) {
	m.touch(o, &o.Reads)
	m.say(&o.Answer, line)
}

func setOf(words string) map[string]bool {
	set := map[string]bool{}
	for word := range strings.FieldsSeq(words) {
		set[word] = true
	}
	return set
}
