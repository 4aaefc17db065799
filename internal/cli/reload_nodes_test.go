package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"reprise.dev/reprise/internal/alerts"
	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/retention"
)

// A followed node runs with any config but those whose FenceAfter is among the broken ones.
type followed struct {
	mu      sync.Mutex
	running *config.Config
	starts  int
	broken  []time.Duration
	unclean bool // it fails as it stops, as with a full disk
}

func (n *followed) with(use func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	use()
}

func (n *followed) run(ctx context.Context, cfg *config.Config) (err error) {
	n.with(func() {
		if n.starts++; slices.Contains(n.broken, cfg.FenceAfter) {
			err = errors.New("its port is taken")
		} else {
			n.running = cfg
		}
	})
	if err != nil {
		return err
	}
	<-ctx.Done()
	n.with(func() {
		if n.running = nil; n.unclean {
			err = errors.New("its disk is full")
		}
	})
	return err
}

// follow runs the node until the test ends, and fails that if it ends sooner.
func (n *followed) follow(t *testing.T, path string, policy reloadPolicy) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := (&app{config: path}).followConfig(t.Context(), slog.New(slog.DiscardHandler), policy, n.run); t.Context().Err() == nil {
			t.Errorf("the node has ended: %v", err)
		}
	}()
	t.Cleanup(func() { <-done })
	synctest.Wait()
}

func TestAReloadEndsNoNode(t *testing.T) {
	t.Parallel()
	policies := []reloadPolicy{
		{delay: inTurn("us-1"), recorder: "us-1", storage: true}, {cluster: "us", host: "host"}, {stateless: true, storage: true}, {storage: true}, {},
	}
	for seed := range uint64(2 * len(policies)) {
		synctest.Test(t, func(t *testing.T) {
			f, n, dice := recordertest.NewSmall(t, "us"), new(followed), rand.New(rand.NewPCG(seed, 0))
			n.follow(t, f.Path, policies[int(seed)%len(policies)])
			for change := range 8 {
				worked, breaks := f.Config.FenceAfter, dice.IntN(2) == 0
				f.Config.FenceAfter += time.Second
				f.Config.Revoked = append(f.Config.Revoked, fmt.Sprint("client:user", change))
				n.with(func() {
					if n.unclean = dice.IntN(2) == 0; breaks {
						n.broken = []time.Duration{f.Config.FenceAfter}
					}
				})
				want := func(fenceAfter time.Duration) {
					synctest.Wait()
					n.with(func() {
						if n.running == nil || n.running.FenceAfter != fenceAfter || !slices.Equal(n.running.Revoked, f.Config.Revoked) {
							t.Fatalf("seed %d, change %d: want a fence after %v and %v revoked, and the node runs with %+v", seed, change, fenceAfter, f.Config.Revoked, n.running)
						}
					})
				}
				must.Do(t, f.Config.Save(f.Path))
				if time.Sleep(10 * time.Second); breaks {
					want(worked)
					n.with(func() { n.broken = nil })
					time.Sleep(firstRetry)
				}
				want(f.Config.FenceAfter)
			}
		})
	}
}

func TestAnAgentThatEnrolsAfterItStartsTakesUpAConfig(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, n := recordertest.NewSmall(t, "us"), new(followed)
		keys := string(f.Config.Keys)
		must.Do(t, errors.Join(os.Rename(keys, keys+".later"), os.Mkdir(keys, 0o700)))
		n.follow(t, f.Path, reloadPolicy{credentials: config.Credentials{Role: config.RoleWorker}})
		time.Sleep(5 * time.Second)
		must.Do(t, errors.Join(os.Remove(keys), os.Rename(keys+".later", keys)))
		time.Sleep(5 * time.Second)
		f.Config.Faults = !f.Config.Faults
		must.Do(t, f.Config.Save(f.Path))
		time.Sleep(5 * time.Second)
		n.with(func() {
			if n.starts != 2 || n.running.Faults != f.Config.Faults {
				t.Errorf("it has started %d times, and runs with %+v", n.starts, n.running)
			}
		})
	})
}

func TestAlertsArePinnedInAGroupThatWasAdded(t *testing.T) {
	t.Parallel()
	f := recordertest.NewSmall(t, "us")
	f.StartAll()
	listener, ready, done := must.Get(net.Listen("tcp", "127.0.0.1:0")), make(chan struct{}), make(chan error)
	r := &alerts.Receiver{Token: "secret", KeepFor: time.Hour, Log: slog.New(slog.DiscardHandler)}
	go func() {
		done <- (&app{config: f.Path}).receiveAlerts(t.Context(), r, listener, sync.OnceFunc(func() { close(ready) }))
	}()
	t.Cleanup(func() { must.Do(t, <-done) })
	<-ready

	f.StopAll()
	f.AddGroup("new")
	f.StartAll()
	body := fmt.Sprintf(`{"alerts": [{"labels": {"alertname": "Slow"}, "startsAt": %q}]}`, time.Now().Format(time.RFC3339))
	must.Eventually(t, "pinning", func() error {
		request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, fmt.Sprintf("http://%v/alerts", listener.Addr()), strings.NewReader(body)))
		request.Header.Set("Authorization", "Bearer secret")
		reply := must.Get(http.DefaultClient.Do(request))
		if must.Do(t, reply.Body.Close()); reply.StatusCode != http.StatusOK {
			return errors.New(reply.Status)
		}
		kept, err := retention.Read(t.Context(), f.Dial(config.RoleClient).Group("new"))
		if len(kept.Pins) == 0 {
			return errors.Join(errors.New("the new group has no pin"), err)
		}
		return nil
	})
}
