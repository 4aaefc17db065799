package recorder

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
)

func TestLargeCallsWaitAndSmallOnesDoNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in := newIntake()
		admit := func(size int64) func() { return in.admit(httptest.NewRecorder(), &http.Request{ContentLength: size}) }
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
