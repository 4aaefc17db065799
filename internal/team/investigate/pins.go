package investigate

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"reprise.dev/reprise/internal/store/retention"
	"reprise.dev/reprise/internal/team/answer"
)

// An investigation's record says what time should be pinned, and is stored before the recorders are asked. So a pin that fails, as it
// may during the very incident, delays nobody: it is tried again each minute, after a restart too.
//
// Invariant: an investigation says that it is pinned only while the recorders hold its own time, and that of every story found in it.

const pinTimeout = time.Minute

type pinState string

const (
	pinWanted   pinState = "wanted"
	pinHeld     pinState = "held"
	pinTooLate  pinState = "too late"
	pinGone     pinState = "gone"
	pinUnwanted pinState = "unwanted"
	pinReleased pinState = "released"
)

// A span is some of the fleet's time.
type span struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

func (in investigation) owesPin() bool   { return in.Pin == pinWanted || in.Pin == pinUnwanted }
func (in investigation) pinName() string { return "investigation/" + in.ID }

// pins returns the time of each of its pins, by name. A pin cannot be widened, so each story beyond its own time has another.
func (in investigation) pins() map[string]span {
	pins := map[string]span{in.pinName(): {in.From, in.To}}
	for i, more := range in.Beyond {
		pins[fmt.Sprint(in.pinName(), "/", i+2)] = more
	}
	return pins
}

// cover has an investigation pin a story's time, unless it does already.
func (s *Service) cover(id string, story span) error {
	err := s.change(id, func(in *investigation) error {
		for _, pinned := range in.pins() {
			if !story.From.Before(pinned.From) && !story.To.After(pinned.To) {
				return nil
			}
		}
		if in.Pin == pinHeld || in.Pin == pinWanted { // in any other state it says that its time may expire
			in.Beyond, in.Pin = append(slices.Clone(in.Beyond), story), pinWanted
		}
		return nil
	})
	if err == nil {
		s.beginToSettlePin(s.ctx, id, briefly)
	}
	return err
}

// settlePin makes the recorders agree with an investigation's record, or notes there why it could not.
func (s *Service) settlePin(ctx context.Context, id string) {
	err := s.change(id, func(in *investigation) error {
		ctx, cancel := context.WithTimeout(ctx, pinTimeout)
		defer cancel()
		if !in.owesPin() {
			return nil
		}
		var err error
		settled := pinHeld
		for name, pinned := range in.pins() {
			if in.Pin == pinWanted {
				err = errors.Join(err, s.Fleet.Pin(ctx, name, pinned.From, pinned.To))
			} else {
				settled, err = pinReleased, errors.Join(err, s.Fleet.Unpin(ctx, name))
			}
		}
		if err == nil {
			in.Pin, in.PinFailure = settled, ""
			return nil
		}
		s.Log.Warn("cannot change a pin", "pin", in.pinName(), "error", err)
		if in.PinFailure = err.Error(); errors.Is(err, retention.ErrTooLate) {
			in.Pin = pinTooLate
		}
		return nil
	})
	if err != nil {
		s.Log.Error("cannot store the state of a pin; it will be tried again", "id", id, "error", err)
	}
}

// noteGonePins finds those that an operator has removed, or the recorders have lost. They are not made again, since that would undo the removal.
func (s *Service) noteGonePins() {
	held := s.investigations.where(func(in investigation) bool { return in.Pin == pinHeld })
	if len(held) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(s.ctx, pinTimeout)
	defer cancel()
	names, err := s.Fleet.Pins(ctx)
	for _, in := range held {
		missing := in.pins()
		for _, name := range names {
			delete(missing, name)
		}
		if err != nil || len(missing) == 0 {
			continue
		}
		err = s.change(in.ID, func(in *investigation) error {
			if in.Pin == pinHeld {
				in.Pin = pinGone
			}
			return nil
		})
	}
	if err != nil {
		s.Log.Warn("cannot check the pins; it will be tried again", "error", err)
	}
}

// verifyOnePin checks that the recorders still have the data of the investigation that has waited longest for that. A pin can be
// listed though a cluster has lost its time. To check them all each minute would cost too much.
func (s *Service) verifyOnePin() {
	held := s.investigations.where(func(in investigation) bool { return in.Pin == pinHeld })
	if len(held) == 0 {
		return
	}
	s.mu.Lock()
	next := slices.MinFunc(held, func(a, b investigation) int { return s.verified[a.ID].Compare(s.verified[b.ID]) })
	s.verified[next.ID] = time.Now()
	s.mu.Unlock()
	ctx, cancel := context.WithTimeout(s.ctx, pinTimeout)
	defer cancel()
	problem, err := s.Fleet.Verify(ctx, slices.Collect(maps.Keys(next.pins())))
	if err == nil {
		err = s.change(next.ID, func(in *investigation) error {
			if in.Pin == pinHeld {
				in.PinFailure = problem
			}
			return nil
		})
	}
	if err != nil {
		s.Log.Warn("cannot verify a pin; it will be tried again", "pin", next.pinName(), "error", err)
	}
}

// beginToSettlePin settles a pin in the background, and waits for that until ctx ends or some time has passed.
func (s *Service) beginToSettlePin(ctx context.Context, id string, wait time.Duration) {
	settled := make(chan struct{})
	s.working.Go(func() {
		defer close(settled)
		s.settlePin(s.ctx, id)
	})
	select {
	case <-settled:
	case <-time.After(wait):
	case <-ctx.Done():
	}
}

func (in investigation) pinLine(closeAfter time.Duration) answer.Line {
	switch in.Pin {
	case pinHeld:
		if in.PinFailure != "" {
			return answer.Say(answer.Caveat, "Some of its time is NOT HELD, though its pin is listed.").With(in.PinFailure)
		}
		l := answer.Say(answer.Detail, "Its time was pinned, as %s.", in.pinName())
		for _, more := range in.Beyond {
			l.Text += fmt.Sprintf(" So was a story's, from %s to %s.", answer.Instant(more.From), answer.Instant(more.To))
		}
		if closeAfter > 0 {
			l.Text += fmt.Sprintf(" That ends once nobody has added to it for %.3g days.", closeAfter.Hours()/24)
		}
		return l
	case pinWanted:
		return answer.Say(answer.Caveat, "Its time is NOT PINNED yet, and may expire. The server tries each minute.").With(in.PinFailure)
	case pinTooLate:
		return answer.Say(answer.Caveat, "Its time is NOT PINNED, since some of that had expired already.").With(in.PinFailure)
	case pinGone:
		return answer.Say(answer.Caveat, "Its time is NO LONGER PINNED, and may expire: the pin %s was removed or lost.", in.pinName())
	case pinUnwanted:
		return answer.Say(answer.Caveat, "%s has closed it, but its pin has yet to be removed.", in.ClosedBy).With(in.PinFailure)
	}
	return answer.Say(answer.Detail, "%s has closed it, so its time may expire.", in.ClosedBy)
}
