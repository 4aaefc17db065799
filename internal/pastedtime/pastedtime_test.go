package pastedtime

import (
	"testing"
	"time"
)

func TestTimesAreReadAsPeoplePasteThem(t *testing.T) {
	want := time.Date(2027, 1, 4, 14, 30, 0, 0, time.UTC)
	for _, text := range []string{
		"2027-01-04T14:30:00Z", " 2027-01-04 14:30 ", `"2027-01-04T06:30:00.000-08:00"`, "2027/01/04 14:30:00", "2027-01-04 14:30:00 +0000 UTC",
		"[04/Jan/2027:15:30:00 +0100]", "Mon, 04 Jan 2027 14:30:00 GMT", "Jan 4, 2027 2:30:00\u202fPM", "1799073000", "1799073000000", "14:30", "14:30:00 UTC", "10h ago",
	} {
		if got, err := Parse(text, want.Add(10*time.Hour)); err != nil || !got.Equal(want) {
			t.Errorf("%q is read as %v: %v", text, got, err)
		}
	}
	for _, text := range []string{"01/02/2027 14:30", "2027-01-04 06:30:00 XST", "2028-01-01", "noon", "long ago"} {
		if got, err := Parse(text, want); err == nil {
			t.Errorf("%q is read as %v", text, got)
		}
	}
}
