package tag

import "testing"

func TestATimeFromAClockThatIsAheadIsNeverFollowedAndSoonDropped(t *testing.T) {
	const maxAhead, ahead, trip = 5000, 8000, 100
	var relays [2]Relay
	relays[0].Hold(ahead, 0, 0, maxAhead)
	now := int64(0)
	for i := 0; ; i++ { // the two processes answer each other at once
		time, age := relays[i%2].Held(now, maxAhead)
		if time == 0 {
			break
		}
		if now += trip; relays[1-i%2].Take(time, age, now, now, maxAhead) || now > 3*maxAhead {
			t.Fatalf("at %d, the time is followed or still passed on", now)
		}
	}
	if relays[0].Hold(ahead-1, 0, now+trip, maxAhead); relays[0].time != ahead-1 {
		t.Error("a time that has been dropped hides an earlier one")
	}
}
