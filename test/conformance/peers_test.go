package conformance

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestAPeerIsListedThoughItsAddressWasNeverAskedFor(t *testing.T) {
	t.Parallel()
	sockets.build(t)
	r := record(t, unhurried)
	r.start("raw", sockets.shimmed.path(t), "unasked")
	r.wait(0)
	w := r.finish()
	for i := 1; i <= 10; i++ {
		if !slices.ContainsFunc(w.Outside, func(peer string) bool { return strings.HasPrefix(peer+":", fmt.Sprint("127.0.1.", i, ":")) }) {
			t.Errorf("127.0.1.%d is not among the peers %v", i, w.Outside)
		}
	}
	r.checksAndReplays(w)
}
