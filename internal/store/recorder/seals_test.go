package recorder

import (
	"context"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
)

func TestTimeIsJudgedThoughItsCallerGaveUpWhileTheRecorderWasBusy(t *testing.T) {
	judged, proceed := make(chan int64, 2), make(chan struct{})
	r := &recorder{Options: Options{Config: &config.Config{}}, seals: sealQueue{asked: make(chan struct{}, 1)}}
	r.Judge = func(_ context.Context, _ *client.Fleet, _ config.Recording, from, _ int64) error {
		judged <- from
		<-proceed
		return nil
	}
	go r.evaluateSeals(t.Context())
	go func() { _, _ = r.Seal(t.Context(), &api.SealRequest{From: 1, To: 2}) }()
	<-judged
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := r.Seal(gone, &api.SealRequest{From: 5, To: 6}); err == nil {
		t.Error("the second call returned before it was judged")
	}
	close(proceed)
	select {
	case <-judged:
	case <-time.After(time.Minute):
		t.Error("the second request was dropped")
	}
}

func TestALongStretchDoesNotHoldUpNewSeals(t *testing.T) {
	const hour = int64(time.Hour / time.Microsecond)
	r := &recorder{Options: Options{Config: &config.Config{}}, seals: sealQueue{asked: make(chan struct{}, 1)}}
	var judged, beforeNew seal.Stretches
	var later *sealBatch
	r.Judge = func(_ context.Context, _ *client.Fleet, _ config.Recording, from, to int64) error {
		if later == nil {
			later = r.seals.add(seal.Stretch{From: 3 * hour, To: 3*hour + 1})
		}
		if from == 3*hour {
			beforeNew = judged.With()
		}
		judged = judged.With(seal.Stretch{From: from, To: to})
		return nil
	}
	go r.evaluateSeals(t.Context())
	<-r.seals.add(seal.Stretch{From: 1, To: 2 * hour}).done
	<-later.done
	if len(judged.Around(1, 2*hour)) > 0 || len(beforeNew.Within(hour/2, 2*hour)) > 0 {
		t.Errorf("it judged %v, and %v of that before the new time", judged, beforeNew)
	}
}
