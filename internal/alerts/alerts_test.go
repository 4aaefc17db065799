package alerts

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/store/retention"
)

type fleet struct {
	pins    map[string]catalog.Pin
	failure error
	offset  time.Duration
	limit   time.Duration // as the recorders', if it is not 0
	cutOff  error         // that of a second cluster
}

func (f *fleet) PresentOffset(context.Context) (time.Duration, bool) { return f.offset, true }

func (f *fleet) list() []catalog.Pin { return slices.Collect(maps.Values(f.pins)) }

func (f *fleet) ReachablePins(context.Context) (_ []catalog.Pin, unsure, unread error) {
	return f.list(), nil, f.cutOff
}

func (f *fleet) Pin(_ context.Context, name string, from, to int64) error {
	counted := []retention.Pin{{From: from, To: to}}
	for _, p := range f.pins {
		if pin := (retention.Pin{Name: p.Name, From: p.From, To: p.To}); pin.ForAlert() {
			counted = append(counted, pin)
		}
	}
	switch old, taken := f.pins[name]; {
	case f.failure != nil:
		return f.failure
	case taken && (old.From != from || old.To != to):
		return errors.New("the pin is for another window")
	case f.limit > 0 && retention.Cost(counted, config.DefaultRecording().PinMargin().Microseconds()) > f.limit.Microseconds():
		return errors.Join(errors.New(retention.OverLimit), f.cutOff)
	}
	f.pins[name] = catalog.Pin{Name: name, From: from, To: to}
	return f.cutOff
}

func (f *fleet) Unpin(_ context.Context, name string) error {
	delete(f.pins, name)
	return nil
}

func TestAlertsArePinnedOnceAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fleet{pins: map[string]catalog.Pin{"by hand": {Name: "by hand"}}}
		r := &Receiver{Pins: f, Token: "secret", Settings: config.Recording{KeepFor: time.Hour}, KeepFor: 24 * time.Hour, Log: slog.New(slog.DiscardHandler)}
		alert := func(name string, ago time.Duration) string {
			return fmt.Sprintf(`{"labels": {"alertname": %q}, "startsAt": %q}`, name, time.Now().Add(-ago).Format(time.RFC3339Nano))
		}
		post := func(want int, token string, alerts ...string) {
			t.Helper()
			request, reply := httptest.NewRequest("POST", "/alerts", strings.NewReader(`{"alerts": [`+strings.Join(alerts, ",")+`]}`)), httptest.NewRecorder()
			request.Header.Set("Authorization", "Bearer "+token)
			if r.ServeHTTP(reply, request); reply.Code != want {
				t.Errorf("%v gets %d, want %d: %s", alerts, reply.Code, want, reply.Body)
			}
		}
		wantPins := func(want ...string) {
			t.Helper()
			if got := slices.Sorted(maps.Keys(f.pins)); !slices.Equal(got, want) {
				t.Errorf("the pins are %q, want %q", got, want)
			}
		}

		post(http.StatusUnauthorized, "guess", alert("A", 0))
		post(http.StatusBadRequest, "secret", "{")
		post(http.StatusBadRequest, "secret", alert("A", -time.Hour))
		post(http.StatusOK, "secret", alert("Lasting", 2*time.Hour))
		f.failure = errors.New("no quorum")
		post(http.StatusServiceUnavailable, "secret", alert("A", 0))
		wantPins("by hand")

		f.failure = nil
		post(http.StatusOK, "secret", alert("Double booking", 0), alert("Double booking", 0), alert("Slow", 10*time.Minute))
		post(http.StatusOK, "secret", alert("Slow", 10*time.Minute))
		const latest = "alert/Double-booking/2000-01-01T00:00:00Z"
		wantPins(latest, "alert/Slow/1999-12-31T23:50:00Z", "by hand")
		if p := f.pins[latest]; p.From != time.Now().Add(-Before).UnixMicro() || p.To != time.Now().Add(After).UnixMicro() {
			t.Errorf("the pin is %+v", p)
		}

		time.Sleep(r.KeepFor - time.Minute)
		must.Do(t, r.Expire(t.Context()))
		wantPins(latest, "by hand")
	})
}

