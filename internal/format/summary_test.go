package format

import (
	"encoding/json"
	"errors"
	"math/rand"
	"net/netip"
	"reflect"
	"testing"
	"testing/quick"

	"reprise.dev/reprise/internal/shim/abi"
)

// fill sets every field within v, so that one added to a Summary and not to its coder is noticed.
func fill(v reflect.Value, rng *rand.Rand) {
	if v.Type() == reflect.TypeFor[Endpoint]() {
		v.Set(reflect.ValueOf(EndpointAt(netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(rng.Uint32())}), uint16(rng.Uint32())))))
		return
	}
	switch v.Kind() {
	case reflect.Struct:
		for _, field := range v.Fields() {
			fill(field, rng)
		}
	case reflect.Pointer:
		if rng.Intn(2) == 0 {
			v.Set(reflect.New(v.Type().Elem()))
			fill(v.Elem(), rng)
		}
	case reflect.Slice:
		for i := range rng.Intn(3) {
			v.Set(reflect.Append(v, reflect.Zero(v.Type().Elem())))
			fill(v.Index(i), rng)
		}
	default:
		value, _ := quick.Value(v.Type(), rng)
		v.Set(value)
	}
}

func anySummary(seed int64) *Summary {
	s := new(Summary)
	fill(reflect.ValueOf(s).Elem(), rand.New(rand.NewSource(seed)))
	for i := range s.Reports {
		s.Reports[i].Legacy = false // the layout says this, and Encode writes only the latest
	}
	return s
}

func TestSummaryKeepsEveryField(t *testing.T) {
	for seed := range int64(200) {
		want := anySummary(seed)
		stored := want.Encode()
		if got, err := ParseSummary(stored); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d: got %+v and %v, want %+v", seed, got, err, want)
		}
		if _, err := ParseSummary(stored[:len(stored)-1]); !errors.Is(err, ErrMalformed) {
			t.Fatalf("seed %d, cut short: got %v", seed, err)
		}
	}
}

func FuzzSummary(f *testing.F) {
	for seed := range int64(4) {
		f.Add(must(decompress(anySummary(seed).Encode()[2:])))
	}
	f.Fuzz(func(t *testing.T, plain []byte) {
		_, _ = ParseSummary(plain)
		s, err := ParseSummary(compress([]byte{Version2, summaryLetter}, plain))
		if err != nil {
			return
		}
		if again, err := ParseSummary(s.Encode()); err != nil || !reflect.DeepEqual(again, s) {
			t.Errorf("%+v came back as %+v and %v", s, again, err)
		}
	})
}

func TestRuns(t *testing.T) {
	read := func(seq uint64, peer, sent uint64, flags abi.Flags) abi.Record {
		return abi.Record{Kind: abi.Read, Seq: seq, Peer: peer, Sent: sent, Flags: flags}
	}
	var p Position
	var runs []Run
	for _, r := range []abi.Record{
		{Kind: abi.Start},
		{Kind: abi.Checkpoint, Seq: 1, Result: 7},
		read(2, 9, 30, abi.Tagged),
		read(3, 9, 20, abi.Tagged),
		read(4, 9, 40, abi.Tagged|abi.Kept),
		read(5, 8, 11, abi.Tagged|abi.Kept),
		read(6, 0, 0, abi.Kept),
		{Kind: abi.Hole, Sent: 7, Seq: 12, Result: 107, Data: []byte("why")},
		{Kind: abi.Exit, Seq: 13},
	} {
		r.Time = 100 + int64(r.Seq)
		runs = must(p.Add(runs, &r))
	}
	want := []Run{
		{From: 100, To: 100},
		{First: 1, Last: 6, From: 101, To: 106, Segment: 1, Epoch: 7, Tally: Tally{Deliveries: 5, Returns: 1}, Heard: []Heard{
			{Sender: 8, Highest: 11}, {Sender: 9, Highest: 40, FirstNeeded: 20, LastNeeded: 30},
		}},
		{First: 7, Last: 13, From: 107, To: 113, Hole: &Hole{First: 7, Last: 12, From: 107, To: 112, Cause: "why"}},
	}
	if !reflect.DeepEqual(runs, want) || p != (Position{Next: 14, Time: 113, Exited: true}) {
		t.Errorf("got %+v at %+v, want %+v", runs, p, want)
	}
}

func TestWhatCannotComeNext(t *testing.T) {
	p := Position{Next: 5, Time: 100}
	for name, r := range map[string]abi.Record{
		"a skip":           {Kind: abi.Clock, Seq: 6, Time: 100},
		"a repeat":         {Kind: abi.Clock, Seq: 4, Time: 100},
		"a fall":           {Kind: abi.Clock, Seq: 5, Time: 99},
		"no kind":          {Seq: 5, Time: 100},
		"a second start":   {Kind: abi.Start, Seq: 5, Time: 100},
		"a backwards hole": {Kind: abi.Hole, Sent: 5, Seq: 4, Time: 100},
	} {
		if runs, err := p.Add(nil, &r); !errors.Is(err, ErrMalformed) || runs != nil || p.Next != 5 {
			t.Errorf("%s: got %v, and %+v at %+v", name, err, runs, p)
		}
	}
}

func TestEventIDs(t *testing.T) {
	for name, want := range map[string]string{
		"booking-us-1": "booking-us-1.3fa9c2.48211",
		"-a.b c/$é":    "_a_b_c____.3fa9c2.48211",
	} {
		p := Process{ID: 0x3fa9c2_0123456789, Name: name}
		var got EventID
		if err := json.Unmarshal(must(json.Marshal(want)), &got); err != nil || got != p.Event(48211) || got.String() != want {
			t.Errorf("%q: its event is %v, and %s reads as %v and %v", name, p.Event(48211), want, got, err)
		}
	}
}

func FuzzEventID(f *testing.F) {
	f.Add("booking-us-1.3fa9c2.48211")
	f.Fuzz(func(t *testing.T, s string) {
		if id, err := ParseEventID(s); err == nil && must(ParseEventID(id.String())) != id {
			t.Errorf("%q reads as %v, which reads as something else", s, id)
		}
	})
}
