package recorder_test

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/roster"
)

// Hosts join through every recorder while the roster is closed through every recorder, and the
// recorders restart in turn. Whatever was ever handed out must have had no host missing.
func TestNoHostJoinsBehindAClosedRoster(t *testing.T) {
	t.Parallel()
	f, c := start(t)
	ctx, stop := context.WithCancel(t.Context())
	var mu sync.Mutex
	var handedOut []roster.Roster
	var callers sync.WaitGroup
	for i := range 6 {
		via := f.DialPrivileged().Cluster("us")
		via.Recorders = via.Recorders[i%3:][:1]
		callers.Go(func() {
			for n := 0; ctx.Err() == nil; n++ {
				var r roster.Roster
				now, err := via.Now(ctx)
				if err == nil && i < 3 {
					r, err = via.Roster(ctx, now+50_000)
				} else if err == nil {
					r, err = via.Join(ctx, fmt.Sprint("host", i, "-", n))
				}
				if err == nil {
					mu.Lock()
					handedOut = append(handedOut, r)
					mu.Unlock()
				}
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	for _, name := range []string{"us-1", "us-2", "us-3"} {
		f.Stop(name)
		f.Start(name)
		f.AwaitReady()
		join(t, c, "after "+name)
	}
	stop()
	callers.Wait()

	all := join(t, c, "last")
	for _, r := range handedOut {
		if merged := all.Merge(r); !slices.Equal(merged.Members, all.Members) {
			t.Fatalf("%d members were forgotten", len(merged.Members)-len(all.Members))
		}
		for _, m := range all.Members {
			if _, listed := r.Latest(m.Host); m.Since <= r.Through && !listed {
				t.Fatalf("%+v is missing from a roster closed through %d", m, r.Through)
			}
		}
	}
	if len(handedOut) == 0 {
		t.Fatal("no roster was handed out")
	}
}

// A leader remembers how long each member's log was, and a member that it finds shorter panics.
// Which recorder leads is not known, so the three cases have each a different survivor.
func TestAMemberIsRolledBackAsAnotherDies(t *testing.T) {
	names := []string{"us-1", "us-2", "us-3", "us-1", "us-2"}
	for i := range 3 {
		rolledBack, dead := names[i+1], names[i+2]
		t.Run(names[i]+" survives", func(t *testing.T) {
			t.Parallel()
			f, c := start(t)
			dir, old := filepath.Join(f.Dir(rolledBack), "etcd"), f.Dir("old")
			must.Do(t, os.CopyFS(old, os.DirFS(dir)))
			for n := range 10 {
				join(t, c, fmt.Sprint("host", n))
			}
			f.Stop(rolledBack)
			f.Stop(dead)
			must.Do(t, errors.Join(os.RemoveAll(dir), os.Rename(old, dir)))
			f.Start(rolledBack)
			f.AwaitReady()
			if r := join(t, c, "last"); len(r.Members) != 11 {
				t.Errorf("the roster is %+v", r)
			}
		})
	}
}

// A host joins while one recorder is away. Of the two that know, one dies and the other is rolled
// back. The two that are left are a majority, and neither has heard of the host.
func TestAForgetfulMajorityClosesNoRoster(t *testing.T) {
	for _, rebooted := range []bool{false, true} {
		t.Run(fmt.Sprint("rebooted=", rebooted), func(t *testing.T) {
			t.Parallel()
			f, c := start(t)
			join(t, c, "first")
			f.StopAll()
			must.Do(t, os.CopyFS(f.Dir("old"), os.DirFS(f.Dir("us-2"))))
			f.Start("us-1")
			f.Start("us-2")
			join(t, c, "second") // a mere restart does not need the third
			f.StopAll()
			must.Do(t, errors.Join(os.RemoveAll(f.Dir("us-2")), os.Rename(f.Dir("old"), f.Dir("us-2"))))
			if rebooted {
				must.Do(t, os.Remove(filepath.Join(f.Dir("run"), "us-2.roster")))
			}

			f.Start("us-2")
			f.Start("us-3")
			for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
				if r, err := c.Roster(t.Context(), time.Now().UnixMicro()); err == nil {
					t.Fatalf("a roster was closed without the second host: %+v", r)
				}
			}
			f.Start("us-1")
			if r := join(t, c, "third"); len(r.Members) != 3 {
				t.Errorf("the roster is %+v", r)
			}
		})
	}
}

func TestTheOperatorsEtcdServesInstead(t *testing.T) {
	t.Parallel()
	f := recordertest.New(t, "us")
	c := embed.NewConfig()
	c.Dir, c.LogLevel = t.TempDir(), "fatal"
	c.ListenPeerUrls, c.ListenClientUrls = nil, []url.URL{{Scheme: "https", Host: "127.0.0.1:0"}}
	c.AdvertiseClientUrls = c.ListenClientUrls
	authority, certificate, key := f.Config.Keys.TLSFiles(config.RoleRecorder)
	c.ClientTLSInfo = transport.TLSInfo{TrustedCAFile: authority, CertFile: certificate, KeyFile: key, ClientCertAuth: true}
	operators := must.Get(embed.StartEtcd(c))
	defer operators.Close()

	f.Config.Clusters[0].Etcd = []string{"https://" + operators.Clients[0].Addr().String()}
	f.StartAll()
	defer f.StopAll()
	join(t, f.Dial(config.RoleAgent).Cluster("us"), "host")
	f.Stop("us-3") // once they have all met, two are enough
	join(t, f.DialPrivileged().Cluster("us"), "another")
	if revision := operators.Server.KV().Rev(); revision < 2 {
		t.Errorf("the operator's etcd is at revision %d", revision)
	}
}

func BenchmarkAThousandHostsJoin(b *testing.B) {
	for range b.N {
		b.StopTimer()
		f := recordertest.Start(b, "us")
		c := f.DialPrivileged().Cluster("us")
		b.StartTimer()
		var hosts sync.WaitGroup
		for i := range 1000 {
			hosts.Go(func() {
				for _, err := c.Join(b.Context(), fmt.Sprint("host", i)); err != nil; _, err = c.Join(b.Context(), fmt.Sprint("host", i)) {
					client.Pause(b.Context())
				}
			})
		}
		hosts.Wait()
		b.StopTimer()
		b.ReportMetric(float64(c.Health(b.Context())[0].GetStoredBytes()), "stored-bytes")
		f.StopAll()
	}
}
