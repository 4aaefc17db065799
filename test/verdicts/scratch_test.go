package verdicts

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestAScratchCopyDecidesARaceInAStore(t *testing.T) {
	f := newStoreFleet(t, time.Second)
	var pairs []*pair
	for _, path := range []string{"/insert", "/pq-tls", "/timeout", "/script", "/guarded"} {
		pairs = append(pairs, &pair{path: path, wrong: true})
	}
	disturbed := &pair{path: "/trigger", wrong: true}
	var window string
	f.eventually("a recording holds every race, with room to spare", func() bool {
		f.warmUp(pairs)
		f.tool("redis-cli", "-h", f.host, "-a", "secret", "save")
		began := time.Now()
		time.Sleep(near / 4) // as in recordCalmly
		f.stagePairs(pairs)
		time.Sleep(2 * f.pause) // for their delayed requests to end before the write below

		// An unrecorded program writes after this race, and before its delayed request. No recorded answer shows that.
		disturbedFrom := time.Now()
		f.stagePairs([]*pair{disturbed})
		f.client("psql", "-d", "races", "-c", "delete from totals")
		disturbed.took = time.Since(disturbedFrom) + f.pause/2
		all := append(pairs, disturbed)
		window = f.pullPairs(began, all)
		return f.isCalm(window) && !slices.ContainsFunc(all, f.isClose)
	})
	f.ok("down", "--dir", "fleet")

	dump, err := os.ReadFile(f.live + "/dump.sql")
	f.must(err)
	f.must(os.WriteFile(f.live+"/other.sql", fmt.Appendf(dump, "insert into public.bookings (key) values ('%s');\n", pairs[0].key), 0o644))
	f.must(os.WriteFile(f.scratchFile("other"), fmt.Appendf(nil, "stores: [{address: %q, kind: postgres, dump: other.sql, only_recorded_clients: true}]", f.at(5432)), 0o644))
	before := f.fingerprint()

	for _, c := range []struct {
		*pair
		file, verdict, words string
	}{
		{pairs[0], "wal", "cured", ""},
		{pairs[1], "wal", "cured", ""},
		{pairs[2], "wal", "cured", ""},
		{pairs[3], "wal", "cured", ""},
		{pairs[4], "wal", "cured", ""},
		{pairs[4], "no snapshot", "inconclusive", "have expired"},
		{disturbed, "wal", "inconclusive", "an unrecorded program wrote to totals"},
		{pairs[0], "other", "inconclusive", `does not give the recorded answer to "select count(*) from bookings`},
	} {
		if o, _ := f.rerun(window, c.file, c.pair, f.reverse(c.pair)); o.Verdict != c.verdict || !strings.Contains(o.Reason, c.words) {
			t.Errorf("%s with %s gives %+v; want %s, and %q", c.path, c.file, o, c.verdict, c.words)
		}
	}
	_, said, code := f.run(f.rerunArgs(window, "declared", disturbed, f.reverse(disturbed), "refused")...)
	if code != 1 || !strings.Contains(said, "contradicts only_recorded_clients") {
		t.Errorf("a declaration that the WAL contradicts exits %d: %s", code, said)
	}
	if after := f.fingerprint(); after != before {
		t.Errorf("the reruns changed a backup or a live store, from\n%s\nto\n%s", before, after)
	}
}

// isClose reports whether a stall has put a pair's second request near to either end of the first's pause, as the window has them.
func (f *storeFleet) isClose(p *pair) bool {
	return (p.second.Time.Sub(p.first.Time) - f.gap(p)).Abs() > f.pause/4
}

// fingerprint describes the backups, and what the live stores hold.
func (f *storeFleet) fingerprint() string {
	script := `find base archive dump.sql dump.rdb -printf '%p %s %C@\n' | sort | cksum
		$0/psql -h $PWD -U owner -d races -Atc 'select count(*) from bookings' -c 'select sum(balance) from accounts'
		redis-cli -h $1 -a secret --no-auth-warning info persistence | grep changes`
	cmd := exec.Command("sh", "-ec", script, f.bin, f.host)
	cmd.Dir = f.live
	out, err := cmd.CombinedOutput()
	if err != nil {
		f.Fatalf("%v: %s", err, out)
	}
	return string(out)
}
