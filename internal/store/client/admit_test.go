package client

import (
	"context"
	"testing"
	"testing/synctest"
)

func TestCallsDoNotPileUpAtAFrozenRecorder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := new(Cluster)
		for _, name := range []string{"a", "b", "frozen"} {
			c.Recorders = append(c.Recorders, &Recorder{Name: name, calls: make(chan struct{}, agentCalls)})
		}
		thawed, reached := make(chan struct{}), 0
		call := func(_ context.Context, r *Recorder) (string, error) {
			if r.Name == "frozen" {
				reached++
				<-thawed
			}
			return r.Name, nil
		}
		for range 5 * agentCalls {
			if _, err := gather(t.Context(), c, call); err != nil {
				t.Fatal(err)
			}
			synctest.Wait()
		}
		if reached != agentCalls {
			t.Errorf("%d calls wait for the frozen recorder, not %d", reached, agentCalls)
		}
		close(thawed)
		synctest.Wait()
		if answers, err := gather(t.Context(), c, call); len(answers) != 3 {
			t.Errorf("once it had thawed, %d answered: %v", len(answers), err)
		}
	})
}
