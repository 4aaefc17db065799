package inventory_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/inventory"
	"reprise.dev/reprise/internal/must"
)

const (
	ms     = 1000
	second = 1000 * ms
)

var clock = inventory.Clock{Wall: time.Unix(0, 0)}

// A run is the truth about one life: when it ran, and when its recorded process did, if it had one.
type run struct {
	id                  format.ProcessID
	start, end          int64
	born, died          int64
	killed, shouldBlock bool
}

// invent returns the lives of one service. With flaws, some are not recorded, or not to their end.
func invent(random *rand.Rand, flaws bool) (runs []run) {
	upTo := func(limit int64) int64 { return 1 + random.Int64N(limit) }
	for at := int64(10 * second); at < 600*second; at = runs[len(runs)-1].end + 3*second + upTo(5*second) {
		r := run{id: format.ProcessID(len(runs) + 1), start: at, born: at + upTo(50*ms), killed: random.IntN(2) == 0}
		if random.IntN(4) == 0 { // a script starts it
			r.born += upTo(25 * second)
		}
		r.died = r.born + upTo([]int64{10 * ms, 60 * second}[random.IntN(2)])
		r.end = r.died + upTo(100*ms)
		switch kind := random.IntN(8); {
		case kind == 0: // it is killed as it loads
			r.born, r.end, r.killed = 0, at+upTo(20*ms), true
		case kind == 1 && flaws: // it is a stock build, or its ring is deleted unseen
			r.born, r.end, r.shouldBlock = 0, r.end+3*second, true
		case kind == 2 && flaws: // an unrecorded successor takes over
			r.end, r.shouldBlock = r.end+40*second+upTo(30*second), true
		}
		runs = append(runs, r)
	}
	return runs
}

// follow has a collector, which is sometimes down, state the lives of a platform that reports late and sometimes not at all.
func follow(t *testing.T, random *rand.Rand, runs []run, match inventory.Match) (all format.Statement) {
	ledger, lag := inventory.NewLedger(1), int64(random.IntN(2))*3*second
	var heard, silentUntil, last int64
	end := runs[len(runs)-1].end + 60*second
	for now := int64(second); last < end; now += second {
		switch random.IntN(60) {
		case 0:
			stored := must.Get(json.Marshal(ledger))
			now, ledger = now+random.Int64N(20*second), inventory.Ledger{}
			must.Do(t, json.Unmarshal(stored, &ledger))
		case 1:
			silentUntil = min(now+random.Int64N(100*second), end-30*second)
		}
		if now > silentUntil {
			heard = max(1, now-lag)
		}
		listing := inventory.Listing{Through: clock.Time(heard)}
		var news []inventory.Process
		for _, r := range runs {
			if r.start <= heard && r.end > ledger.Through {
				listing.Lives = append(listing.Lives, r.listed(heard, match))
			}
			if p := (inventory.Process{ID: r.id, Born: r.born, Seen: now}); r.born != 0 && r.born <= now && r.died > last {
				if r.died <= now {
					p.Seen, p.Gone = 0, now
				}
				news = append(news, p)
			}
		}
		account := ledger.With(news).State(listing, inventory.Clock{Wall: clock.Time(now), Fleet: now}, now)
		if account.Since != ledger.Through || account.Through > max(heard, account.Since) {
			t.Fatalf("after %d, with the platform heard through %d, the statement is %+v", ledger.Through, heard, account.Statement)
		}
		all.Through, all.Missing, all.Allowed = account.Through, append(all.Missing, account.Missing...), append(all.Allowed, account.Allowed...)
		ledger, last = account.Next, now
	}
	if len(ledger.Processes) > 0 {
		t.Errorf("the ledger still has %+v", ledger.Processes)
	}
	return all
}

func (r run) listed(heard int64, match inventory.Match) inventory.Life {
	life := inventory.Life{Name: "web", Start: clock.Time(r.start), Holds: func(p inventory.Process) inventory.Match {
		if match == inventory.SameLife && p.ID != r.id {
			return inventory.Other
		}
		return match
	}}
	if r.end <= heard {
		life.End, life.Killed = clock.Time(r.end), r.killed
	}
	return life
}

func covers(list []format.MissingLife, instant int64) bool {
	return slices.ContainsFunc(list, func(m format.MissingLife) bool { return m.From <= instant && instant <= m.To })
}

