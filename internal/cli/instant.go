package cli

import (
	"errors"
	"time"
)

// An instant is the value of a flag that takes a time.
type instant time.Time

func (*instant) Type() string { return "time" }

func (i *instant) String() string {
	if time.Time(*i).IsZero() {
		return ""
	}
	return time.Time(*i).Format(time.RFC3339Nano)
}

func (i *instant) Set(text string) error {
	t, err := time.Parse(time.RFC3339Nano, text)
	if err != nil {
		return errors.New("want a date, a time and a zone, as in 2027-01-04T14:30:40.5Z; the times in listings are UTC")
	}
	*i = instant(t)
	return nil
}
