package scratch

import (
	"strings"
	"testing"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

// requestsOf takes words such as "a-reads-seat": a connection, a verb and a key.
func requestsOf(words string) (all []*engine.Request) {
	conns := map[byte]*engine.Conn{'a': {}, 'b': {}, 'c': {}}
	for word := range strings.FieldsSeq(words) {
		r := &engine.Request{Conn: conns[word[0]], Bytes: []byte(word)}
		r.Subjects = []string{"bookings"}
		if strings.Contains(word, "writes") {
			r.Changes = r.Subjects
		}
		all = append(all, r)
	}
	return all
}

func TestAStorysWriteWaitsForItsRivalToWriteToo(t *testing.T) {
	const recorded = "a-reads-seat b-reads-seat a-writes-seat b-writes-seat"
	for asked, want := range map[string]string{
		"a-reads-seat a-writes-seat b-reads-seat b-writes-seat":                            recorded + " |",
		"a-reads-seat a-writes-seat c-writes-hall b-reads-seat b-reads-seat b-writes-seat": "a-reads-seat c-writes-hall b-reads-seat b-reads-seat a-writes-seat b-writes-seat |",
		"a-reads-seat a-writes-seat a-reads-hall":                                          "a-reads-seat | a-writes-seat a-reads-hall",
	} {
		var made []string
		o := newOrder("seat", requestsOf(recorded))
		for _, r := range requestsOf(asked) {
			o.admit(r, 0, func() { made = append(made, string(r.Bytes)) })
		}
		made = append(made, "|")
		o.giveUp(maxWriteTimeout)
		if got := strings.Join(made, " "); got != want {
			t.Errorf("%s is made as %s", asked, got)
		}
	}
}

func TestWritesThatCameFarApartAreNotMadeToRace(t *testing.T) {
	recorded := requestsOf("a-reads-seat b-reads-seat a-writes-seat b-writes-seat")
	recorded[3].Sent, recorded[3].Finished = 300_000, 300_100
	if o := newOrder("seat", recorded); !o.admit(requestsOf("a-writes-seat")[0], 0, func() {}) {
		t.Error("the first write waits for one that came 300 ms later")
	}
}
