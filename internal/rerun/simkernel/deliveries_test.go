package simkernel

import (
	"testing"
	"time"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

func TestAnOutsideClientWaitsWhileAnItemOfItsStreamIsHeld(t *testing.T) {
	const call = 5 << 32
	for _, c := range []struct {
		size  int
		next  uint64 // the place of the next delivery
		waits bool
	}{{32 << 10, call + 2, true}, {100, call + 2, false}, {32 << 10, 7<<32 + 1, false}} {
		life := lifeOf("server", "h")
		life.Deliveries = []baseline.Delivery{{Place: baseline.Place{Conn: 1, Stream: c.next}}}
		w, ps := changed(life)
		s := &socket{owner: ps[0], kind: abi.Stream, inbox: []*frame{{at: ms, bytes: make([]byte, c.size)}}}
		s.talk = &talk{socket: s, script: new(baseline.Opening)}
		ps[0].descriptors[3] = s
		item := abi.Record{Kind: abi.Deliver, Op: abi.OpDeliver, FD: 3, Conn: 1, Stream: call + 1}
		if err := ps[0].delay(&item, Delay{By: 50 * time.Millisecond}); err != nil {
			t.Fatal(err)
		}
		if waits, listed := s.firstInput() >= 50*ms, w.assumes("flow control"); waits != c.waits || listed != c.waits {
			t.Errorf("%+v: it waits: %v; listed: %v", c, waits, listed)
		}
	}
}

func TestWhatTheHooksGuessOfAHeldRequestIsAssumed(t *testing.T) {
	for guess, words := range map[abi.Guess]string{
		abi.LateCancel: "gave up", abi.OutlastsStop: "draining", abi.OutlastsIdle: "stay open", abi.PromptCancel: "more time", abi.EarlyStart: "began before",
	} {
		w, ps := changed(lifeOf("a", "h"))
		ps[0].leave(0, "")
		q := &Question{Record: abi.Record{Op: abi.OpGuess}}
		q.Args[0] = uint64(guess)
		if ps[0].model(ms, q); !w.assumes(words) {
			t.Errorf("after guess %d, the rerun assumes nothing with %q", guess, words)
		}
		if isGuess := len(ps[0].guesses()) > 0; isGuess != (guess != abi.LateCancel) {
			t.Errorf("after guess %d, that no verdict can rest on it is %v", guess, isGuess)
		}
	}
}
