package postgres

import (
	"slices"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/stores"
	"reprise.dev/reprise/internal/window"
)

const ms = 1000

// inserts returns a transaction for each time, which writes to table a and takes 1 ms.
func inserts(times ...int64) (all []*transaction) {
	conn := &engine.Conn{Process: &window.Process{Process: format.Process{Name: "desk"}}, Opening: new(baseline.Opening)}
	for _, at := range times {
		r := &engine.Request{Conn: conn, Sent: at, Answered: at + ms, Finished: at + ms, Answer: []byte("C\x00\x00\x00\x0fINSERT 0 1\x00")}
		r.Changes, r.Detail = []string{"a"}, &detail{mayWrite: true}
		all = append(all, &transaction{requests: []*engine.Request{r}})
	}
	return all
}

func logOf(file string, clocks ...int64) *wal {
	log := new(wal)
	for _, clock := range clocks {
		log.commits = append(log.commits, &commit{clock: clock, files: []string{file}})
	}
	return log
}

func TestTheStoresClockIsFoundFromItsCommits(t *testing.T) {
	recorded := inserts(1000*ms, 1070*ms, 1300*ms)
	if offset := logOf("a", 1200_500, 1250_000, 1270_500, 1500_500).align(recorded, 0, 2000*ms); distance(offset, 200*ms) > ms {
		t.Errorf("a clock that is 200 ms ahead is found to be %d µs ahead", offset)
	}
	if offset := logOf("a", 300*ms, 500*ms).align(recorded, 0, 2000*ms); offset != 0 {
		t.Errorf("a log that ends before the recorded commits moves the clock by %d µs", offset)
	}
}

func TestAStoreIsRestoredToWhenNoCommitIsInFlight(t *testing.T) {
	if at := quietTime(inserts(10*ms, 50*ms, 50_800), 0, 51_500); at < 12*ms || at >= 50*ms {
		t.Errorf("it is restored to %d", at)
	}
}

func imageAt(at int64, recorded []*transaction) *image {
	m := &image{
		recording: &engine.Recording{Until: 1000 * ms}, state: engine.State{At: at}, fromWAL: true,
		catalog: &catalog{files: map[string]string{"a": "a", "b": "b"}}, doubts: map[string]datedDoubt{},
	}
	m.markRestored(recorded, at)
	return m
}

func TestOnlyACommitThatNobodyRecordedMakesItsTableUncertain(t *testing.T) {
	recorded, log := inserts(200*ms), logOf("b", 50*ms, 200_400)
	log.commits = append(log.commits, logOf("a", 200_500).commits...)
	m := imageAt(100*ms, recorded)
	m.doubtUnexplained(log, recorded)
	if m.Doubt("a", 900*ms) != nil || m.Doubt("b", 150*ms) != nil || m.Doubt("b", 201*ms) == nil {
		t.Errorf("the doubts are %+v; want one of b, from 200 ms", m.doubts)
	}
}

func TestARecordedCommitThatTheWALLacksMakesItsTableUncertain(t *testing.T) {
	for clock, doubted := range map[int64]bool{20_500: false, 80_000: true} {
		recorded := inserts(20 * ms)
		m := imageAt(100*ms, recorded)
		if m.doubtUnlogged(logOf("a", clock), recorded); (m.Doubt("a", 0) != nil) != doubted {
			t.Errorf("with a commit at %d, the doubts are %+v", clock, m.doubts)
		}
	}
}

func TestAStatementsSubjectsFollowTheCatalog(t *testing.T) {
	c := &catalog{
		tables: map[string]string{"orders": "orders", "orders_1": "orders", "totals": "totals", "other": "other"},
		uses:   map[string][]string{"count_order": {"update", "totals"}, "place": {"insert", "orders"}, "sold": {"totals"}},
		fires:  map[string][]string{"orders": {"count_order"}},
	}
	for sql, want := range map[string][]string{
		"select * from orders":           {"orders"},
		"select * from orders_1":         {"orders", "orders_1"},
		"select * from sold":             {"sold", "totals"},
		"insert into orders values (1)":  {"orders", "totals"},
		"select from orders, place(key)": {"orders", "totals"},
		"select version()":               nil,
	} {
		if got := c.effectOf(stores.Words(sql)[0]).subjects; !slices.Equal(got, want) {
			t.Errorf("%s is about %v; want %v", sql, got, want)
		}
	}
}

func TestACommitLeavesAnotherTheOnlyTransactionThatFitsIt(t *testing.T) {
	recorded := inserts(200*ms, 200*ms)
	log := logOf("a", 200_300)
	log.commits = append(log.commits, logOf("b", 200_600).commits...)
	// The quick one may have made either commit, and the slow one only the first.
	quick, slow := recorded[0].last(), recorded[1].last()
	quick.Changes, slow.Finished = []string{"a", "b"}, 203*ms
	m := imageAt(100*ms, recorded)
	if m.doubtUnexplained(log, recorded); len(m.doubts) > 0 {
		t.Errorf("two transactions made two commits, yet the doubts are %+v", m.doubts)
	}
	log.commits = append(log.commits, logOf("a", 200_900).commits...)
	if m.doubtUnexplained(log, recorded); m.Doubt("a", 202*ms) == nil {
		t.Error("two transactions explain three commits")
	}
}

func TestADumpHoldsTheCommitsBeforeItsTimeAndMayHoldThoseAtIt(t *testing.T) {
	for sent, want := range map[int64][2]bool{50 * ms: {true, false}, 99_500: {false, true}, 102 * ms: {false, true}, 150 * ms: {}} {
		recorded := inserts(sent)
		m := &image{recording: new(engine.Recording), state: engine.State{At: 100 * ms}, dumped: engine.Dating{From: 100 * ms, Until: 104 * ms}, doubts: map[string]datedDoubt{}}
		m.markRestored(recorded, 200*ms)
		if got := [2]bool{recorded[0].last().Restored, m.Doubt("a", 0) != nil}; got != want {
			t.Errorf("a commit at %d is restored, and doubted: %v", sent, got)
		}
	}
}
