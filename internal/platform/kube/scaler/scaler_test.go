package scaler

import (
	"testing"
	"time"
)

func TestWorkersComeAtOnceAndGoOnlyAfterAnIdleTime(t *testing.T) {
	s, began, replicas := &Scaler{Policy: Policy{Max: 4, Idle: 10 * time.Minute}}, time.Now(), 2
	for _, step := range []struct{ minute, tasks, want int }{
		{0, 0, 2}, // another controller may have just started them
		{10, 0, 0},
		{11, 1, 1},
		{12, 5000, 4},
		{13, 40, 4},
		{21, 0, 4},
		{22, 0, 2},
		{23, 0, 0},
	} {
		if replicas = s.decide(began.Add(time.Duration(step.minute)*time.Minute), replicas, step.tasks, true); replicas != step.want {
			t.Fatalf("%+v: got %d", step, replicas)
		}
	}
	if s.Min = 1; s.decide(began.Add(time.Hour), 0, 0, false) != 1 || s.lackSince.IsZero() {
		t.Error("the least number is not kept, or its lack is not noticed")
	}
	if got := s.decide(began.Add(time.Hour), 9, 5000, true); got != 4 || !s.lackSince.IsZero() {
		t.Errorf("with more than the most: %d", got)
	}
}
