package config

import (
	"crypto"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/google/go-cmp/cmp"

	"reprise.dev/reprise/internal/must"
)

const sample = `checkpoint_every: 5s
ring_size: 8MiB
clusters:
  - name: us
    recorders:
      - name: us-1
        address: 10.0.0.1:7400
        via: {eu: "gateway:7400"}
  - name: eu
    etcd: ["https://etcd:2379"]
    recorders: [{name: eu-1, address: "10.1.0.1:7400"}]
`

func load(t testing.TB, text string) (*Config, error) {
	path := filepath.Join(t.TempDir(), "config.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func TestSavedConfigLoadsTheSame(t *testing.T) {
	c := must.Get(load(t, sample))
	if c.CheckpointEvery != 5*time.Second || c.RingSize != 8<<20 || c.CompanionPorts.First != 61000 {
		t.Errorf("settings and defaults: %+v", c.Recording)
	}
	r, _, _, err := c.Recorder("us-1")
	if err != nil || r.AddressFrom("eu") != "gateway:7400" || r.AddressFrom("us") != "10.0.0.1:7400" {
		t.Errorf("recorder %+v, %v", r, err)
	}
	path := filepath.Join(t.TempDir(), "again.yaml")
	if err := c.Save(path); err != nil {
		t.Fatal(err)
	}
	if diff := cmp.Diff(c, must.Get(Load(path))); diff != "" {
		t.Error(diff)
	}
}

func TestMistakesHaveLines(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{"ring_size", "ring_sise", `:2: unknown field "ring_sise"`},
		{"5s", "soon", `:1: "soon" is not a duration`},
		{"5s", "5", `:1: "5" is not a duration`},
		{"5s", "1ms", ":1: checkpoint_every must be at least"},
		{"8MiB", "big", `:2: "big" is not a size`},
		{"8MiB", "8KiB", ":2: ring_size must be a multiple"},
		{"name: eu-1", "name: us-1", `:11: duplicate recorder name "us-1", first used on line 6`},
		{"{eu:", "{ap:", `:8: unknown cluster "ap"; choose from us, eu`},
		{"10.0.0.1:7400", "10.0.0.1", `:7: recorder "us-1" needs its address as HOST:PORT`},
		{"10.1.0.1:7400", "10.0.0.1:7400", ":11: 10.0.0.1:7400 is already the address"},
		{`["https://etcd:2379"]`, "etcd", ":10: expected a list"},
		{"        address: 10.0", "       address: 10.0", ":7: "},
		{"10.0.0.1:7400", "10.0.0.1:74000", `:7: recorder "us-1" needs its address`},
		{"10.0.0.1:7400", "10.0.0.1:74OO", `:7: recorder "us-1" needs its address`},
		{"gateway:7400", "gateway:", `:8: "gateway:" is not HOST:PORT`},
		{"https://etcd:2379", "not a url", `:10: "not a url" is not a URL`},
		{"https://etcd:2379", "https://etcd:237900", `:10: "https://etcd:237900" is not a URL`},
		{"ring_size: 8MiB", "archive: s3://b?regoin=x", `:2: the archive has an unknown parameter "regoin"`},
		{"ring_size: 8MiB", "archive: s3://b?endpoint=minio:9000", ":2: the archive's endpoint"},
		{"ring_size: 8MiB", "archive: s3://?region=x", ":2: archive must be a URL"},
		{sample, "", ":1: a fleet needs"},
	} {
		_, err := load(t, strings.Replace(sample, c.old, c.new, 1))
		if err == nil || !strings.Contains(err.Error(), "config.yaml"+c.want) {
			t.Errorf("with %q: got %v, want %s", c.new, err, c.want)
		}
	}
}

func FuzzLoad(f *testing.F) {
	f.Add(sample)
	f.Fuzz(func(t *testing.T, text string) {
		if c, err := load(t, text); err == nil {
			c.Home()
		}
	})
}

func newKeys(t *testing.T) Keys {
	k := Keys(t.TempDir())
	if err := k.Generate(); err != nil {
		t.Fatal(err)
	}
	return k
}

