package stores

import "testing"

func TestAShortMoveMayPassWhatNoRecordingShows(t *testing.T) {
	const insert = "insert into log (k, s) values (1, 'x')"
	for name, c := range map[string]struct {
		askings []asking
		words   string
	}{
		"an expiry":                 {[]asking{{0, "GET a", 10, 30, hit}}, "may expire"},
		"one before a read":         {[]asking{{0, "HSET a f 1", 10, 30, one}, {1, "HGET a f", 50, 50, "_\r\n"}}, "expired in between"},
		"a function's clock":        {[]asking{{0, "select is_open(1)", 10, 30, "t"}}, "depend on the time"},
		"a default time":            {[]asking{{1, insert, 1, 20, ""}, {0, "select count(*) from log where at > due", 50, 50, "0"}}, "another time"},
		"a transaction's timeout":   {[]asking{{0, "begin", 1, 1, inTransaction}, {0, insert, 2, 2, inTransaction}, {0, "commit", 980, 1020, idle}}, "timeout"},
		"the model's error is none": {[]asking{{0, "GET a", 10, 11, hit}}, ""},
	} {
		expect(t, name, guesses(c.askings...), c.words)
	}
}

func TestAMoveThatAStallOfItsOwnProcessExplainsIsNoGuess(t *testing.T) {
	s, rerun := stage(asking{0, "GET a", 10, 30, hit})
	rerun[0].StalledBetween = 19 * ms
	expect(t, "a stall", s.Check(rerun, 0, 2*ms), "")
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
