package worker

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/task"
)

// askBoth calls an offer with 0 and 1 at once, and returns each answer and error.
var askBoth = task.Define("test.ask", func(ctx context.Context, env *task.Env, offer task.Offer[int, string]) (got [2]string, _ error) {
	var asking sync.WaitGroup
	for i := range got {
		asking.Go(func() { got[i] = fmt.Sprintln(offer.Ask(ctx, env, i)) })
	}
	asking.Wait()
	return got, nil
})

func TestATaskCallsItsCommandAndNoCallWaitsForAnother(t *testing.T) {
	f := startFleet(t)
	startWorker(t, f, "w1", "0.8")
	d := connect(t, f, "0.8")
	asked := [2]chan struct{}{make(chan struct{}), make(chan struct{})}
	var once [2]sync.Once
	offer := task.NewOffer(d, func(_ context.Context, i int) (string, error) {
		once[i].Do(func() { close(asked[i]) })
		if <-asked[1-i]; i == 1 {
			return "", errors.New("there is no such piece")
		}
		return "a piece", nil
	})
	for worker := task.Here; worker == task.Here; { // a stalled machine may have it run where it was dealt
		must.Do(t, askBoth.Run(t.Context(), d, []task.Task[task.Offer[int, string]]{{Args: offer}}, task.Hooks[[2]string]{Done: func(_ int, got [2]string, on string) error {
			if worker = on; got != [2]string{"a piece <nil>\n", " there is no such piece\n"} {
				return fmt.Errorf("%s got %q", on, got)
			}
			return nil
		}}))
	}
}