func TestKeysAreNeverOverwritten(t *testing.T) {
	k := newKeys(t)
	secret, hashKey := must.Get(k.Secret()), must.Get(k.HashKey())
	if k.Generate() == nil || must.Get(k.Secret()) != secret || must.Get(k.HashKey()) != hashKey {
		t.Error("a second Generate was not refused")
	}
	if other := newKeys(t); must.Get(other.Secret()) == secret || must.Get(other.HashKey()) == hashKey {
		t.Error("two fleets share a secret")
	}
}

func TestIdentityOpensWhatRecipientCloses(t *testing.T) {
	k := newKeys(t)
	closed := must.Get(age.EncryptReader(strings.NewReader("cargo"), must.Get(k.Recipient())))
	if got := must.Get(io.ReadAll(must.Get(age.Decrypt(closed, must.Get(k.Identity()))))); string(got) != "cargo" {
		t.Errorf("got %q", got)
	}
}

func TestRecorderAdmitsOnlyItsFleet(t *testing.T) {
	k := newKeys(t)
	admitted := func(client *tls.Config) Role {
		a, b := net.Pipe()
		defer a.Close()
		go func() { _, _ = io.Copy(io.Discard, tls.Client(b, client)); _, _ = io.Copy(io.Discard, b) }()
		server := tls.Server(a, must.Get(k.ServerTLS()))
		if server.Handshake() != nil {
			return ""
		}
		return CallerOf(new(server.ConnectionState())).Role
	}
	for _, role := range sharedRoles {
		if got := admitted(must.Get(k.ClientTLS(role))); got != role {
			t.Errorf("%s was admitted as %q", role, got)
		}
	}
	stranger := must.Get(k.AgentTLS("host"))
	if got := admitted(stranger); got != RoleAgent {
		t.Errorf("an agent was admitted as %q", got)
	}
	issuer := must.Get(tls.LoadX509KeyPair(k.path(issuerFile), k.path(issuerFile)))
	usurper := must.Get(holder{issuer.Leaf, issuer.PrivateKey.(crypto.Signer)}.sign(template(string(RoleRecorder))))
	stranger.Certificates = []tls.Certificate{{Certificate: [][]byte{usurper.cert.Raw, issuer.Leaf.Raw}, PrivateKey: usurper.key}}
	if got := admitted(stranger); got != "" {
		t.Errorf("the issuer of hosts made a %q", got)
	}
	stranger.Certificates = must.Get(newKeys(t).AgentTLS("host")).Certificates
	if got := admitted(stranger); got != "" {
		t.Errorf("another fleet's agent was admitted as %q", got)
	}
}

func TestAHostNeedsItsOwnFile(t *testing.T) {
	k := newKeys(t)
	if err := errors.Join(k.Issue("a", "b"), os.Remove(k.path(issuerFile)), os.Rename(k.HostFile("b"), k.HostFile("c"))); err != nil {
		t.Fatal(err)
	}
	for host, want := range map[string]string{"a": "<nil>", "b": "reprise keys FOLDER --host b", "c": `the certificate of "agent:b"`} {
		if _, err := k.AgentTLS(host); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("host %s: got %v, want %s", host, err, want)
		}
	}
}

func TestCutIsOneWayAndExpires(t *testing.T) {
	c, now := must.Get(load(t, sample)), time.Now()
	path := filepath.Join(t.TempDir(), "links.json")
	if err := (Links{{From: "us", To: "eu", Delay: 40 * time.Millisecond, Cut: true, Until: now.Add(time.Second)}}).Save(path); err != nil {
		t.Fatal(err)
	}
	links := must.Get(ReadLinks(path))
	if l := links.Into(c, "eu", now)[0]; l.Delay != 40_000 || l.Cut == 0 {
		t.Errorf("us to eu: %+v", l)
	}
	if l := links.Into(c, "us", now)[1]; l.Delay != 0 || l.Cut != 0 {
		t.Errorf("eu to us: %+v", l)
	}
	if l := links.Into(c, "eu", now.Add(time.Second))[0]; l.Cut != 0 {
		t.Errorf("us to eu, later: %+v", l)
	}
}

