package fleettime

import "testing"

func TestOnlyMostHostsThatKeptRunningShowAPause(t *testing.T) {
	const second, hour, offset = 1_000_000, 3_600_000_000, 1_000_000_000_000
	type claim struct {
		host              string
		at, lead, running int64
	}
	for name, c := range map[string]struct {
		claims []claim // by hosts that were all in step at time 0
		step   int64
	}{
		"two of three kept running":   {[]claim{{"a", second, hour, hour}, {"b", 2 * second, hour, hour}}, hour},
		"a short pause":               {[]claim{{"a", second, 11 * second, 12 * second}, {"b", second, 11 * second, 12 * second}}, 11 * second},
		"one of three says so, twice": {[]claim{{"a", second, hour, hour}, {"a", 2 * second, hour, hour}}, 0},
		"their clocks jumped":         {[]claim{{"a", second, hour, second}, {"b", second, hour, second}, {"c", second, hour, second}}, 0},
		"their clocks raced":          {[]claim{{"a", 3 * second, 12 * second, 15 * second}, {"b", 3 * second, 12 * second, 15 * second}}, 0},
		"they were cut off":           {[]claim{{"a", 60 * second, hour, 2 * hour}, {"b", 60 * second, hour, 2 * hour}}, 0},
		"they disagree":               {[]claim{{"a", second, hour, hour}, {"b", second, 2 * hour, 2 * hour}}, 0},
	} {
		var v pauseVote
		for _, host := range []string{"a", "b", "c"} {
			v.hear(hour, offset, host, Claim{Now: hour + offset})
		}
		var stepped int64
		for _, cl := range c.claims {
			now := hour + cl.at
			step, answered := v.hear(now, offset, cl.host, Claim{Now: now + offset + cl.lead, Unanswered: cl.running})
			if step != 0 {
				stepped = step - offset
			} else if answered && c.step != 0 {
				t.Errorf("%s: host %s was told the old time", name, cl.host)
			}
		}
		if stepped != c.step {
			t.Errorf("%s: the recorder stepped by %d µs", name, stepped)
		}
		later := int64(hour + 70*second)
		if _, answered := v.hear(later, offset+stepped, "a", Claim{Now: later + offset + hour, Unanswered: hour}); !answered {
			t.Errorf("%s: the vote does not end", name)
		}
	}
}

// The host's clock gained 39 s while it was cut off. When the link heals, a call that it made 39 s earlier arrives first.
func TestACallThatWasHeldUpOpensNoVote(t *testing.T) {
	const second, healed, offset = 1_000_000, 3_600_000_000, 1_000_000_000_000
	var v pauseVote
	v.hear(healed, offset, "a", Claim{Now: healed + offset, Unanswered: 12 * second})
	if step, answered := v.hear(healed+second, offset, "a", Claim{Now: healed + offset + 40*second, Unanswered: 52 * second}); step != 0 || !answered {
		t.Errorf("the recorder steps to %d, and answers: %v", step, answered)
	}
}
