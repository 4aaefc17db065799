package clockbounds_test

import "testing"

// The link takes 40 ms one way and 1 ms the other, and its exchanges read the same as if it were the other way round.
// So no estimate is right for both. An event is marked as uncertain until a watermark proves its place.
func TestACauseThatIsFasterThanTheExchangesIsNeverProvedToFollowItsEffect(t *testing.T) {
	if misplacedCauses(t) == 0 {
		t.Error("no cause is misplaced, so the watermarks were not put to the test")
	}
}

// misplacedCauses counts those that are estimated to follow their effects. It fails if a watermark says so too.
func misplacedCauses(t *testing.T) int {
	const takes = 2000
	f := newFleet(1, 0)
	f.delays = [3][3]int64{{60, 40_000, 40_000}, {1000, 60, 1000}, {1000, 1000, 60}}
	f.hosts[0].lead, f.hosts[2].lead = 0, 20_000 // as the fleet's time would be, which is estimated in the same way
	evidence, hosts := f.run()
	estimate := evidence.Graph().Estimate()
	watermarks := evidence.Graph().Prover(hosts).Watermarks(began+5*second, began+9*second)
	misplaced := 0
	for at := int64(began + 6*second); at < began+8*second; at += 9973 {
		for _, ends := range [][2]*node{{f.hosts[0], f.hosts[2]}, {f.hosts[2], f.hosts[0]}} {
			from, to := ends[0], ends[1]
			if estimate.Scale(from.id()).Time(from.read(at)) >= estimate.Scale(to.id()).Time(to.read(at+takes)) {
				misplaced++
			}
			if cause, effect := at+from.lead, at+takes+to.lead; cause > watermarks.Latest(effect) {
				t.Fatalf("a cause at %d is proved to follow its effect at %d", cause, effect)
			}
		}
	}
	if watermarks.Latest(began+8*second) > began+9*second {
		t.Errorf("%d causes are misplaced, and the watermarks are %v", misplaced, watermarks)
	}
	return misplaced
}
