package postgres

import (
	"testing"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

// A client that is 90 ms away commits every 100 ms, so some request is always on its way.
func TestADistantClientLeavesTheStoreQuietBetweenItsCommits(t *testing.T) {
	const ms = 1000
	recording := new(engine.Recording)
	for sent := int64(0); sent < 2000*ms; sent += 100 * ms {
		c := new(engine.Conn)
		r := &engine.Request{Conn: c, Sent: sent, Answered: sent + 180*ms, Finished: sent + 180*ms, Answer: []byte("Z\x00\x00\x00\x05I")}
		r.Detail, c.Requests = &detail{mayWrite: true}, []*engine.Request{r}
		recording.Conns, recording.Requests = append(recording.Conns, c), append(recording.Requests, r)
	}
	at := quietTime(transactions(recording), 0, 1500*ms)
	if sinceCommit := (at - 90*ms) % (100 * ms); at < 1000*ms || sinceCommit < hostClockError || sinceCommit > 100*ms-hostClockError {
		t.Errorf("the copy is restored to %d ms", at/ms)
	}
}
