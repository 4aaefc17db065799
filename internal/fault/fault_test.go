package fault

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/faultmatch"
)

const second = 1_000_000

func load(t testing.TB, text string) ([]Fault, error) {
	path := filepath.Join(t.TempDir(), "f.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

// rules applies some faults at time 0.
func rules(t testing.TB, faults ...string) (all []abi.Rule) {
	t.Helper()
	loaded, err := load(t, "faults: ["+strings.Join(faults, ", ")+"]")
	if err != nil {
		t.Fatal(err)
	}
	for i, f := range loaded {
		all = append(all, f.Rule(uint64(i+1), 0))
	}
	return all
}

// party reads the service and the cluster from a name like ledger-us-1.
func party(name string) *faultmatch.Party {
	p := &faultmatch.Party{Name: abi.NameOf(name)}
	if parts := strings.Split(name, "-"); len(parts) == 3 {
		p.Service, p.Cluster = abi.NameOf(parts[0]), abi.NameOf(parts[1])
	}
	return p
}

func judgeOf(name string, rules []abi.Rule) *faultmatch.Judge {
	j := &faultmatch.Judge{Self: *party(name)}
	j.Load(rules)
	return j
}

func TestAim(t *testing.T) {
	const commit = "/larkspur.Ledger/Commit"
	type arrival struct {
		from, to string
		form     faultmatch.Form
		method   string
	}
	call := func(from, to string) arrival { return arrival{from, to, faultmatch.Request, commit} }
	bytes := func(from, to string) arrival { return arrival{from, to, faultmatch.Carried, ""} }
	of := func(form faultmatch.Form, method string) arrival {
		return arrival{"booking-us-1", "ledger-eu-1", form, method}
	}
	for _, c := range []struct {
		fault        string
		hits, misses []arrival
	}{
		{`{kind: delay, from: booking-us-1, to: "ledger-*", by: 1s}`,
			[]arrival{call("booking-us-1", "ledger-eu-1"), of(faultmatch.Frame, ""), of(faultmatch.Datagram, ""), of(faultmatch.Reply, commit)},
			[]arrival{call("booking-us-10", "ledger-eu-1"), call("ledger-eu-1", "booking-us-1"), of(faultmatch.Carried, "")}},
		{`{kind: drop, from: [ap, outside], service: ledger, cluster: "e?"}`,
			[]arrival{call("booking-ap-1", "ledger-eu-1"), call("outside", "ledger-eu-1")},
			[]arrival{call("booking-us-1", "ledger-eu-1"), call("outside", "ledger-us-1"), call("outside", "booking-eu-1")}},
		{`{kind: error, process: ledger}`,
			[]arrival{of(faultmatch.Request, commit), of(faultmatch.OnlyRequest, commit), call("outside", "ledger-us-1")},
			[]arrival{of(faultmatch.Reply, commit), of(faultmatch.Frame, "")}},
		{`{kind: error, from: booking}`, []arrival{of(faultmatch.Reply, commit)}, nil},
		{`{kind: duplicate, to: ledger}`,
			[]arrival{of(faultmatch.Request, commit), of(faultmatch.Datagram, "")},
			[]arrival{of(faultmatch.OnlyRequest, commit), of(faultmatch.Reply, commit), of(faultmatch.Frame, "")}},
		{`{kind: reset, method: [Ledger/Commit, /book, PUT]}`,
			[]arrival{of(faultmatch.Request, commit), of(faultmatch.Request, "POST /book"), of(faultmatch.Request, "PUT /x")},
			[]arrival{of(faultmatch.Request, commit+"ted"), of(faultmatch.Request, "POST /rebook"), of(faultmatch.Frame, "")}},
		{`{kind: partition, between: [us, [eu, ap]]}`,
			[]arrival{bytes("a-us-1", "b-eu-1"), bytes("b-ap-1", "a-us-1")},
			[]arrival{bytes("a-us-1", "b-us-1"), bytes("a-ap-1", "b-eu-1"), bytes("outside", "b-eu-1"), call("a-us-1", "b-eu-1")}},
		{`{kind: partition, cluster: eu}`,
			[]arrival{bytes("a-us-1", "b-eu-1"), bytes("b-eu-1", "a-us-1")},
			[]arrival{bytes("a-eu-1", "b-eu-1"), bytes("a-us-1", "b-ap-1"), bytes("outside", "b-eu-1")}},
		{`{kind: partition, from: eu}`,
			[]arrival{bytes("b-eu-1", "a-us-1")},
			[]arrival{bytes("a-us-1", "b-eu-1"), bytes("a-eu-1", "b-eu-1")}},
		{`{kind: crash, process: ledger, method: Commit}`, []arrival{of(faultmatch.Request, commit)}, []arrival{of(faultmatch.Request, "GET /")}},
		{`{kind: crash, process: ledger}`, nil, []arrival{of(faultmatch.Request, commit)}},
	} {
		for i, a := range slices.Concat(c.hits, c.misses) {
			fired := judgeOf(a.to, rules(t, c.fault)).Arrival(0, a.form, party(a.from), []byte(a.method)) != nil
			if fired != (i < len(c.hits)) {
				t.Errorf("%s on %+v: fired is %v", c.fault, a, fired)
			}
		}
	}
}

// picks lists which of n messages a judge fires on, one a millisecond.
func picks(j *faultmatch.Judge, n int) (picked []int) {
	for i := range n {
		if j.Arrival(int64(i)*1000, faultmatch.Request, party("a"), nil) != nil {
			picked = append(picked, i+1)
		}
	}
	return picked
}

func TestPicking(t *testing.T) {
	for fault, want := range map[string]string{
		`{kind: drop, to: b, nth: 3}`:                 "[3]",
		`{kind: drop, to: b, after: 2ms, for: 3ms}`:   "[3 4 5]",
		`{kind: pause, process: b, nth: 5, for: 3ms}`: "[]",
		`{kind: drop, to: b, probability: 0}`:         "[]",
	} {
		if got := fmt.Sprint(picks(judgeOf("b", rules(t, fault)), 10)); got != want {
			t.Errorf("%s picked %s, want %s", fault, got, want)
		}
	}

	tenth := func(seed int) []int {
		return picks(judgeOf("b", rules(t, fmt.Sprintf(`{kind: drop, to: b, probability: 0.1, seed: %d}`, seed))), 10_000)
	}
	if n := len(tenth(1)); n < 900 || n > 1100 || !slices.Equal(tenth(1), tenth(1)) || slices.Equal(tenth(1), tenth(2)) {
		t.Errorf("a tenth of 10,000 was %d, or did not depend on the seed alone", n)
	}

	plan := rules(t, `{kind: drop, to: b, nth: 1}`, `{kind: drop, to: c}`)
	j := judgeOf("b", plan[:1])
	picks(j, 1)
	if j.Load(plan); len(picks(j, 5)) > 0 {
		t.Error("a new plan began the count again")
	}
}

func TestASeedPicksByTheNameOfTheProcess(t *testing.T) {
	plan := rules(t, `{kind: drop, to: [b, c], probability: 0.5, seed: 7}`)
	first, next, other := picks(judgeOf("b", plan), 100), picks(judgeOf("b", plan), 100), picks(judgeOf("c", plan), 100)
	if !slices.Equal(first, next) || slices.Equal(first, other) {
		t.Errorf("two lives of b picked %v and %v, and c %v", first, next, other)
	}
}

func TestTheNextLifeCountsOn(t *testing.T) {
	plan := rules(t, `{kind: clock, process: b, by: 1s, nth: 1}`, `{kind: drop, to: b, nth: 5}`)
	var counts faultmatch.Counts
	var lives []string
	for _, messages := range []int{3, 0, 3, 9} {
		j := judgeOf("b", plan)
		j.Resume(&counts)
		j.Notice(0)
		lives = append(lives, fmt.Sprint(picks(j, messages), j.Step()/second, j.Counted))
		if j.Resume(&counts); j.Counted {
			counts = j.Counts()
		}
	}
	if got, want := fmt.Sprint(lives), "[[] 1 true [] 1 false [2] 1 true [] 1 false]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestACrashSparesTheNextLife(t *testing.T) {
	j := &faultmatch.Judge{Self: *party("b"), Born: 1}
	j.Load(rules(t, `{kind: crash, process: b}`, `{kind: pause, process: b}`, `{kind: crash, process: b, nth: 1}`))
	if r, _ := j.Notice(2); r != nil || len(picks(j, 3)) > 0 {
		t.Error("it fired in a process born after it")
	}
}

func TestAPauseEndsWithItsFault(t *testing.T) {
	j := judgeOf("b", rules(t, `{kind: pause, process: b, by: 5s, for: 1s}`))
	if j.Notice(0); j.PausedUntil() != second {
		t.Errorf("it lasts %d µs", j.PausedUntil())
	}
}

func TestPausesAndStepsEnd(t *testing.T) {
	j := judgeOf("b", rules(t, `{kind: pause, process: b, for: 2s}`, `{kind: clock, process: b, by: -5s, for: 1h}`))
	tell := func(now int64) (notices []string) {
		for r, ends := j.Notice(now); r != nil; r, ends = j.Notice(now) {
			notices = append(notices, string(faultmatch.Note(make([]byte, faultmatch.MaxNote), r, ends, nil)))
		}
		return append(notices, fmt.Sprint(j.PausedUntil()/second, j.Step()/second))
	}
	got := slices.Concat(tell(second), tell(2*second), tell(3*second))
	j.Load(nil)
	got = append(got, tell(4*second)...)
	want := []string{"pause 2s (fault 1)", "clock step -5s (fault 2)", "3 -5", "3 -5", "end of pause 2s (fault 1)", "0 -5", "end of clock step -5s (fault 2)", "0 0"}
	if !slices.Equal(got, want) {
		t.Errorf("got %q\nwant %q", got, want)
	}
}

func TestAHostKeepsItsPlanUntilItIsClearedOrExpires(t *testing.T) {
	order := func(id uint64, applied int64) []byte {
		b, _ := json.Marshal(Bulletin{Orders: []Order{{Fault: Fault{Kind: "drop", To: "b"}, ID: id, Applied: applied}}})
		return b
	}
	both := Gather(map[string][]byte{"1": order(1, second), "2": order(2, 3*second), "junk": []byte("{")})
	held := both.Plan(nil, 4*second)
	for _, c := range []struct {
		heard Bulletin
		now   int64
		want  int
	}{{both, 4 * second, 2}, {Bulletin{}, 4 * second, 2}, {Bulletin{Cleared: 2 * second}, 4 * second, 1}, {both, 62 * second, 1}, {both, 63 * second, 0}} {
		if got := c.heard.Plan(held, c.now); len(got) != c.want {
			t.Errorf("having heard %+v by %d, it holds %d rules, want %d", c.heard, c.now, len(got), c.want)
		}
	}
}

func TestMistakesHaveLines(t *testing.T) {
	for fault, want := range map[string]string{
		`{kind: dely, to: a}`:                      `unknown kind of fault "dely"`,
		`{kind: delay, to: a}`:                     "needs by",
		`{kind: delay, to: a, by: 200}`:            "not a duration",
		`{kind: delay, to: a, by: -1s}`:            "negative",
		`{kind: drop, too: a}`:                     `unknown field "too"`,
		`{kind: drop, to: {a: b}}`:                 "expected a name",
		`{kind: drop}`:                             "needs from, to",
		`{kind: drop, to: a, probability: 10}`:     "from 0 to 1",
		`{kind: drop, to: a, probability: .nan}`:   "from 0 to 1",
		`{kind: drop, to: a, nth: 0}`:              "counts from 1",
		`{kind: drop, to: a, for: 0s}`:             "last a while",
		`{kind: drop, to: a, after: 24h}`:          "be over within",
		`{kind: crash, from: a}`:                   "needs a process",
		`{kind: partition, between: [us]}`:         "two sides",
		`{kind: partition, to: a, nth: 1}`:         "use drop",
		`{kind: disk, process: a, error: ENOPE}`:   "unknown error",
		`{kind: disk, process: a, method: rename}`: "read, write and sync",
	} {
		_, err := load(t, "faults:\n  - {kind: crash, process: a}\n  - "+fault+"\n")
		if got := fmt.Sprint(err); !strings.Contains(got, "f.yaml:3: ") || !strings.Contains(got, want) {
			t.Errorf("%s gave %q, want line 3 and %q", fault, got, want)
		}
	}
	if _, err := load(t, ""); err == nil {
		t.Error("an empty file was taken")
	}
}

// The judge runs beneath a live service, where a panic would end it.
func FuzzAnyFileIsJudgedSafely(f *testing.F) {
	f.Add(`faults: [{kind: delay, from: "a*?*,", to: [b, "*"], method: "*/x", by: 1s, nth: 1}]`, "a", "GET /x")
	f.Add(`faults: [{kind: partition, between: [a, b]}, {kind: pause, process: b}]`, "", " ")
	f.Fuzz(func(t *testing.T, text, from, method string) {
		faults, err := load(t, text)
		for i := 0; err == nil && i < len(faults); i++ {
			rule := faults[i].Rule(1, 0)
			if rule.Until <= rule.Start || rule.Until > (Longest+travel).Microseconds() {
				t.Fatalf("%v is in force from %d until %d", faults[i], rule.Start, rule.Until)
			}
			j := judgeOf("b", []abi.Rule{rule})
			j.Arrival(0, faultmatch.Request, party(from), []byte(method))
			j.Notice(0)
		}
	})
}

func BenchmarkArrival(b *testing.B) {
	j := judgeOf("ledger-eu-1", rules(b, `{kind: delay, from: booking-us-1, to: "ledger-*", method: Commit, by: 1s, probability: 0.1}`))
	from, method := party("booking-us-1"), []byte("/larkspur.Ledger/Commit")
	for b.Loop() {
		j.Arrival(0, faultmatch.Request, from, method)
	}
}

func TestASecondDocumentIsNotIgnored(t *testing.T) {
	const one = "---\nfaults: [{kind: crash, process: a}]\n"
	if _, err := load(t, one+"---\n"); err != nil {
		t.Error(err)
	}
	if _, err := load(t, one+one); err == nil || !strings.Contains(err.Error(), ":4: this is a second document") {
		t.Errorf("got %v", err)
	}
}
