package recorder

import (
	"encoding/json"
	"errors"
	"math"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"reprise.dev/reprise/internal/fault"
	"reprise.dev/reprise/internal/mode"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/board"
	"reprise.dev/reprise/internal/store/client"
)

// Nobody repeats an operator's notice, and a host may hear of it a day later. So each recorder stores those of modes and of
// the ends of faults, by their time of expiry. It never stores a fault, which a backup would bring back after its end.

// clockSlack allows for a wrong wall clock at the start. The board drops what has expired.
const clockSlack = 24 * time.Hour

// farAhead bounds the time of an order, so that there is always a later one.
const farAhead = 200 * 365 * 24 * time.Hour

// checkClearable fails for a notice of faults that 'fault clear' could not overrule. That command posts under
// one key, with a time just after the latest in any bulletin. The bound on times moves on with the clock, so
// there is always a later one, and is too far off for any wrong clock to meet.
func checkClearable(n *api.Notice, wall int64) error {
	b := fault.Gather(map[string][]byte{n.Key: n.Value})
	latest := b.Cleared
	for _, o := range b.Orders {
		if latest = max(latest, o.Applied, o.Rank()); o.After < 0 {
			return errors.New("a fault cannot begin before it is applied")
		}
	}
	if latest > wall+farAhead.Microseconds() || n.Key == board.Cleared && n.Posted > b.Cleared {
		return errors.New("the bulletin's times would keep faults from being cleared")
	}
	return nil
}

// endsFaults reports whether a notice is a bulletin that begins none.
func endsFaults(n *api.Notice) bool {
	var b fault.Bulletin
	return strings.HasPrefix(n.Key, board.Faults) && json.Unmarshal(n.Value, &b) == nil && len(b.Orders) == 0
}

// storeFaults stores the modes and the ends of faults among some notices. A failure does not hold them back,
// since one may be the clearing of faults.
func (r *recorder) storeFaults(notices []*api.Notice) {
	for _, n := range notices {
		if !endsFaults(n) && !strings.HasPrefix(n.Key, board.Modes) {
			continue
		}
		if err := r.storeNotice(n); err != nil {
			r.Log.Warn("cannot store a notice; it is lost if every recorder restarts", "key", n.Key, "error", err)
		}
	}
}

func (r *recorder) storeNotice(n *api.Notice) error {
	text, err := proto.MarshalOptions{Deterministic: true}.Marshal(n)
	if err != nil {
		return err
	}
	note := client.Note(client.TopicFaults, n.Expires, text)
	if held, err := r.disk.Holds(note.ID); held || err != nil {
		return err
	}
	item, err := r.cluster.Wrap(note)
	if err != nil {
		return err
	}
	// Other notices may be large, and must leave room for the entries of pulls.
	if err := r.disk.PutVital(item); err == nil || n.Key != board.Cleared && r.disk.OverflowIsLow() {
		return err
	}
	return r.disk.PutOrOverflow(item)
}

// restoreOrders posts the stored ends of faults that may not have expired, and returns the stored modes.
func (r *recorder) restoreOrders() (dormant map[mode.Order]*api.Notice, _ error) {
	dormant = map[mode.Order]*api.Notice{}
	all := &api.ListRequest{Topic: client.TopicFaults, From: r.clock.Wall() - clockSlack.Microseconds(), To: math.MaxInt64}
	request := proto.CloneOf(all)
	for more := true; more; {
		page, err := r.disk.List(request)
		if err != nil {
			return nil, err
		}
		r.disk.ListOverflow(all, page)
		for _, l := range page.Labels {
			n := new(api.Notice)
			switch {
			case r.cluster.Verify(&api.Item{Label: l}) != nil || proto.Unmarshal(l.Summary, n) != nil:
			case endsFaults(n):
				r.post(n)
			case strings.HasPrefix(n.Key, board.Modes):
				for _, o := range mode.Gather(map[string][]byte{n.Key: n.Value}) {
					dormant[o] = n
				}
			}
			request.From, request.After = l.Time, l.Id
		}
		more = page.More
	}
	return dormant, nil
}
