package recorder

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/client"
)

func (s *results) held() (names []string) {
	for _, path := range must.Get(filepath.Glob(filepath.Join(s.dir, "*", "*"))) {
		names = append(names, filepath.Base(path))
	}
	return names
}

func TestResultsKeepWithinTheirBudgetAcrossRestarts(t *testing.T) {
	const most = 10
	dir, result := t.TempDir(), make([]byte, resultBlock)
	s := new(results)
	for i := range 50 {
		if i%3 == 0 {
			s = new(results)
			s.open(dir)
		}
		must.Do(t, s.put(fmt.Sprint(i), result, most*2*resultBlock))
		_, recent := s.get(fmt.Sprint(max(0, i-most/2)))
		if held := s.held(); len(held) > most || recent != nil {
			t.Fatalf("after result %d it holds %v", i, held)
		}
	}
	if s.expire(time.Hour, 0); s.put("more", result, 0) == nil || s.held() != nil {
		t.Errorf("with no room left for recorded data, it holds %v", s.held())
	}
}

func TestNoResultOutlastsKeepFor(t *testing.T) {
	s, budget := new(results), int64(1<<30)
	s.open(t.TempDir())
	must.Do(t, s.put("first", nil, budget))
	if s.expire(time.Hour, budget); len(s.held()) != 1 {
		t.Fatal("a new result has expired")
	}
	earlier := time.Now().Add(-31 * time.Minute)
	s.since = earlier
	s.expire(time.Hour, budget)
	must.Do(t, s.put("second", nil, budget))
	must.Do(t, os.Chtimes(s.generation("old"), earlier, earlier))
	if s.expire(time.Hour, budget); fmt.Sprint(s.held()) != "[second]" {
		t.Errorf("it holds %v", s.held())
	}
}

func TestEachCommandsTasksCountOnce(t *testing.T) {
	var d demands
	d.note(client.Demand{Job: "a", Tasks: 5})
	d.note(client.Demand{Job: "b", Tasks: 7})
	if tasks, scaled := d.note(client.Demand{Job: "a", Tasks: 2}); tasks > 9 || tasks < 2 || scaled { // b's may have lapsed in a stall
		t.Errorf("%d tasks are waiting; scaled: %v", tasks, scaled)
	}
	d.byJob["b"] = demand{7, time.Now().Add(-2 * demandLife)}
	d.note(client.Demand{Job: "a"})
	if tasks, scaled := d.note(client.Demand{Scaler: true}); tasks != 0 || !scaled {
		t.Errorf("%d tasks are waiting; scaled: %v", tasks, scaled)
	}
}
