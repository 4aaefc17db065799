package simkernel

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

// A proxy deals requests of two routes in turn. In the rerun one is late, gone, or made twice.
// Wherever that proxy would now give a request to another replica than the model does, a control must try that one.
func TestAProxysPickIsAsRecordedOrIsTried(t *testing.T) {
	differed := 0
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		lives, servers := []*baseline.Life{lifeOf("client", "h")}, []*baseline.Opening{}
		for i := range 2 + rng.IntN(3) {
			servers = append(servers, opening(4, abi.Stream))
			lives = append(lives, lifeOf(fmt.Sprint("server-", i), "h", servers[i], listening(fmt.Sprint("127.0.0.1:", i+1))))
		}
		w, ps := changed(lives...)
		w.Tolerance, w.Story = 2*ms, "story"
		client := &talk{socket: &socket{owner: ps[0]}, with: &outsider{address: "proxy"}}
		x := client.with.asProxy()
		type request struct {
			*hop
			route   string
			at      int64
			isRetry bool
		}
		var rerun []request
		picks := map[string][]pick{}
		for i := range 8 {
			h := &hop{client: &baseline.Exchange{Asks: []abi.Record{{Time: int64(i+1) * 100 * ms}}}, server: &baseline.Exchange{Opening: servers[i%len(servers)]}}
			r := request{hop: h, route: fmt.Sprint(rng.IntN(2)), at: h.sentAt()}
			x.hops, x.byAsk[h.client], rerun, picks[r.route] = append(x.hops, h), h, append(rerun, r), append(picks[r.route], pick{h.server.Opening, r.at})
		}
		x.findTurns(ps)
		story, moved, by := rerun[rng.IntN(len(rerun))], rng.IntN(len(rerun)), (50+100*rng.Int64N(4))*ms
		x.hops, x.storyLeft[story.route] = nil, 1
		switch r := rerun[moved]; rng.IntN(3) {
		case 0:
			rerun[moved].at += by
		case 1:
			rerun = slices.Delete(rerun, moved, moved+1)
		default:
			rerun = append(rerun, request{r.hop, r.route, r.at + by, true})
		}
		slices.SortFunc(rerun, func(a, b request) int { return cmp.Compare(a.at, b.at) })
		for turn, r := range rerun {
			r.used, ps[0].varies, ps[0].choices = true, false, nil
			like, isOfStory := pick{r.server.Opening, r.sentAt()}, r.hop == story.hop
			to := client.pickReplica(passage{route: r.route, like: like, picks: picks[r.route], isRecorded: !r.isRetry, isOfStory: isOfStory, isRepeated: r.isRetry}, &abi.Record{Time: r.at})
			if to == servers[turn%len(servers)] {
				continue
			}
			if differed++; !ps[0].varies && len(ps[0].choices) == 0 {
				t.Fatalf("seed %d: a request keeps %s, and no other is tried", seed, nameOf(to))
			}
		}
	}
	if differed < 50 {
		t.Errorf("the proxy picked another replica only %d times", differed)
	}
}
