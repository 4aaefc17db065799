package verdict

import (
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
		"a tally":                      {"", "POST /book", "POST /tally", 20, true},
		"one with the story's text":    {"hall-7", "POST /book/hall-7", "POST /tally/hall-7", 20, true},
		"a rival that overlapped":      {"hall-7", "POST /book/hall-7", "POST /move/hall-7", 40, false},
		"a rival of the same method":   {"hall-7", "POST /book/hall-7", "POST /book/hall-7", 20, false},
		"one that alone has that text": {"hall-7", "POST /book/seat-3", "POST /tally/hall-7", 20, true},
	} {
		was, is := overtaking(c.first, c.second, c.ends)
		if why := objectionAbout(t, c.about, was, is); (why != "") != c.objects || c.objects && !strings.Contains(why, "The alarm never ran") {
			t.Errorf("%s: the objection is %q", name, why)
		}
	}
}
