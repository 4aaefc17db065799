package recorder

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/manifests"
	"reprise.dev/reprise/internal/store/retention"
)

// A pin's items are never deleted, and every sweep and every pull reads them all. These bound how fast
// one client can add to them. A bound on their number would let it end pinning for everyone.
const (
	maxPinName     = 256
	maxPinsEachDay = 500
)

// topicPendingPins lists the pins that a recorder is judging. Nothing is stored there.
const topicPendingPins = "pins/pending"

// pinSurveyTimeout is how long a silent peer delays a pin. Only tests change it.
var pinSurveyTimeout = 2 * time.Second

// A pinner is a client. Its pins for alerts are counted apart from its others, since a team may share one certificate.
type pinner struct {
	client   string
	forAlert bool
}

// A pinCount is how many pins a client has asked this recorder for since a time.
type pinCount struct {
	since time.Time
	count int
}

// countPin notes that a client asks for so many pins, and fails if it may not have another.
func (r *recorder) countPin(client pinner, pins int) error {
	r.counting.Lock()
	defer r.counting.Unlock()
	c := r.pinCounts[client]
	if time.Since(c.since) > 24*time.Hour {
		c = pinCount{since: time.Now()}
	}
	if c.count >= maxPinsEachDay {
		return connect.Errorf(connect.CodeInvalidArgument, "%q has asked for %d pins within a day; wait, or use another client's certificate", client.client, maxPinsEachDay)
	}
	c.count += pins
	r.pinCounts[client] = c
	return nil
}

func (r *recorder) pinMargin() int64 { return r.Config.PinMargin().Microseconds() }

// marginFrom is pinMargin for the time from an instant on, some of which may have been recorded with longer epochs.
func (r *recorder) marginFrom(published seal.Manifest, from int64) int64 {
	runUp := published.LongestRunUp(from)
	if runUp <= r.Config.RunUp().Microseconds() {
		return r.pinMargin()
	}
	return runUp + runUp/4 // a longer run-up than the least is eight epochs
}

// lastRound merges the last manifest of each recorder. One of 0.4 leaves the run-ups out of its own.
func (r *recorder) lastRound(ctx context.Context) (seal.Manifest, error) {
	if !r.cluster.IsMain() {
		return manifests.Latest(ctx, r.cluster)
	}
	var round seal.Manifest
	last, err := r.disk.List(&api.ListRequest{Topic: client.TopicManifests, To: forever, Last: int32(len(r.cluster.Recorders))})
	for _, l := range last.GetLabels() {
		if m, err := seal.ParseManifest(l.Summary); err == nil {
			round = round.Merge(m)
		}
	}
	return round, err
}

// putPin stores a client's pin, unless it would keep too much. A pin that this disk holds can always be
// removed, and can be confirmed unless another recorder knows that it was removed.
//
// A client may send each recorder a different pin at once. So a recorder lists the pin as pending, and
// then reads what every recorder has pending or stored. Of any pins that race, the last to be listed is
// judged with all the others.
func (r *recorder) putPin(ctx context.Context, client string, items []*api.Item) error {
	if len(items) != 1 {
		return connect.NewError(connect.CodeInvalidArgument, "a call may store only one pin")
	}
	label := items[0].Label
	pin, _ := retention.ParsePin(label.Summary) // mayStore has checked it
	own, err := listTopic(r.disk.List, retention.TopicPins)
	if err != nil {
		return unavailable(err)
	}
	old, known := latestPins(own)[pin.Key()]
	known = known && old.State != retention.Removed
	changes := known && pin.Turn > old.Turn
	put, isNew := r.disk.PutUrgent, false
	switch {
	case changes && pin.State == retention.Removed:
		put = r.disk.PutVital
	case changes && old.State == retention.Asked && pin.State == retention.Held, known && old == pin:
	case len(pin.Name) > maxPinName:
		return connect.Errorf(connect.CodeInvalidArgument, "a pin's name may have %d bytes at most", maxPinName)
	default:
		isNew = true
		// This comes before the limit, so that nobody makes room for a pin that would be refused anyway.
		if err := r.countPin(pinner{client, pin.ForAlert()}, 0); err != nil {
			return err
		}
	}
	// A pin that cannot fit is never pending, where it would count against those that can. Neither it nor the removal that
	// follows its refusal is stored, or counted against its client.
	limited := r.Config.PinLimit > 0 && pin.State != retention.Removed && old != pin
	if limited || r.Config.PinLimit > 0 && isNew {
		if err := r.checkPinLimit(pin, own, nil); err != nil {
			return err
		}
	}
	if isNew {
		if err := r.countPin(pinner{client, pin.ForAlert()}, 1); err != nil {
			return err
		}
	}
	if limited {
		r.pendingPins.Store(label, nil)
		defer r.pendingPins.Delete(label)
		stored, pending, err := r.surveyPins(ctx)
		if err != nil {
			return unavailable(err)
		}
		if err := r.checkPinLimit(pin, stored, pending); err != nil {
			return err
		}
	}
	if err := put(items...); err != nil {
		return unavailable(err)
	}
	select {
	case r.pinsChanged <- struct{}{}:
	default:
	}
	return nil
}

