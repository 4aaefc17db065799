package verdict

import (
	"slices"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

// overtaking is the two logs of a request that is delayed until after the one that raised the symptom. The first ends at a time.
func overtaking(first, second string, ends int64) (was, is []entry) {
	alarm := []entry{{30, abi.Deliver, 6, second}, {31, abi.Output, 1, "DOUBLE BOOKING in hall-7\n"}, {32, abi.Send, 6, second}}
	was = append([]entry{{10, abi.Deliver, 5, first}, {ends, abi.Send, 5, first}}, alarm...)
	if ends > alarm[0].at {
		was = append(append(was[:1:1], alarm...), was[1])
	}
	return was, []entry{alarm[0], alarm[2], {110, abi.Deliver, 5, first}, {ends + 100, abi.Send, 5, first}}
}

func TestAnAuditWithNoTellingNameMustRunAgain(t *testing.T) {
	for name, c := range map[string]struct {
		about, first, second string
		ends                 int64
		objects              bool
	}{
		"a tally":                     {"", "POST /book", "POST /tally", 20, true},
		"one with the story's text":   {"hall-7", "POST /book/hall-7", "POST /tally/hall-7", 20, true},
		"a rival that overlapped":     {"hall-7", "POST /book/hall-7", "POST /move/hall-7", 40, false},
		"a rival of the same method":  {"hall-7", "POST /book/hall-7", "POST /book/hall-7", 20, false},
		"one that is the whole story": {"hall-7", "POST /close", "POST /enter/hall-7", 20, false},
	} {
		was, is := overtaking(c.first, c.second, c.ends)
		if why := objectionAbout(t, c.about, was, is); (why != "") != c.objects || c.objects && !strings.Contains(why, "The alarm never ran") {
			t.Errorf("%s: the objection is %q", name, why)
		}
	}
}

// Both requests want the last seat. The control delays the second too, and so restores their order.
func TestALaterRivalIsNoAuditIfItsGoingFirstChangesTheDelayedRequest(t *testing.T) {
	const book, vip = "POST /book/hall-7", "POST /vip/hall-7"
	request := func(at int64, fd int32, method, says string) []entry {
		return []entry{{at, abi.Deliver, fd, method}, {at + 1, abi.Output, 1, says + "\n"}, {at + 2, abi.Send, fd, method}}
	}
	was := slices.Concat(request(10, 5, book, "booked"), request(30, 6, vip, "DOUBLE BOOKING in hall-7"))
	for name, c := range map[string]struct {
		second, first string // what the delayed request says when it goes second, and when it is as late but first
		objects       bool
	}{
		"a rival":                            {"refused", "booked", false},
		"an audit":                           {"booked", "booked", true},
		"an audit of one that sees its time": {"booked slowly", "booked slowly", true},
	} {
		e := delayed(t, "hall-7", was, slices.Concat(request(30, 6, vip, "fine"), request(110, 5, book, c.second)))
		o, err := e.objection(Cured)
		if err != nil {
			t.Fatal(err)
		}
		if controls := e.auditControls(); o == nil {
			inOrder, _ := scripted(t, slices.Concat(request(110, 5, book, c.first), request(130, 6, vip, "DOUBLE BOOKING in hall-7")))
			if _, err := inOrder.readTimeline(); err != nil || len(controls) != 1 || !controls[0].shows || len(controls[0].change.Delays) != 2 {
				t.Fatalf("%s: the controls are %+v (%v)", name, controls, err)
			}
			o = controls[0].examine(inOrder)
		}
		if (o != nil) != c.objects {
			t.Errorf("%s: the objection is %v", name, o)
		}
	}
}

// The booking is delayed by 100 ms. A job that it has queued follows it, however far that moves.
func TestAJobOfTheDelayedRequestIsNoAudit(t *testing.T) {
	book := func(at int64) []entry {
		return []entry{{at, abi.Deliver, 5, "POST /book"}, {at + 5, abi.Send, 5, "POST /book"}}
	}
	job := func(at int64, says string) []entry {
		return []entry{{at, abi.Deliver, 6, "confirm"}, {at + 1, abi.Output, 1, says}, {at + 2, abi.Send, 6, "confirm"}}
	}
	for isQueued, controls := range map[bool]int{true: 0, false: 1} {
		e := delayed(t, "", append(book(10), job(30, "DOUBLE BOOKING\n")...), append(book(110), job(125, "fine\n")...))
		was, err := e.recorded.readTimeline()
		if err != nil {
			t.Fatal(err)
		}
		if steps := was.between(0, never); isQueued {
			steps[2].pushed = new(steps[1].id())
		}
		if _, err := e.objection(Cured); err != nil || len(e.auditControls()) != controls {
			t.Errorf("that the booking queued it is %v, and it needs %d controls for an audit (%v)", isQueued, len(e.auditControls()), err)
		}
	}
}
