//go:build knownissues

package postgres

import (
	"testing"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

// QS1-estimated-id-decides-an-answer
func TestKnownIssueAnEstimatedIDThatIsCopiedIsAGuess(t *testing.T) {
	b := newBench(t, "create table jobs (id serial); create table tickets (job int); select setval('jobs_id_seq', 33);")
	s := b.server.(*server)
	s.fromWAL = true
	b.must(s.pinGeneratedValues(s))
	for _, sql := range []string{"insert into jobs default values", "insert into tickets select id from jobs", "select job from tickets"} {
		if b.image.DoubtAnswer(b.request(sql), b.send(sql, engine.Likeness{}).Bytes) != nil {
			return
		}
	}
	t.Error("an estimated id is believed once it is in another table")
}
