package api

import (
	"errors"
	"testing"
	"time"
)

func TestAnOpenWatchIsCurrentOnlyAsFarAsReadsSucceedAndKubeletsHaveRetried(t *testing.T) {
	at := func(seconds int) time.Time { return time.Unix(int64(seconds), 0) }
	f := freshness{watching: at(1), probes: true}
	for now := 2; now < 100; now++ {
		const lost, back = 30, 60
		var err error
		if lost <= now && now < back {
			err = errors.New("etcdserver: request timed out")
		}
		f.heard(at(now), at(now), err)
		want := at(now).Add(-Lag)
		if lost <= now && !at(now).After(at(back).Add(kubeletRetry)) {
			want = at(lost - 1).Add(-Lag)
		}
		if got := f.through(at(now)); now > 5 && !got.Equal(want) {
			t.Fatalf("at %d s it is current through %d s, want %d s", now, got.Unix(), want.Unix())
		}
	}
	if got := f.through(at(200)); !got.Equal(at(99)) {
		t.Errorf("while a read hangs, it is current through %d s", got.Unix())
	}
}
