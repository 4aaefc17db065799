package node

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/inventory"
	"reprise.dev/reprise/internal/platform/kube/api"
)

// A trueRun is what one container really did. Its times are the fleet's.
type trueRun struct {
	start, reported, end int64 // it is reported once its hook has ended
	recorded             bool
}

// A kubelet is a model of one, with one pod. It rounds times, shows two runs, and reports nothing while a hook runs.
type kubelet struct {
	hook bool
	runs []trueRun
}

func inventKubelet(random *rand.Rand, allRecorded bool) (k kubelet) {
	const ms = second / 1000
	upTo := func(limits ...int64) int64 { return 1 + random.Int64N(limits[random.IntN(len(limits))]) }
	k.hook = random.IntN(3) == 0
	for at := 5*second + upTo(second); at < 400*second; at = k.runs[len(k.runs)-1].end + upTo(500*ms, 20*second) {
		r := trueRun{start: at, reported: at, end: at + 10*ms + upTo(100*ms, 50*second), recorded: allRecorded || random.IntN(3) > 0}
		if k.hook {
			r.reported = min(r.end, at+upTo(40*second))
		}
		k.runs = append(k.runs, r)
	}
	return k
}

func (k kubelet) pod(p api.Pod, now int64) api.Pod {
	rounded := func(at int64) time.Time { return clock.Time(at).Truncate(time.Second) }
	status := api.ContainerStatus{Name: "main"}
	p.Spec.Containers = p.Spec.Containers[:1]
	if k.hook {
		p.Spec.Containers[0].Lifecycle.PostStart = &struct{}{}
	}
	for i, r := range k.runs {
		if r.reported > now {
			break
		}
		status.RestartCount, status.ContainerID = i, fmt.Sprint("container-", i)
		if r.end <= now {
			status.LastState.Terminated = &api.Termination{ContainerID: status.ContainerID, StartedAt: rounded(r.start), FinishedAt: rounded(r.end), ExitCode: 1}
		} else {
			status.State.Running = &struct{ StartedAt time.Time }{rounded(r.start)}
		}
	}
	p.Status.ContainerStatuses = []api.ContainerStatus{status}
	return p
}

// state has an agent follow the pod, through any outages in which the kubelet's reports are lost.
func (k kubelet) state(random *rand.Rand, outages bool) (all format.Statement) {
	const tick, lag = second / 4, int64(api.Lag / time.Microsecond)
	history, ledger, end := History{}, inventory.NewLedger(1), k.runs[len(k.runs)-1].end+60*second
	pod := podWith("", "")[0]
	var heard, awayUntil int64
	for now := int64(4 * second); now < end; now += tick {
		if outages && random.IntN(200) == 0 && now < end-150*second {
			awayUntil = now + random.Int64N(90*second)
		}
		if now > awayUntil {
			history.Update([]api.Pod{k.pod(pod, now)}, clock.Time(now), clock.Time(ledger.Through))
			heard = now - lag
		}
		var news []inventory.Process
		for i, r := range k.runs {
			p := inventory.Process{ID: format.ProcessID(i + 1), Name: "web.shop", Tenant: "u", Born: r.start + 1000, Seen: now}
			if r.end <= now {
				p.Seen, p.Gone = 0, now
			}
			if r.recorded && p.Born <= now && r.end > now-tick {
				news = append(news, p)
			}
		}
		a := ledger.With(news).State(inventory.Listing{Through: clock.Time(heard), Lives: history.Lives()}, clock, now)
		all.Through, all.Missing, all.Allowed, ledger = a.Through, append(all.Missing, a.Missing...), append(all.Allowed, a.Allowed...), a.Next
	}
	return all
}

func TestEachUnrecordedRunIsMissingOrNamedAndNoRecordedOneBreaksTime(t *testing.T) {
	for seed := range uint64(240) {
		random, allRecorded := rand.New(rand.NewPCG(seed, 0)), seed%2 == 0
		k := inventKubelet(random, allRecorded)
		stated := k.state(random, seed%4 >= 2)
		if last := k.runs[len(k.runs)-1]; stated.Through < last.end {
			t.Errorf("seed %d: %+v was never stated", seed, last)
		}
		if allRecorded && len(stated.Missing) > 0 {
			t.Errorf("seed %d: every run was recorded, and %+v is missing", seed, stated.Missing[0])
		}
		told := slices.Concat(stated.Missing, stated.Allowed)
		for _, r := range k.runs {
			for at := r.start + second/2; !r.recorded && at < r.end; at += second / 2 {
				if !slices.ContainsFunc(told, func(m format.MissingLife) bool { return m.From <= at && at <= m.To && m.Name == "web.shop" }) {
					t.Errorf("seed %d: %+v ran unrecorded at %d, which is neither missing nor named", seed, r, at)
					break
				}
			}
		}
	}
}

func TestAPodThatLosesItsLabelBreaksNoTime(t *testing.T) {
	h := History{}
	h.Update(podWith("", ""), clock.Time(10*second), clock.Time(7*second))
	h.Update(podWith("reprise.dev/record", "app"), clock.Time(11*second), clock.Time(8*second))
	ledger := inventory.Ledger{Began: 1, Through: 8 * second}.With([]inventory.Process{{ID: 1, Name: "web.shop", Tenant: "u", Born: second, Seen: 15 * second}})
	if got := ledger.State(inventory.Listing{Through: clock.Time(12 * second), Lives: h.Lives()}, clock, 15*second); len(got.Missing) > 0 {
		t.Errorf("the statement is %+v", got.Statement)
	}
}
