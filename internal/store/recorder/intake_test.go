package recorder

import (
	"context"
	"testing"
	"testing/synctest"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
)

func TestLargeCallsWaitAndSmallOnesDoNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in := newIntake()
		admit := func(size int64) func() { return must.Get(in.admit(t.Context(), size)) }
		done := admit(2 * intakeBytes)
		admit(smallCall)()
		admitted := make(chan func(), 1)
		go func() { admitted <- admit(smallCall + 1) }()
		if synctest.Wait(); len(admitted) > 0 {
			t.Error("a large call was admitted with no room for it")
		}
		done()
		(<-admitted)()
	})
}

// A host that sends its bodies slowly holds its places for as long as a call may take.
func TestOneCallerCannotFillTheIntake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, admitted := newIntake(), make(chan string, 4)
		for _, host := range []string{"slow", "slow", "other", "third"} {
			ctx := context.WithValue(t.Context(), callerKey{}, config.Caller{Name: host})
			go func() {
				_, _ = in.admit(ctx, intakeBytes) // it fails only once the test has ended
				admitted <- host
			}()
			synctest.Wait()
		}
		if len(admitted) != 2 || <-admitted != "slow" || <-admitted != "other" {
			t.Error("want one call of each of the first two hosts, which fill it")
		}
	})
}
