package recorder_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/audit"
	"reprise.dev/reprise/internal/store/board"
	"reprise.dev/reprise/internal/store/client"
)

func note(topic string) client.Item {
	return client.Item{ID: format.Sum([]byte(topic)), Topic: topic, Time: 1, Summary: []byte(topic)}
}

func bulletin(text string) *api.Notice {
	return &api.Notice{Key: "faults/" + text, Value: []byte(text), Posted: 1, Expires: time.Now().Add(time.Hour).UnixMicro()}
}

const orders, allClear = `{"orders":[{"id":7}]}`, `{"cleared":5}`

// Items are wrapped by a recorder, so that only the caller's certificate stands in their way.
func TestRightsAreSeparate(t *testing.T) {
	t.Parallel()
	f, insider := start(t)
	join(t, insider, "host")
	data, ctx, signer := put(t, insider, 0, 1)[0], t.Context(), f.Dial(config.RoleRecorder).Cluster("us")
	type try func(*client.Cluster) error
	store := func(it client.Item) try {
		return func(c *client.Cluster) error { return c.PutWrapped(ctx, must.Get(signer.Wrap(it))) }
	}
	post := func(n *api.Notice) try { return func(c *client.Cluster) error { return c.Post(ctx, n) } }
	chunk := must.Get(insider.WrapChunk([32]byte{}, []byte("chunk")))
	pin := client.Note("pins", 1, []byte(`{"name":"p","from":1,"to":2,"state":"held","turn":1}`))
	squatter := pin
	squatter.ID[0]++
	summary := func(host string) try {
		text := (&format.Summary{Host: host, Cluster: "us", Time: 1}).Encode()
		return store(client.Item{ID: format.Sum(text), Topic: client.TopicSummaries, Time: 1, Summary: text})
	}
	enlist := func(host string) try {
		return func(c *client.Cluster) error { _, err := c.Join(ctx, host); return err }
	}
	report := func(host string) try {
		return func(c *client.Cluster) error { _, err := c.Report(ctx, &api.AgentHealth{Host: host}); return err }
	}

	for what, right := range map[string]struct {
		try
		roles string
	}{
		"store a chunk":      {func(c *client.Cluster) error { return c.PutWrapped(ctx, chunk) }, "agent recorder"},
		"misname a chunk":    {store(client.Item{ID: client.ID{1}}), "recorder"},
		"store a summary":    {summary("host"), "agent recorder"},
		"forge a summary":    {summary("other"), "recorder"},
		"join for another":   {enlist("other"), "recorder"},
		"report":             {report("host"), "agent"},
		"report for another": {report("other"), ""},
		"post for another":   {post(&api.Notice{Key: "listeners/host2"}), ""},
		"store a manifest":   {store(note("manifests")), "recorder"},
		"store an entry":     {store(note("audit")), "recorder"},
		"expire the past":    {store(note("horizons")), "recorder"},
		"pin":                {store(pin), "client recorder"},
		"store a seal":       {store(note("sealed")), "recorder"},
		"store an old seal":  {store(note("seals")), "recorder"},
		"delay deletion":     {func(c *client.Cluster) error { _, err := c.Copies(ctx, []client.ID{data.ID}); return err }, "agent recorder"},
		"take another's id":  {store(squatter), "recorder"},
		"inject":             {post(bulletin(orders)), "injector"},
		"post listeners":     {post(&api.Notice{Key: "listeners/host"}), "agent"},
		"post a census":      {post(&api.Notice{Key: "census/us"}), "client"},
		"post fences":        {post(&api.Notice{Key: "fenced/us"}), "recorder"},
		"fetch":              {func(c *client.Cluster) error { _, err := c.Stored(ctx, data.ID); return err }, "client recorder worker"},
		"list":               {func(c *client.Cluster) error { _, err := c.List(ctx, "t", 0, 1); return err }, "client recorder worker"},
		"join":               {enlist("host"), "agent recorder"},
		"fence":              {func(c *client.Cluster) error { _, err := c.Fence(ctx, "nobody", 1); return err }, "recorder"},
		"close the roster":   {func(c *client.Cluster) error { _, err := c.Roster(ctx, 1); return err }, "recorder"},
		"read the roster":    {func(c *client.Cluster) error { _, err := c.Roster(ctx, 0); return err }, "agent client injector recorder worker"},
	} {
		for _, role := range []config.Role{config.RoleAgent, config.RoleClient, config.RoleInjector, config.RoleRecorder, config.RoleWorker} {
			c := f.Dial(role).Cluster("us")
			if strings.Contains(right.roles, string(role)) {
				must.Eventually(t, string(role)+" may "+what, func() error { return right.try(c) })
			} else if err := right.try(c); err == nil || !strings.Contains(err.Error(), "permission_denied") {
				t.Errorf("%s may not %s, and got: %v", role, what, err)
			}
		}
	}
}