// checkPinLimit fails if a pin keeps more than the stored ones do, and too much with those and the pending ones.
func (r *recorder) checkPinLimit(pin retention.Pin, stored, pending []*api.Label) error {
	var counted []retention.Pin
	latest := latestPins(stored)
	for _, p := range latest {
		if p.State != retention.Removed && p.ForAlert() == pin.ForAlert() {
			counted = append(counted, p)
		}
	}
	before := retention.Cost(counted, r.pinMargin())
	counted = append(counted, pin)
	if retention.Cost(counted, r.pinMargin()) == before {
		return nil
	}
	for _, l := range pending {
		if p, err := retention.ParsePin(l.Summary); err == nil && p.Turn >= latest[p.Key()].Turn && p.ForAlert() == pin.ForAlert() {
			counted = append(counted, p)
		}
	}
	if limit := r.Config.PinLimit; retention.Cost(counted, r.pinMargin()) > limit.Microseconds() {
		return connect.Errorf(connect.CodeInvalidArgument, "pins may keep %v in all, with %v on each side of each; they keep %v, and "+retention.OverLimit+": choose a shorter window, remove a pin, or raise pin_limit in the recorders' config",
			limit, time.Duration(r.pinMargin())*time.Microsecond, (time.Duration(min(before, math.MaxInt64/1000)) * time.Microsecond).Round(time.Second))
	}
	return nil
}

// surveyPins reads the pins of this recorder, and of the peers that answer in time. It does without the
// others, since to refuse a pin could lose its window. Each recorder's pending pins are read first, because
// a pin is stored before it ceases to be pending.
func (r *recorder) surveyPins(ctx context.Context) (stored, pending []*api.Label, err error) {
	// A caller that hung up could otherwise cut the survey short.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), pinSurveyTimeout)
	defer cancel()
	fromPeers := make([]struct{ stored, pending []*api.Label }, len(r.peers))
	var asking sync.WaitGroup
	for i, peer := range r.peers {
		list := func(request *api.ListRequest) (*api.ListResponse, error) { return peer.List(ctx, request) }
		asking.Go(func() {
			fromPeers[i].pending, _ = listTopic(list, topicPendingPins)
			fromPeers[i].stored, _ = listTopic(list, retention.TopicPins)
		})
	}
	asking.Wait()
	pending = r.listPendingPins().Labels
	stored, err = listTopic(r.disk.List, retention.TopicPins)
	for _, p := range fromPeers {
		stored, pending = append(stored, p.stored...), append(pending, p.pending...)
	}
	return stored, pending, err
}

func (r *recorder) listPendingPins() *api.ListResponse {
	answer := new(api.ListResponse)
	for label := range r.pendingPins.Range {
		answer.Labels = append(answer.Labels, label.(*api.Label))
	}
	return answer
}

// listTopic returns the labels in a topic, as far as it could read them.
func listTopic(list func(*api.ListRequest) (*api.ListResponse, error), topic string) (labels []*api.Label, _ error) {
	for request := (&api.ListRequest{Topic: topic, To: forever}); ; {
		page, err := list(request)
		if err != nil {
			return labels, err
		}
		for _, l := range page.Labels {
			labels = append(labels, l)
			request.From, request.After = l.Time, l.Id
		}
		if !page.More {
			return labels, nil
		}
	}
}

// latestPins returns the state of each pin that some items give.
func latestPins(labels []*api.Label) map[retention.Key]retention.Pin {
	byTurn := func(a, b *api.Label) int { return cmp.Or(cmp.Compare(a.Time, b.Time), bytes.Compare(a.Id, b.Id)) }
	pins := map[retention.Key]retention.Pin{}
	for _, l := range slices.SortedFunc(slices.Values(labels), byTurn) {
		if p, err := retention.ParsePin(l.Summary); err == nil {
			pins[p.Key()] = p
		}
	}
	return pins
}
