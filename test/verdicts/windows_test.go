package verdicts

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// A mention is an event as find and history list it.
type mention struct {
	ID, Kind, Process string
	Linking           bool
}

// holding returns the ids of the events that hold the text, in a fixed order.
func holding(events []mention) (ids []string) {
	for _, e := range events {
		if !e.Linking {
			ids = append(ids, e.ID)
		}
	}
	slices.Sort(ids)
	return ids
}

// stageOrders makes one request for each order, to either front, with its id plain or escaped.
func (f *fleet) stageOrders(dice *rand.Rand, orders []string) {
	ways := []string{"pool", "grpc", "http2", "children", "retry"}
	for _, i := range dice.Perm(len(orders)) {
		id := strings.ReplaceAll(orders[i], "-", []string{"-", "%2D"}[dice.IntN(2)])
		f.call("GET", 7001+dice.IntN(2), fmt.Sprintf("/%s?id=%s&key=k", ways[dice.IntN(len(ways))], id))
	}
}

func (f *fleet) deleteCache() {
	var cache string
	_ = filepath.WalkDir(f.dir+"/fleet", func(path string, _ fs.DirEntry, _ error) error { // other files come and go
		if strings.HasSuffix(path, ".frames") {
			cache = filepath.Dir(path)
		}
		return nil
	})
	f.must(os.Rename(cache, f.dir+"/deleted"))
}

func TestWholeLazyAndCachelessWindowsGiveTheSameAnswers(t *testing.T) {
	const seed, gap = 54, 500 * time.Millisecond
	f, dice := newFleet(t), rand.New(rand.NewPCG(seed, 0))
	orders := []string{"order-alpha", "order-bravo", "order-charlie", "4815162342"}
	f.upDesks(nil)
	from := time.Now()
	f.pull("before", from, from.Add(time.Second), "--partial")
	around := time.Now().UTC().Format(time.RFC3339Nano)
	f.stageOrders(dice, orders)
	f.pull("silence", time.Now(), time.Now().Add(12*gap), "--partial")
	f.stageOrders(dice, orders) // their late retries
	f.call("GET", 7001, "/finish")
	f.call("GET", 7002, "/finish")
	to := time.Now().Add(time.Second)
	_, in := f.newTraceJudge(f.pull("whole", from, to, "--partial"))

	truth := map[string][]string{}
	for _, order := range orders {
		found := list[mention](f, "find", "whole", order)
		truth[order] = holding(found)
		deliveries := slices.DeleteFunc(found, func(m mention) bool { return m.Kind != "deliver" })
		if len(deliveries) != 2 && !hasHoles(in) {
			t.Errorf("%s was requested twice, and find has %v", order, deliveries)
		}
	}
	type lack struct {
		Level    string
		From, To time.Time
	}
	// agrees excuses only an answer that lists a gap in the story's time, or names what was not scanned.
	agrees := func(order string, where ...string) (whole bool) {
		h := list[struct {
			Events     []mention
			Missing    []lack
			Unfinished []string
		}](f, append([]string{"history", "--around", around, "--gap", gap.String()}, where...)...)[0]
		isHole := func(l lack) bool { return l.Level == "missing" && l.From.Before(to) && l.To.After(from) }
		whole = !hasHoles(in) && !slices.ContainsFunc(h.Missing, isHole) && !strings.Contains(fmt.Sprint(h.Unfinished), "could scan")
		if got := holding(h.Events); !whole {
			t.Logf("history %v lacks %v, and says %q", where, h.Missing, h.Unfinished)
		} else if !slices.Equal(got, truth[order]) {
			t.Errorf("history %v has %v, and find has %v", where, got, truth[order])
		}
		return whole
	}
	for _, order := range orders {
		agrees(order, "whole", order)
		if !agrees(order, order, "-o", "lazy-"+order) {
			continue
		}
		if got := holding(list[mention](f, "find", "lazy-"+order, order)); !slices.Equal(got, truth[order]) {
			t.Errorf("%s is in %v of its lazy window, and in %v of the whole one", order, got, truth[order])
		}
	}
	f.deleteCache()
	for _, order := range orders {
		agrees(order, order, "-o", "cacheless-"+order)
	}
}
