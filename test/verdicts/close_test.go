package verdicts

import (
	"slices"
	"testing"
	"time"
)

// The recording says how late a booking must be to turn its race round. A little less and a little more must give opposite verdicts.
func TestACloseRaceIsJudgedByItsMargin(t *testing.T) {
	const little = 10 * time.Millisecond
	f := newFleet(t)
	f.add("desk", desk, nil)
	f.up(desk)

	double := f.recordPromptly(near, true, little/2)
	turns := double.seatTaken.Sub(double.second.Time)
	f.expect(double.window, double.second, (turns - little).String(), doubleBooking, double.seat, "persists", "")
	f.expect(double.window, double.second, (turns + little).String(), doubleBooking, double.seat, "cured", "")

	miss := f.recordPromptly(far, false, little/2)
	turns = miss.second.Time.Sub(miss.seatTaken)
	f.expect(miss.window, miss.first, (turns - little).String(), doubleBooking, miss.seat, "absent", "")
	f.expect(miss.window, miss.first, (turns + little).String(), doubleBooking, miss.seat, "caused", "")
}

// A timedRace is the only race of its window.
type timedRace struct {
	window, seat  string
	first, second event
	seatTaken     time.Time // by the first booking
}

// recordPromptly returns a race in which the machine held the two bookings up for less than some time in all.
func (f *fleet) recordPromptly(gap time.Duration, double bool, slack time.Duration) (r timedRace) {
	f.eventually("both bookings are handled promptly", func() bool {
		r.window = f.recordCalmly(aftermath, func() { r.seat = f.book(race{path: "/memory", ports: [2]int{desk, desk}, gap: gap}) })
		r.first, r.second = f.delivery(r.window, "desk", "first-"+r.seat), f.delivery(r.window, "desk", "second-"+r.seat)
		replies := slices.DeleteFunc(list[event](f, "events", r.window, "--kind", "send"), func(e event) bool { return e.Time.Before(r.first.Time) })
		if len(replies) != 2 {
			f.Fatalf("two bookings have the replies %+v", replies)
		}
		r.seatTaken = replies[0].Time
		heldUp := r.seatTaken.Sub(r.first.Time) + replies[1].Time.Sub(r.second.Time) - payment
		if double {
			heldUp -= payment
		}
		f.Logf("%s: the bookings were held up for %v", r.window, heldUp)
		return heldUp < slack && f.printed(doubleBooking+" of "+r.seat) == double
	})
	return r
}
