package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/config/configtest"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

func TestARunningNodeTakesUpARevocation(t *testing.T) {
	f := recordertest.NewSmall(t, "us")
	old := must.Get(config.Load(f.Path))
	f.Config.Revoked = config.Revoked{"client:ada"}
	must.Do(t, f.Config.Save(f.Path))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if cfg := (&app{config: f.Path}).awaitChange(ctx, slog.New(slog.DiscardHandler), old, reloadPolicy{}); cfg == nil || len(cfg.Revoked) != 1 {
		t.Error("the node carries on with the old list")
	}
}

func TestARunningNodeTakesUpTheChangesThatConcernIt(t *testing.T) {
	recorder := reloadPolicy{delay: func(*config.Config) time.Duration { return 0 }, storage: true}
	for name, c := range map[string]struct {
		policy reloadPolicy
		change func(*config.Config)
	}{
		"a longer keep_for":   {recorder, func(c *config.Config) { c.KeepFor *= 2 }},
		"an agent's keep_for": {reloadPolicy{cluster: "us", host: "host"}, func(c *config.Config) { c.KeepFor /= 2 }},
		"no more faults":      {reloadPolicy{}, func(c *config.Config) { c.Faults = !c.Faults }},
		"a larger spool":      {reloadPolicy{}, func(c *config.Config) { c.SpoolSize *= 2 }},
		"a later fence":       {recorder, func(c *config.Config) { c.FenceAfter *= 2 }},
		"a new archive":       {recorder, func(c *config.Config) { c.Archive = "s3://recordings" }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := recordertest.NewSmall(t, "us")
			old := must.Get(config.Load(f.Path))
			changed := must.Get(config.Load(f.Path))
			c.change(changed)
			must.Do(t, changed.Save(f.Path))
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if (&app{config: f.Path}).awaitChange(ctx, slog.New(slog.DiscardHandler), old, c.policy) == nil {
				t.Error("the node carries on with the old config")
			}
		})
	}
}

// stopOnWrite ends a wait when a node logs its complaint.
type stopOnWrite context.CancelFunc

func (stop stopOnWrite) Write(b []byte) (int, error) {
	stop()
	return len(b), nil
}

func TestANodeSkipsToAConfigOnlyIfThatWorks(t *testing.T) {
	f := recordertest.Start(t, "us")
	edited := func(change func(*config.Config)) *config.Config {
		cfg := must.Get(config.Load(f.Path))
		change(cfg)
		return cfg
	}
	current := edited(func(*config.Config) {})
	for name, c := range map[string]struct {
		old, next *config.Config
		taken     bool
	}{
		"it missed a replacement":  {edited(func(c *config.Config) { c.Clusters[0].Recorders[0].Name = "us-9" }), current, true},
		"two recorders go at once": {current, edited(func(c *config.Config) { c.Clusters[0].Recorders = c.Clusters[0].Recorders[:1] }), false},
		"the archive is mistyped":  {current, edited(func(c *config.Config) { c.Archive = "s3://recordings?disable_http=true" }), false},
	} {
		must.Do(t, c.next.Save(f.Path))
		ctx, stop := context.WithCancel(t.Context())
		log := slog.New(slog.NewTextHandler(stopOnWrite(stop), nil))
		if c.taken { // a slow recorder may need asking again
			log = slog.New(slog.DiscardHandler)
		}
		limit := time.AfterFunc(2*time.Minute, stop)
		got := (&app{config: f.Path}).awaitChange(ctx, log, c.old, reloadPolicy{dial: dialAsClient, storage: true})
		limit.Stop()
		if (got != nil) != c.taken {
			t.Errorf("%s: the config is taken up: %v", name, got != nil)
		}
	}
}

func TestANodeTakesUpARenewedCertificateOnlyIfItWorks(t *testing.T) {
	soon, past := time.Now().Add(time.Hour), time.Now().Add(-time.Hour)
	for name, c := range map[string]struct {
		expires                 time.Time
		foreign, dropsCA, taken bool
	}{
		"renewed":                         {expires: soon, taken: true},
		"expired":                         {expires: past},
		"of another authority":            {expires: soon, foreign: true},
		"an earlier authority is dropped": {expires: soon, dropsCA: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, own := recordertest.NewSmall(t, "us"), configtest.NewAuthority(t)
			cfg := must.Get(config.Load(f.Path))
			authorities, _, _ := cfg.Keys.TLSFiles(config.RoleRecorder)
			must.Do(t, config.WriteFile(authorities, append(must.Get(os.ReadFile(authorities)), own.PEM()...)))
			policy := reloadPolicy{credentials: config.Credentials{Role: config.RoleRecorder}.In(cfg.Keys)}
			if c.dropsCA {
				must.Do(t, config.WriteFile(authorities, own.PEM()))
			}
			if c.foreign {
				own = configtest.NewAuthority(t)
			}
			own.Issue(cfg.Keys, config.RoleRecorder, c.expires)
			ctx, stop := context.WithTimeout(t.Context(), time.Minute)
			defer stop()
			got := (&app{config: f.Path}).awaitChange(ctx, slog.New(slog.NewTextHandler(stopOnWrite(stop), nil)), cfg, policy)
			if (got != nil) != c.taken || errors.Is(ctx.Err(), context.DeadlineExceeded) {
				t.Errorf("it is taken up: %v; the wait ended with %v", got != nil, ctx.Err())
			}
		})
	}
}

