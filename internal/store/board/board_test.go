package board

import (
	"testing"

	"reprise.dev/reprise/internal/store/api"
)

func TestProlongingWakesNobodyButIsPassedOn(t *testing.T) {
	b := New(func() int64 { return 1 })
	var seen api.WatchRequest
	for i, c := range []struct {
		value   string
		expires int64
		wakes   bool
	}{{"a", 2 * urgentWithin, true}, {"a", 3 * urgentWithin, false}, {"b", 4 * urgentWithin, true}, {"b", 5, true}, {"b", 6, true}} {
		changed, woke := b.Changed(), false
		b.Post(&api.Notice{Key: "k", Value: []byte(c.value), Posted: int64(i), Expires: c.expires})
		select {
		case <-changed:
			woke = true
		default:
		}
		news := b.News(&seen)
		if seen.Board, seen.Seen = news.Board, news.Seen; woke != c.wakes || len(news.Notices) != 1 {
			t.Errorf("%+v: woke is %v, and the news is %v", c, woke, news)
		}
	}
}