func TestRevokedIgnoresStraySpacesAndRefusesWhatCannotMatch(t *testing.T) {
	c := must.Get(load(t, sample+`revoked: ["agent:web-17 ", " client: ada", "serial: 5F", "client :bob"]`))
	if diff := cmp.Diff(c.Revoked, Revoked{"agent:web-17", "client:ada", "serial:5F", "client:bob"}); diff != "" {
		t.Error(diff)
	}
	for _, entry := range []string{`"client:"`, `"agent:a, agent:b"`, `"client:a,client:b"`, `"agent:web-*"`, `"agent:web\t17"`, "agent: web-17", "null"} {
		if _, err := load(t, sample+"revoked: ["+entry+"]"); !strings.Contains(fmt.Sprint(err), "config.yaml:12: ") {
			t.Errorf("%s gives %v", entry, err)
		}
	}
}

func TestSettingsReadAsPeopleTypeThem(t *testing.T) {
	c := must.Get(load(t, sample+"keep_for: 7d\nspool_size: 64Mi\ncompanion_ports: {first: \"62000\"}"))
	if c.KeepFor != 168*time.Hour || c.SpoolSize != 64*MiB || c.CompanionPorts != (PortRange{62000, 65535}) {
		t.Errorf("got %+v", c.Recording)
	}
}

func TestRevocationsThatYAMLJoinsAreRefused(t *testing.T) {
	for _, list := range []string{
		"[client:ada client:bob]", "[client:ada serial:5F]", "[agent:web-1 injector]", "[agent:web-1 web-2]", `["agent:web-1 web-2"]`, "[client:ada bob]",
		"\n  - client:ada\n   - client:bob", "\n  - client:ada\n    client:bob", "\n  - client:ada\n    -client:bob",
	} {
		if c, err := load(t, sample+"revoked: "+list); err == nil {
			t.Errorf("%q is taken for %q", list, c.Revoked)
		}
	}
	must.Get(load(t, sample+`revoked: ["client:Ada Lovelace", agent:build-agent]`))
}

func TestAGroupMayComeAtAnyTimeAndGoOnceItIsDrained(t *testing.T) {
	with := func(groups ...Group) *Config {
		return &Config{Clusters: []Cluster{{Name: "us", Recorders: []Recorder{{Name: "a"}}, Groups: groups}}}
	}
	group := Group{Name: "g", Recorders: []Recorder{{Name: "b"}, {Name: "c"}, {Name: "d"}}}
	draining, shrunk := group, group
	draining.Draining, shrunk.Recorders = true, group.Recorders[:1]
	for name, c := range map[string]struct {
		old, next *Config
		follows   bool
	}{
		"added":              {with(), with(group), true},
		"taken out":          {with(group), with(), false},
		"drained first":      {with(draining), with(), true},
		"two recorders gone": {with(group), with(shrunk), false},
	} {
		if err := c.next.Follows(c.old); (err == nil) != c.follows {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestANewGroupConcernsOnlyItsShareOfTheHosts(t *testing.T) {
	old := &Config{Clusters: []Cluster{{Name: "us", Groups: []Group{{Name: "b"}, {Name: "c"}}}, {Name: "eu"}}}
	next := &Config{Clusters: []Cluster{{Name: "us", Groups: []Group{{Name: "b"}, {Name: "c"}, {Name: "d"}}}, {Name: "eu"}}}
	concerned := map[string]int{}
	for i := range 1000 {
		for _, cluster := range []string{"us", "eu"} {
			if host := strconv.Itoa(i); !reflect.DeepEqual(old.ClustersFor(cluster, host), next.ClustersFor(cluster, host)) {
				concerned[cluster]++
			}
		}
	}
	if concerned["us"] < 200 || concerned["us"] > 300 || concerned["eu"] > 0 {
		t.Errorf("of 1,000 hosts in each cluster, these start again: %v", concerned)
	}
}