func TestARecorderSkipsOnlyAnotherClustersLists(t *testing.T) {
	f := recordertest.NewSmall(t, "us", "eu")
	f.StartAll()
	current := must.Get(config.Load(f.Path))
	policy := reloadPolicy{recorder: "us-1", dial: func(cfg *config.Config) (*client.Fleet, error) { return dialAsRecorder(cfg, "us-1") }}
	afterMissingTwoChanges := func(cluster int) error {
		old := must.Get(config.Load(f.Path))
		old.Clusters[cluster].Recorders = append(old.Clusters[cluster].Recorders, config.Recorder{Name: "gone-1"}, config.Recorder{Name: "gone-2"})
		return policy.admit(t.Context(), current, old)
	}
	must.Eventually(t, "taking up the other cluster's list", func() error { return afterMissingTwoChanges(1) })
	if afterMissingTwoChanges(0) == nil {
		t.Error("it skipped a list of its own cluster")
	}
}

func TestANodeSkipsToAGroupsListOnlyIfThatGroupAcceptsIt(t *testing.T) {
	t.Parallel()
	f := recordertest.NewSmall(t, "us")
	f.AddGroup("new")
	f.StartAll()
	current, other := must.Get(config.Load(f.Path)), must.Get(config.Load(f.Path))
	group := &other.Clusters[0].Groups[0]
	group.Recorders = append(group.Recorders, config.Recorder{Name: "new-2", Address: group.Recorders[0].Address}, config.Recorder{Name: "new-3", Address: group.Recorders[0].Address})
	policy := reloadPolicy{dial: dialAsClient}
	must.Eventually(t, "taking up the list that the group has", func() error { return policy.admit(t.Context(), current, other) })
	if policy.admit(t.Context(), other, current) == nil {
		t.Error("two recorders were added to a group at once")
	}
}

func TestARefusedRenewalBlocksNoRevocation(t *testing.T) {
	t.Parallel()
	f := recordertest.NewSmall(t, "us")
	f.Config.RevokedSince = new(atomic.Pointer[config.Revoked])
	f.StartAll()
	caller := f.Dial(config.RoleAgent).Cluster("us")
	must.Get(caller.Now(t.Context()))

	policy := reloadPolicy{credentials: config.Credentials{Role: config.RoleRecorder}.In(f.Config.Keys)}
	configtest.NewAuthority(t).Issue(f.Config.Keys, config.RoleRecorder, time.Now().Add(time.Hour))
	next := must.Get(config.Load(f.Path))
	next.Revoked = config.Revoked{"agent:host"}
	must.Do(t, next.Save(f.Path))
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	if (&app{config: f.Path}).awaitChange(ctx, slog.New(slog.NewTextHandler(stopOnWrite(stop), nil)), f.Config, policy) != nil {
		t.Fatal("a certificate of another authority is taken up")
	}
	if _, err := caller.Now(t.Context()); !strings.Contains(fmt.Sprint(err), "revoked") {
		t.Errorf("a call by the revoked host ends with %v", err)
	}
}

// Each poll asks whether the recorders accept a list. The file is changed at the first few of those.
func TestAConfigIsTakenUpOnlyOnceItHasStoppedChanging(t *testing.T) {
	t.Parallel()
	const writes = 4
	f := recordertest.NewSmall(t, "us")
	f.StartAll()
	old, next := must.Get(config.Load(f.Path)), must.Get(config.Load(f.Path))
	old.Clusters[0].Recorders[0].Name = "us-9"
	writeMore := func(cfg *config.Config) (*client.Fleet, error) {
		if n := len(next.Revoked); n < writes {
			next.Revoked = append(next.Revoked, fmt.Sprint("client:user", n))
			must.Do(t, next.Save(f.Path))
			time.Sleep(reloadPoll) // the recorders are slow to answer
		}
		return dialAsClient(cfg)
	}
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
	defer stop()
	got := (&app{config: f.Path}).awaitChange(ctx, slog.New(slog.DiscardHandler), old, reloadPolicy{dial: writeMore})
	if got == nil || len(got.Revoked) != writes {
		t.Errorf("it took up %+v", got)
	}
}
