package stores

import (
	"slices"
	"testing"
)

func TestAShortMoveMayPassWhatNoRecordingShows(t *testing.T) {
	const insert = "insert into log (k, s) values (1, 'x')"
	for name, askings := range map[string][]asking{
		"an expiry":               {{0, "GET a", 10, 30, hit}},
		"one before a read":       {{0, "SET a 1", 10, 30, ok}, {1, "GET a", 50, 50, hit}},
		"a default time":          {{1, insert, 1, 20, ""}, {0, "select count(*) from log where at > due", 50, 50, "0"}},
		"a transaction's timeout": {{0, "begin", 1, 1, inTransaction}, {0, insert, 2, 2, inTransaction}, {0, "commit", 980, 1000, idle}},
	} {
		if found := guesses(askings...); len(found) == 0 {
			t.Errorf("%s is no guess", name)
		}
	}
}

func TestTheModelsOwnErrorIsNoGuess(t *testing.T) {
	for sent, stalled := range map[int64]int64{11: 0, 30: 19 * ms} {
		s, rerun := stage(asking{0, "GET a", 10, sent, hit})
		rerun[0].StalledBetween = stalled
		if found := s.Check(rerun, 0, 2*ms); len(found) > 0 {
			t.Errorf("at %d ms: %+v", sent, found)
		}
	}
}

func TestARequestThatMovesWithinOrOutOfAShortStallIsAGuess(t *testing.T) {
	for _, c := range []struct {
		quick, slow int64 // when each is sent in the rerun
		words       string
	}{{690, 700, ""}, {690, 750, "another time"}, {690, 2500, "another time"}, {720, 700, "slow to answer"}} {
		s, rerun := stage(asking{0, "INCR a", 690, c.quick, one}, asking{1, "INCR b", 700, c.slow, one})
		s.Recorded[1].Reads[0].Time += 200 * ms
		rerun[1].Reads[0].Time += 200 * ms
		rerun[1].Reads[0].RecordedAt += 200 * ms
		expect(t, "a stall", s.Check(rerun, 0, 2*ms), c.words)
	}
}

// The server takes 5 ms to answer, so the two overlap in both runs.
func TestOverlappingRequestsThatAreSentTheOtherWayRoundAreAGuess(t *testing.T) {
	for name, c := range map[string]struct {
		askings []asking
		words   string
	}{
		"two that race":           {[]asking{{0, "SET a 1 NX", 10, 12, ok}, {1, "SET a 2 NX", 11, 11, "_\r\n"}}, "before it"},
		"a read and a write":      {[]asking{{0, "GET a", 10, 12, "_\r\n"}, {1, "SET a 2", 11, 11, ok}}, "before it"},
		"a later read of two":     {[]asking{{0, "SET a 1", 10, 12, ok}, {1, "SET a 2", 11, 11, ok}, {2, "GET a", 90, 90, hit}}, "changed places"},
		"two that keep the order": {[]asking{{0, "SET a 1 NX", 10, 11, ok}, {1, "SET a 2 NX", 12, 12, "_\r\n"}}, ""},
		"two with other keys":     {[]asking{{0, "SET a 1 NX", 10, 12, ok}, {1, "SET b 2 NX", 11, 11, ok}}, ""},
	} {
		s, rerun := stage(c.askings...)
		for _, call := range append(rerun, s.Recorded...) {
			call.Reads[0].Time += 5 * ms
			call.Reads[0].RecordedAt += 5 * ms
		}
		expect(t, name, s.Check(rerun, 0, 2*ms), c.words)
	}
}

func TestTheEndOfASessionFromBeforeTheLogMayFreeALock(t *testing.T) {
	for name, c := range map[string]struct {
		busy  bool
		ends  int64
		words string
	}{
		"it is late":                {false, 50, "the end of a session"},
		"it is gone":                {false, gone, "the end of a session"},
		"a busy one's is late":      {true, 50, "the end of a session"},
		"it is on time":             {false, 10, ""},
		"a pool keeps one it needs": {true, gone, ""},
	} {
		askings := []asking{{1, "select pg_try_advisory_lock(1)", 20, 20, idle}}
		if c.busy {
			askings = append(askings, asking{0, "select 1", 1, 1, idle})
		}
		s, rerun := stage(append(askings, asking{0, "end", 10, c.ends, ""})...)
		for _, call := range slices.Concat(s.Recorded[len(askings):], rerun[len(askings):]) {
			call.Request, call.Reads = postgresBytes('X', ""), nil
		}
		expect(t, name, s.Check(rerun, 0, 2*ms), c.words)
	}
}

// Its client times out, and says so, before it reads the answer.
func TestTheWaitForADoubtfulAnswerIsPartOfTheGuess(t *testing.T) {
	const update = "update a set n = 1 where k = 1"
	s, rerun := stage(asking{0, "begin", 1, 1, inTransaction}, asking{0, update, 2, 2, inTransaction}, asking{0, "commit", 500, 500, idle}, asking{1, update, 100, 700, refused})
	waits := rerun[3]
	waits.Seq, waits.Reads[0].Seq = 10, 90
	for _, at := range []*int64{&s.Recorded[3].Reads[0].Time, &waits.Reads[0].Time, &waits.Reads[0].RecordedAt} {
		*at += 200 * ms
	}
	if found := s.Check(rerun, 0, 2*ms); !slices.ContainsFunc(found, func(g Guess) bool { return g.Process == 1 && g.Seq == waits.Seq }) {
		t.Errorf("no guess dates from the request: %+v", found)
	}
}
