// Package pastedtime reads times in the forms that logs, alerts and people write them.
package pastedtime

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/araddon/dateparse"

	"reprise.dev/reprise/internal/quantity"
)

var timeOfDay = regexp.MustCompile(`^\d\d?:\d\d`)

// Parse reads a time as people paste it. One with no zone is UTC, as all that Reprise prints is. It refuses what it would have to guess.
func Parse(text string, now time.Time) (time.Time, error) {
	text = strings.Trim(strings.Join(strings.Fields(text), " "), `"'[]`)
	if text == "" || strings.EqualFold(text, "now") {
		return now, nil
	}
	if length, isRelative := strings.CutSuffix(text, " ago"); isRelative {
		ago, err := quantity.Duration(length)
		return now.Add(-ago), err
	}
	dated := text
	if timeOfDay.MatchString(text) {
		dated = now.UTC().Format(time.DateOnly) + " " + text
	}
	t, err := dateparse.ParseStrict(dated)
	zone, offset := t.Zone()
	switch {
	case err != nil:
		return t, fmt.Errorf("%q is not a time that can be read in only one way; try 2027-01-04 14:30:40, 14:30, 5m ago, or Unix time", text)
	case offset == 0 && zone != "" && zone != "UTC" && zone != "GMT" && t.Location() != time.Local:
		return t, fmt.Errorf("the zone %s has no fixed meaning; give an offset, such as -08:00", zone)
	case dated != text && t.Sub(now) > time.Minute:
		return t.AddDate(0, 0, -1), nil
	case t.Sub(now) > time.Minute:
		return t, fmt.Errorf("%s is in the future; a time with no zone is taken as UTC", t.UTC().Format(time.RFC3339))
	}
	return t, nil
}
