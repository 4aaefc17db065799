//go:build root

package promises

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise.dev/promises/fact"
)

// A5: a quiet fleet runs three times, three hours apart. The first run is pinned.
// The second must expire and leave every disk, though it fills no pack. The audit log must lose nothing.
func TestKnownFaultExpiredDataIsDeleted(t *testing.T) {
	const payload, sweep = 8 << 20, 60 * 200 * time.Millisecond
	f := up(t, []string{"us-1a", "eu-1a", "ap-1a"}, object{"keep_for": "1m", "cut_every": "200ms"})
	time.Sleep(epoch)
	pinned := f.awaitWhole()[0]
	if o := f.ask(append([]string{"pin", "add", "incident"}, pinned.flags()...)...); o.code != 0 {
		t.Fatal(o)
	}
	if _, o := f.pull(pinned); o.code != 0 {
		t.Fatal(o)
	}
	logged := f.auditLog("pull")

	f.restartLater(3 * time.Hour)
	for range payload >> 16 { // nothing compresses these, and a witness reads at least the start of each
		noise := make([]byte, 1<<16)
		rand.Read(noise)
		response, err := http.Post("http://"+fact.Hop{Witness: f.address("us-1a"), Via: "http"}.Address(), "", bytes.NewReader(noise))
		must(t, err)
		must(t, response.Body.Close())
	}
	recorders := f.nodes(func(n node) bool { return n.Kind == "recorder" && n.Cluster == "us" })
	expiring := f.sealedAfter(now().Add(3*time.Hour + epoch))
	var before []int64
	for _, n := range recorders {
		before = append(before, storedBytes(n))
	}

	f.restartLater(6 * time.Hour)
	f.sealedAfter(now().Add(6 * time.Hour))
	for i, n := range recorders {
		if !within(healing+sweep, func() bool { return storedBytes(n) < before[i]-payload/2 }) {
			t.Errorf("GROWTH: %s held %d bytes, of which %d expired hours ago, and holds %d", n.Name, before[i], payload, storedBytes(n))
		}
		f.count("bytes deleted", int(before[i]-storedBytes(n)))
	}
	if _, o := f.pull(span{From: expiring.To.Add(-time.Second), To: expiring.To}); o.code == 0 || !strings.Contains(o.stderr, "expired") {
		t.Errorf("PASSED OFF: this has expired: %v", o)
	}
	if w, o := f.pull(pinned); o.code != 0 {
		t.Errorf("LOST: %v is pinned: %v", pinned, o)
	} else {
		f.audit(w, nil)
	}
	if later := f.auditLog("pull"); len(logged) == 0 || !slices.Contains(later, logged[0]) {
		t.Errorf("LOST: the audit log had %v, and has %v", logged, later)
	}
}

// restartLater stops the fleet, and starts it as though time had passed: wall clocks and monotonic
// clocks are both ahead of the true time. The time namespace needs root.
func (f *fleet) restartLater(ahead time.Duration) {
	f.note("restart later", ahead)
	f.down()
	for _, cluster := range f.topology["clusters"].([]object) {
		cluster["clock_offset"] = ahead.String()
	}
	seconds := fmt.Sprint(int(ahead.Seconds()))
	must(f.T, build("unshare", "--time", "--monotonic", seconds, "--boottime", seconds, "--fork",
		*reprise, "up", f.write("topology.yaml", f.topology), "--dir", f.standIn()))
}

// sealedAfter waits for a sealed span that ends after an instant of the fleet's time.
func (f *fleet) sealedAfter(t time.Time) span {
	var spans []span
	var i int
	if !within(healing, func() bool {
		spans = f.spans()
		i = slices.IndexFunc(spans, func(s span) bool { return s.State == "sealed" && s.To.After(t) && s.length() > time.Second })
		return i >= 0
	}) {
		f.Fatalf("NO HEALING: nothing is sealed after %s: %v", show(t), spans)
	}
	return spans[i]
}

// storedBytes is the size of a recorder's files, but for its etcd's.
func storedBytes(n node) (total int64) {
	_ = filepath.WalkDir(n.DataDir, func(path string, e fs.DirEntry, err error) error {
		if err != nil { // it has just been deleted
			return nil
		}
		if info, err := e.Info(); err == nil && !strings.Contains(path[len(n.DataDir):], "etcd") {
			total += info.Size()
		}
		return nil
	})
	return total
}
