package verdicts

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

func TestAScratchCopyDecidesARaceInAStore(t *testing.T) {
	f := newStoreFleet(t, time.Second)
	pairs := []*pair{{path: "/insert", wrong: true}, {path: "/pq-tls", wrong: true}, {path: "/timeout", wrong: true}, {path: "/script", wrong: true}}
	f.warmUp(pairs)
	began := time.Now()
	f.stagePairs(pairs)

	// An unrecorded program writes after this race, and before its delayed request. No recorded answer shows that.
	disturbed, disturbedFrom := &pair{path: "/trigger", wrong: true}, time.Now()
	f.stagePairs([]*pair{disturbed})
	f.client("psql", "-d", "races", "-c", "delete from totals")
	disturbed.took = time.Since(disturbedFrom) + f.pause/2
	window := f.pullPairs(began, append(pairs, disturbed))
	f.ok("down", "--dir", "fleet")

	dump, err := os.ReadFile(f.live + "/dump.sql")
	f.must(err)
	f.must(os.WriteFile(f.live+"/other.sql", fmt.Appendf(dump, "insert into public.bookings (key) values ('%s');\n", pairs[0].key), 0o644))
	f.must(os.WriteFile(f.scratchFile("other"), fmt.Appendf(nil, "stores: [{address: %q, kind: postgres, dump: other.sql}]", f.at(5432)), 0o644))
	before := f.fingerprint()

	for _, c := range []struct {
		*pair
		file, verdict, words string
	}{
		{pairs[0], "wal", "cured", ""},
		{pairs[1], "dump", "cured", ""},
		{pairs[2], "wal", "cured", ""},
		{pairs[3], "wal", "cured", ""},
		{disturbed, "wal", "inconclusive", "an unrecorded program wrote to totals"},
		{pairs[0], "other", "inconclusive", `does not give the recorded answer to "select count(*) from bookings`},
	} {
		if o, _ := f.rerun(window, c.file, c.pair, f.reverse(c.pair)); o.Verdict != c.verdict || !strings.Contains(o.Reason, c.words) {
			t.Errorf("%s with %s gives %+v; want %s, and %q", c.path, c.file, o, c.verdict, c.words)
		}
	}
	if after := f.fingerprint(); after != before {
		t.Errorf("the reruns changed a backup or a live store, from\n%s\nto\n%s", before, after)
	}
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