func TestEveryUnrecordedLifeIsMissingAndNoOther(t *testing.T) {
	for seed := range uint64(400) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			runs := invent(random, seed%4 != 0)
			stated := follow(t, random, runs, []inventory.Match{inventory.SamePlace, inventory.SameLife}[random.IntN(2)])
			for _, r := range runs {
				if stated.Through < r.end {
					t.Fatalf("%+v was never stated", r)
				}
				if covers(stated.Missing, r.end-ms) != r.shouldBlock || r.shouldBlock && r.born == 0 && !covers(stated.Missing, r.start+1) {
					t.Errorf("of %+v, the missing times are %+v", r, stated.Missing)
				}
				if r.born > r.start+second && !covers(stated.Allowed, r.born-ms) {
					t.Errorf("the script's time in %+v is not named", r)
				}
			}
			for _, m := range stated.Missing {
				if !slices.ContainsFunc(runs, func(r run) bool { return r.shouldBlock && r.start <= m.From && m.To <= r.end }) {
					t.Errorf("%+v is missing, and was recorded", m)
				}
			}
		})
	}
}

func TestTimeThatThePlatformHasForgottenIsMissing(t *testing.T) {
	got := inventory.NewLedger(second).State(inventory.Listing{From: clock.Time(5 * second), Through: clock.Time(9 * second)}, clock, 9*second)
	if got.Through != 9*second || !covers(got.Missing, second+1) || !covers(got.Missing, 5*second) || covers(got.Missing, 5*second+1) {
		t.Errorf("the statement is %+v", got.Statement)
	}
}

func TestAHostIsIdleOnlyIfItsPlatformSaysThatNothingRunsOrWill(t *testing.T) {
	const now = 100 * second
	running := run{id: 1, start: second, end: 2 * now}.listed(now, inventory.SameLife)
	for name, c := range map[string]struct {
		inventory.Listing
		idle bool
	}{
		"empty":      {inventory.Listing{Through: clock.Time(now)}, true},
		"silent":     {inventory.Listing{}, false},
		"running":    {inventory.Listing{Through: clock.Time(now), Lives: []inventory.Life{running}}, false},
		"restarting": {inventory.Listing{Through: clock.Time(now), Expected: true}, false},
	} {
		if got := inventory.NewLedger(1).State(c.Listing, clock, now); got.Idle != c.idle {
			t.Errorf("%s: idle is %v", name, got.Idle)
		}
	}
}

func TestNoTimeIsStatedBeyondTheCensus(t *testing.T) {
	const now = 100 * second
	var census inventory.Census
	source := inventory.WithCensus(inventory.Announced("platform"), func() (inventory.Census, int64) { return census, now })
	state := func() format.Statement {
		listing := source.List(time.Time{})
		return inventory.NewLedger(second).State(listing, inventory.Clock{Wall: time.Now(), Fleet: now}, now).Statement
	}
	if got := state(); got.Through != second {
		t.Errorf("with no census, the statement is %+v", got)
	}
	census = inventory.Census{Through: 60 * second, Unawaited: []format.MissingLife{{Name: "web", Host: "new", From: 20 * second, To: 40 * second, Cause: "it was early"}}}
	if got := state(); got.Through > 60*second || !covers(got.Missing, 25*second) || covers(got.Missing, 41*second) || got.Missing[0].Host != "new" {
		t.Errorf("the statement is %+v", got)
	}
}

// A script's own steps cannot be told from a stock service, so that time is sealed, and is named.
func TestTheTimeAroundALifesProcessIsNamed(t *testing.T) {
	r := run{id: 1, start: 10 * second, born: 35 * second, died: 200 * second, end: 208 * second}
	for seed := range uint64(20) {
		stated := follow(t, rand.New(rand.NewPCG(seed, 0)), []run{r}, inventory.SameLife)
		for at := r.start; at < r.born; at += second / 4 {
			if !covers(stated.Allowed, at) || covers(stated.Missing, at) {
				t.Fatalf("seed %d: the life has no process at %d µs, and the statement is %+v", seed, at, stated)
			}
		}
	}
	process := inventory.Process{ID: r.id, Born: r.born, Gone: r.died}
	listing := inventory.Listing{Through: clock.Time(300 * second), Lives: []inventory.Life{r.listed(300*second, inventory.SameLife)}}
	stated := inventory.NewLedger(1).With([]inventory.Process{process}).State(listing, clock, 300*second)
	if !covers(stated.Allowed, r.died+1) || !covers(stated.Allowed, r.end) || len(stated.Missing) > 0 {
		t.Errorf("the life outlasts its process, and the statement is %+v", stated.Statement)
	}
}
