package fleettime

import (
	"slices"
	"testing"
)

const day = 86400_000_000

// hearing returns n samples of recorders whose clocks both have one offset.
func hearing(n int, offset int64) []sample {
	return slices.Repeat([]sample{{Fleet: offset, Wall: offset}}, n)
}

func TestAWrongClockGivesWayOnlyToAMajority(t *testing.T) {
	const right, wrong = epoch, epoch + day
	for name, c := range map[string]struct {
		view
		offset, want int64
	}{
		"one recorder of three":              {view{peers: 2, votes: true, wall: right, heard: hearing(2, right)}, wrong, right},
		"one cluster of three":               {view{peers: 8, votes: true, wall: wrong, heard: slices.Concat(hearing(2, wrong), hearing(6, right))}, wrong, right},
		"one of two, its walls corrected":    {view{peers: 5, votes: true, wall: right, heard: slices.Concat(hearing(2, wrong), hearing(3, right))}, wrong, right},
		"the other of those two":             {view{peers: 5, votes: true, wall: right, heard: slices.Concat(hearing(2, right), hearing(3, wrong))}, right, right},
		"one that hears only the wrong half": {view{peers: 5, votes: true, wall: right, heard: hearing(3, wrong)}, right, right},
		"one suspended in a cut-off cluster": {view{peers: 8, votes: true, wall: right, heard: hearing(2, right)}, right - day, right},
		"an agent that hears a wild one":     {view{peers: 3, wall: right, heard: hearing(1, wrong)}, right, right},
		"an agent that was suspended":        {view{peers: 3, wall: right, heard: hearing(2, right)}, right - day, right},
	} {
		if got := c.steer(c.offset, 100_000); distance(got, c.want) > 1000 {
			t.Errorf("%s: it is %d µs out", name, got-c.want)
		}
	}
}

func TestACutOffClusterDoesNotGuessATimeFarFromItsLastCut(t *testing.T) {
	for _, c := range []struct {
		heard      int
		wall, want int64
	}{
		{2, epoch + 30e6, epoch + 30e6},
		{2, epoch + 50e6, 0}, // were it wrong, sealing would resume over a minute after healing
		{2, epoch + day, 0},
		{2, epoch - day, epoch},
		{8, epoch + day, epoch + day},
	} {
		v := view{peers: 8, votes: true, wall: c.wall, least: epoch, heard: slices.Repeat([]sample{{Wall: c.wall}}, c.heard)}
		if got := v.begin(0, 2*foundAfter); got != c.want {
			t.Errorf("%+v: it began at %d", c, got)
		}
	}
}

func TestANodeThatStartsDoesNotJoinTheFirstWrongClocksThatItHears(t *testing.T) {
	v := view{peers: 8, votes: true, wall: epoch, heard: hearing(3, epoch+day)}
	if got := v.begin(epoch, steerEvery); got != 0 {
		t.Errorf("it began %d µs out", got-epoch)
	}
	v.heard = append(v.heard, hearing(5, epoch)...)
	if got := v.begin(epoch, steerEvery); got != epoch {
		t.Errorf("with all heard, it began %d µs out", got-epoch)
	}
}

func TestACutOffClusterOnEmptyDisksDoesNotBelieveItsWallClocks(t *testing.T) {
	v := view{peers: 8, votes: true, wall: epoch + day, heard: slices.Repeat([]sample{{Wall: epoch + day}}, 2)}
	if got := v.begin(0, 2*foundAfter); got != 0 {
		t.Errorf("it began %d µs ahead, so nothing is sealed for that long", got-epoch)
	}
	v.heard = append(v.heard, hearing(6, epoch)...)
	if got := v.begin(0, 2*foundAfter); got != epoch {
		t.Errorf("once the link was back, it began %d µs out", got-epoch)
	}
}

// No recorder knows the fleet's time, and some of the nine are not yet heard.
func TestOneClustersWallClocksDoNotFoundTheFleetsTime(t *testing.T) {
	for _, wrong := range []int64{epoch + 40e6, epoch + day, epoch - 40e6, epoch - day} {
		for name, c := range map[string]struct {
			right         int
			lastCut, want int64
		}{
			"no last cut":                {2, 0, 0},
			"an old last cut":            {2, epoch - 3600e6, 0},
			"a recent last cut":          {2, epoch - 10e6, 0},
			"one cluster against one":    {3, 0, 0},
			"one cluster against more":   {4, 0, epoch},
			"the same, after a long gap": {4, epoch - 3600e6, epoch},
			"all are heard":              {6, 0, epoch},
		} {
			heard := slices.Concat(slices.Repeat([]sample{{Wall: wrong}}, 2), slices.Repeat([]sample{{Wall: epoch}}, c.right))
			v := view{peers: 8, alike: 3, votes: true, wall: wrong, least: c.lastCut, heard: heard}
			if got := v.begin(0, 2*foundAfter); got != c.want {
				t.Errorf("%s, with wall clocks %d µs out: it began at %d, not %d", name, wrong-epoch, got, c.want)
			}
		}
	}
}

func TestWallClocksThatAreNotDisputedFoundTheFleetsTime(t *testing.T) {
	right, wrong := []sample{{Wall: epoch}}, []sample{{Wall: epoch + day}}
	for name, v := range map[string]view{
		"five of nine":              {peers: 8, heard: slices.Repeat(right, 4)},
		"five of nine, one wild":    {peers: 8, heard: slices.Concat(slices.Repeat(right, 3), wrong)},
		"two whole clusters of two": {peers: 5, heard: slices.Concat(slices.Repeat(right, 2), slices.Repeat(wrong, 3))},
		"a cluster that is most":    {peers: 4, heard: slices.Concat(slices.Repeat(right, 2), wrong)},
	} {
		v.alike, v.votes, v.wall = 3, true, epoch
		if got := v.begin(0, 2*foundAfter); got != epoch {
			t.Errorf("%s: it began at %d", name, got)
		}
	}
}
