package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestTallyFindsAnyChangedLine(t *testing.T) {
	of := func(parts ...string) tally {
		all := tally{}
		for _, text := range parts {
			path, part := filepath.Join(t.TempDir(), "out"), tally{}
			if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
			if err := part.add("p", path); err != nil {
				t.Fatal(err)
			}
			all.merge(part)
		}
		return all
	}
	const a, b = "time=2027-01-04T10:00:21.000Z msg=a\n", "time=2027-01-04T10:00:22.000Z msg=b\n"
	from := time.Date(2027, 1, 4, 10, 0, 0, 0, time.UTC)
	for _, c := range []struct {
		replayed []string
		same     bool
	}{
		{[]string{a, b}, true}, {[]string{a}, false}, {[]string{a, b, b}, false}, {nil, false},
		{[]string{a + strings.Replace(b, "=b", "=c", 1)}, false},
	} {
		lines, differences := of(a+b).compare(of(c.replayed...), from, from.Add(time.Minute))
		if lines != 2 || (len(differences) == 0) != c.same {
			t.Errorf("%q: %d lines, and differences %q", c.replayed, lines, differences)
		}
	}
}