func TestWithoutAQuorumOnlyFaultsAreRefused(t *testing.T) {
	t.Parallel()
	f, insider := start(t)
	data := put(t, insider, 0, 1)
	awaitWhole(t, insider, data)
	f.Stop("us-1")
	f.Stop("us-2")
	injector := f.Dial(config.RoleInjector).Cluster("us")
	posted := func(n *api.Notice) bool { return n.Key != board.Pinned+"us" } // a recorder posts that itself, every 10 s
	if err := injector.Post(t.Context(), bulletin(orders)); err == nil || slices.ContainsFunc(must.Get(injector.Notices(t.Context())), posted) {
		t.Errorf("faults were posted with no quorum to log them: %v", err)
	}
	must.Do(t, injector.Post(t.Context(), bulletin(allClear)))
	must.Get(f.Dial(config.RoleClient).Cluster("us").Get(t.Context(), data[0].ID))

	// The entries reach the others, and outlive the one disk that they were on.
	f.Start("us-1")
	f.Start("us-2")
	stored := must.Get(insider.List(t.Context(), client.TopicAudit, 0, time.Now().Add(time.Hour).UnixMicro()))
	for _, e := range stored.Entries {
		awaitWhole(t, insider, []client.Item{{ID: e.ID}})
	}
	f.Stop("us-3")
	entries, _, err := audit.Read(t.Context(), insider, 0)
	must.Do(t, err)
	for who, action := range map[string]audit.Action{"injector": audit.Clear, "client": audit.Pull} {
		if !slices.ContainsFunc(entries, func(e audit.Entry) bool { return e.Who == who && e.Action == action }) {
			t.Errorf("no %s by %s in %+v", action, who, entries)
		}
	}
}

// Each forger has the fleet's key, as every host does.
func TestOnlyARecorderCanSignAManifest(t *testing.T) {
	t.Parallel()
	f, c := start(t)
	foreign := config.Keys(filepath.Join(t.TempDir(), "keys"))
	must.Do(t, foreign.Generate())
	signedWith := func(keys config.Keys, role config.Role) *api.Item {
		cfg := *f.Config
		cfg.Keys = config.Keys(t.TempDir())
		must.Do(t, os.CopyFS(string(cfg.Keys), os.DirFS(string(f.Config.Keys))))
		_, cert, key := keys.TLSFiles(role)
		if role == config.RoleAgent {
			must.Do(t, keys.Issue("host"))
			cert, key = keys.HostFile("host"), keys.HostFile("host")
		}
		_, asCert, asKey := cfg.Keys.TLSFiles(config.RoleRecorder)
		must.Do(t, os.WriteFile(asCert, must.Get(os.ReadFile(cert)), 0o600))
		must.Do(t, os.WriteFile(asKey, must.Get(os.ReadFile(key)), 0o600))
		return must.Get(must.Get(client.Dial(&cfg, config.RoleRecorder, "us")).Cluster("us").Wrap(note("manifests")))
	}
	must.Do(t, c.Verify(signedWith(f.Config.Keys, config.RoleRecorder)))

	unsigned, borrowed := signedWith(f.Config.Keys, config.RoleRecorder), signedWith(f.Config.Keys, config.RoleRecorder)
	unsigned.Label.Signature, unsigned.Label.Signer = nil, nil
	borrowed.Label.Signature = must.Get(f.Dial(config.RoleRecorder).Cluster("us").Wrap(note("audit"))).Label.Signature
	for how, forged := range map[string]*api.Item{
		"by nobody":                     unsigned,
		"by an agent":                   signedWith(f.Config.Keys, config.RoleAgent),
		"by another fleet's recorder":   signedWith(foreign, config.RoleRecorder),
		"with another item's signature": borrowed,
	} {
		if c.Verify(forged) == nil || c.PutWrapped(t.Context(), forged) == nil {
			t.Errorf("a manifest signed %s was believed", how)
		}
	}
}

func TestARefusalSaysWhoMayNotDoWhat(t *testing.T) {
	t.Parallel()
	f, _ := start(t)
	agent := f.Dial(config.RoleAgent).Cluster("us")
	_, listing := agent.List(t.Context(), "t", 0, 1)
	for what, err := range map[string]error{"call " + api.RecorderListProcedure: listing, "store item": agent.Put(t.Context(), note("seals"))} {
		if !errors.Is(err, client.ErrRefused) || errors.Is(err, client.ErrNoQuorum) || strings.Count(err.Error(), `"agent:host" may not `+what) != 1 {
			t.Errorf("an agent tried to %s, and got: %v", what, err)
		}
	}
}