// notify posts some alerts to a new receiver with the default settings, and returns the status of its answer.
func (f *fleet) notify(alerts ...string) int {
	r := &Receiver{Pins: f, Token: "secret", Settings: config.DefaultRecording(), KeepFor: 14 * 24 * time.Hour, LongestFor: time.Hour, Log: slog.New(slog.DiscardHandler)}
	request, reply := httptest.NewRequest("POST", "/alerts", strings.NewReader(`{"alerts": [`+strings.Join(alerts, ",")+`]}`)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer secret")
	r.ServeHTTP(reply, request)
	return reply.Code
}

func firedAt(at time.Time, pending string) string {
	return fmt.Sprintf(`{"labels": {"alertname": "Slow"}, "annotations": {"for": %q}, "startsAt": %q}`, pending, at.Format(time.RFC3339))
}

func TestAPinBeginsBeforeTheRulesFor(t *testing.T) {
	now := time.Now().Truncate(time.Second)
	for annotation, pending := range map[string]time.Duration{"30m": 30 * time.Minute, "1d": 24 * time.Hour, "0s": 0, "": time.Hour, "the ledger team": time.Hour} {
		f := &fleet{pins: map[string]catalog.Pin{}}
		f.notify(firedAt(now, annotation))
		if p := f.pins[Alert{Name: "Slow", At: now.UTC()}.pinName()]; p.From != now.Add(-pending-Before).UnixMicro() {
			t.Errorf("with for: %q, the pins are %+v", annotation, f.pins)
		}
	}
}

func TestABadAlertDoesNotCostItsGroup(t *testing.T) {
	f := &fleet{pins: map[string]catalog.Pin{}}
	if status := f.notify(firedAt(time.Now().Add(time.Hour), ""), `{"startsAt": "noon"}`, firedAt(time.Now(), "")); status != http.StatusOK || len(f.pins) != 1 {
		t.Errorf("the answer is %d, and the pins are %+v", status, f.pins)
	}
}

// Each alert costs an hour: its 6 minutes pending, 20 around those, and a margin of 17 on each side.
func TestTheOldestAlertMakesRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, first := &fleet{pins: map[string]catalog.Pin{"by hand": {Name: "by hand", To: 70 * time.Hour.Microseconds()}}, limit: 72 * time.Hour}, time.Now()
		for range 72 {
			f.notify(firedAt(time.Now(), "6m"))
			time.Sleep(time.Hour + time.Second)
		}
		for range 2 {
			f.notify(firedAt(time.Now(), "6m"))
		}
		alerts := Of(f.list())
		if len(f.pins) != 73 || len(alerts) != 72 || !alerts[0].At.Equal(time.Now()) || alerts[71].At.Equal(first) {
			t.Errorf("there are %d pins, of which these are for alerts: %v", len(f.pins), alerts)
		}
	})
}

func TestAnAlertIsPinnedInTheFleetsTime(t *testing.T) {
	for _, offset := range []time.Duration{-48 * time.Hour, 48 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			f := &fleet{pins: map[string]catalog.Pin{}, offset: offset}
			r := &Receiver{Pins: f, Settings: config.Recording{KeepFor: time.Hour}, KeepFor: 24 * time.Hour}
			must.Do(t, r.pin(t.Context(), []firing{{Alert: Alert{Name: "A", At: time.Now()}}}))
			must.Do(t, r.Expire(t.Context()))
			fired := time.Now().Add(offset)
			pins := f.list()
			if len(pins) != 1 || pins[0].From != fired.Add(-Before).UnixMicro() || pins[0].To != fired.Add(After).UnixMicro() {
				t.Errorf("the alert fired at the fleet's %v, and the pins are %+v", fired, pins)
			}
			time.Sleep(25 * time.Hour)
			if must.Do(t, r.Expire(t.Context())); len(f.pins) > 0 {
				t.Errorf("with the fleet's time %v ahead, the pin outlasts its day", offset)
			}
		})
	}
}

func TestAllOfEveryAlertsTimeIsPinned(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			f, dice, began := &fleet{pins: map[string]catalog.Pin{}}, rand.New(rand.NewPCG(seed, 0)), time.Now()
			rules := []time.Duration{time.Minute, time.Hour, 0}[:1+seed%3]
			for range 200 {
				time.Sleep(time.Duration(dice.IntN(3)*dice.IntN(10)) * time.Second)
				pending := rules[dice.IntN(len(rules))]
				from, to := time.Now().Add(-pending-Before).UnixMicro(), time.Now().Add(After).UnixMicro()
				status := f.notify(firedAt(time.Now(), pending.String()))
				if status != http.StatusOK || !slices.ContainsFunc(f.list(), func(p catalog.Pin) bool { return p.From <= from && to <= p.To }) {
					t.Fatalf("seed %d: the answer is %d, and no pin has all of %d to %d: %+v", seed, status, from, to, f.pins)
				}
			}
			if most := len(rules) * int(time.Since(began)/sameIncident+2); len(f.pins) > most || len(Of(f.list())) != len(f.pins) {
				t.Errorf("seed %d: a storm has %d pins, of which %d are listed, and may have %d", seed, len(f.pins), len(Of(f.list())), most)
			}
		})
	}
}

func TestTheOldestAlertGoesOnlyForOneThatIsThenPinned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, first := &fleet{pins: map[string]catalog.Pin{}, limit: 72 * time.Hour}, time.Now()
		for range 72 {
			f.notify(firedAt(time.Now(), "6m"))
			time.Sleep(time.Hour + time.Second)
		}
		f.failure = errors.New("it has asked for too many pins today")
		if f.notify(firedAt(time.Now(), "6m")); !Of(f.list())[len(f.pins)-1].At.Equal(first) {
			t.Error("the oldest pin was removed for one that was refused")
		}
		f.failure, f.cutOff = nil, errors.New("another cluster does not answer")
		if status := f.notify(firedAt(time.Now(), "6m")); status == http.StatusOK || !Of(f.list())[0].At.Equal(time.Now()) {
			t.Errorf("while a cluster is cut off, the answer is %d, and the latest pin of the others is %v", status, Of(f.list())[0])
		}
	})
}
