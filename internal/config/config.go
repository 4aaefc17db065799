// Package config describes a fleet to its agents, its recorders and the command line.
//
// Every node reads the same file. Secrets are not in it: they are in a folder of keys, and a
// node opens only those that its role needs, so a recorder can be given no data key at all.
package config

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"go.yaml.in/yaml/v4"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/yamlfile"
)

// A Config is the contents of config.yaml.
type Config struct {
	Recording `yaml:",inline"`

	// Faults lets an injector disturb live services, in ways that replay. It is off because that harms their
	// traffic on purpose. Turn it on for a fleet that is under test; the stand-in does. There is no gain in speed
	// or size to measure. See journal/faults.md.
	Faults bool `yaml:"faults"`               // whether live faults may be injected
	Keys   Keys `yaml:"keys" text:"verbatim"` // in the file, relative to the file

	Revoked      Revoked                  `yaml:"revoked,omitempty"` // certificates that are no longer accepted
	RevokedSince *atomic.Pointer[Revoked] `yaml:"-"`                 // set by a node that follows its config; see AlsoRevoke

	// Tags name a cluster by its place in this list, so new ones go at the end.
	Clusters []Cluster `yaml:"clusters"`

	// Network, which only a simulation sets, carries calls to recorders in place of TCP and TLS.
	Network http.RoundTripper `yaml:"-"`
}

// Recording holds the settings that trade cost against slack. A topology has them too.
type Recording struct {
	CheckpointEvery time.Duration `yaml:"checkpoint_every"` // the length of an epoch
	CutEvery        time.Duration `yaml:"cut_every"`        // how often each cluster publishes a cut
	FenceAfter      time.Duration `yaml:"fence_after"`      // how long a host or cluster may stay silent
	OutgrowAfter    time.Duration `yaml:"outgrow_after"`    // how long traffic may queue for one core; 0 for ever
	RingSize        Size          `yaml:"ring_size"`        // for each process
	SpoolSize       Size          `yaml:"spool_size"`       // for each agent
	CacheSize       Size          `yaml:"cache_size"`       // for each agent's payload cache; 0 for none
	KeepFor         time.Duration `yaml:"keep_for"`         // how long a window is kept, unless it is pinned
	KeepSize        Size          `yaml:"keep_size"`        // the most of its disk that each recorder fills; 0 for all of it
	PinLimit        time.Duration `yaml:"pin_limit"`        // how much time all pins together may keep; 0 for no limit
	// Offload lets goroutines that compute use other cores while their process stays exact. Turn it off if services have data
	// races, which can then make a segment diverge. See journal/offload.md.
	Offload bool `yaml:"offload"`
	// With an Archive, windows outlive their cluster and keep_for. It is off because it needs a bucket. Set it if
	// windows must survive the loss of a site. See journal/archive.md.
	Archive        string    `yaml:"archive,omitempty"` // the URL of an S3 bucket that everything is copied to
	CompanionPorts PortRange `yaml:"companion_ports,flow"`

	// LocalPins keeps pinned time and the audit log in their own cluster, which saves the traffic and the room of a second copy. It is off
	// because with no Archive they are then lost with that cluster. Set it if data may not be stored in another region. See journal/copying-pins.md.
	LocalPins bool `yaml:"local_pins,omitempty"`

	// SearchWhenBusy lets a search of the payload cache compete with the host's services for their cores. It is off because
	// that can delay them; a search then gets only idle time, and a host that has none is searched by replay. Set it
	// where batch work fills the cores. See journal/payload-cache.md.
	SearchWhenBusy bool `yaml:"search_when_busy,omitempty"`

	// NoHeaderTo lists the peers that are sent no Reprise-Tag. It is empty because calls through them then have no
	// links. List a server that refuses headers which it does not know. See journal/bugs/O37-strict-peer-refuses-the-tag.md.
	NoHeaderTo []format.Endpoint `yaml:"no_header_to,omitempty"`

	SmallLogs   bool          `yaml:"small_logs,omitempty"`   // ignored; configs of 0.8 may have it
	RemoveAfter time.Duration `yaml:"remove_after,omitempty"` // ignored; configs of 0.5 have it
}

// A PortRange includes both its ends.
type PortRange struct {
	First uint16 `yaml:"first"`
	Last  uint16 `yaml:"last"`
}

// A Cluster is a set of hosts with short links between them, and the recorders that they ship to.
type Cluster struct {
	Name      string     `yaml:"name"`
	Recorders []Recorder `yaml:"recorders"`
	// Retiring recorders count towards no quorum, and only hand over what they hold.
	Retiring []Recorder `yaml:"retiring,omitempty"`
	// Etcd lists the client URLs of the operator's etcd. Without it, the recorders embed one.
	Etcd []string `yaml:"etcd,omitempty"`
	// Hosts are awaited whether or not they have an agent, and even by recorders that were restored. Each leaves only by `hosts remove`.
	Hosts []string `yaml:"hosts,omitempty"`
	// Groups are more recorders, over which the hosts are sharded. Those above also keep the roster.
	Groups []Group `yaml:"groups,omitempty"`
}

// A Recorder is where to find one. Addresses are HOST:PORT.
type Recorder struct {
	Name    string `yaml:"name"`    // unique in the fleet
	Address string `yaml:"address"` // an embedded etcd shares it
	// Via holds, by the caller's cluster, an address to dial instead: a gateway or a relay.
	Via map[string]string `yaml:"via,omitempty"`
}

// DefaultRecording returns the settings that apply where a file is silent.
func DefaultRecording() Recording {
	return Recording{
		CheckpointEvery: time.Minute,
		CutEvery:        time.Second,
		FenceAfter:      2 * time.Minute,
		OutgrowAfter:    500 * time.Millisecond,
		RingSize:        64 * MiB,
		SpoolSize:       4 * GiB,
		CacheSize:       8 * GiB,
		KeepFor:         72 * time.Hour,
		PinLimit:        72 * time.Hour,
		Offload:         true,
		CompanionPorts:  PortRange{61000, 65535}, // above Linux's ephemeral ports
	}
}

// Stagger is the part of an epoch over which checkpoints are spread. Payloads between processes
// on either side of their checkpoints are kept, and a twentieth holds those to about 2%.
func (r Recording) Stagger() time.Duration { return r.CheckpointEvery / 20 }

// RunUp bounds how far before a window its replay may start. It is long enough for a process
// that was paused for minutes to wake in the segment that it slept in.
func (r Recording) RunUp() time.Duration { return max(15*time.Minute, 8*r.CheckpointEvery) }

// PinMargin is how far beyond a window, either way, lies what a pull of it may read.
func (r Recording) PinMargin() time.Duration { return r.RunUp() + 2*r.CheckpointEvery }

// CopiesPins reports whether pinned time is also stored in a second cluster, if the fleet has one.
func (r Recording) CopiesPins() bool { return r.Archive == "" && !r.LocalPins }

// Load reads and checks a config file.
func Load(path string) (*Config, error) {
	if path == "" {
		return nil, errors.New("no config: pass --config FILE or set REPRISE_CONFIG ('reprise up' writes one in its --dir)")
	}
	c := &Config{Recording: DefaultRecording(), Keys: "keys"}
	f, err := yamlfile.Load(path, c)
	if err != nil {
		return nil, err
	}
	c.check(f.At())
	if err := f.Err(); err != nil {
		return nil, err
	}
	if !filepath.IsAbs(string(c.Keys)) {
		c.Keys = Keys(filepath.Join(filepath.Dir(path), string(c.Keys)))
	}
	return c, nil
}

// Cluster finds a cluster by name, and its place in the fleet's list.
func (c *Config) Cluster(name string) (cluster *Cluster, place int, err error) {
	i := slices.IndexFunc(c.Clusters, func(cl Cluster) bool { return cl.Name == name })
	if i < 0 {
		return nil, 0, fmt.Errorf("the config has no cluster named %q", name)
	}
	return &c.Clusters[i], i, nil
}

// Recorder finds a recorder by name, retiring or not, with its group and the cluster that it serves.
func (c *Config) Recorder(name string) (*Recorder, Group, *Cluster, error) {
	for i := range c.Clusters {
		for _, g := range c.Clusters[i].AllGroups() {
			for _, r := range slices.Concat(g.Recorders, g.Retiring) {
				if r.Name == name {
					return &r, g, &c.Clusters[i], nil
				}
			}
		}
	}
	return nil, Group{}, nil, fmt.Errorf("the config has no recorder named %q", name)
}

// KeepsClusters fails unless each cluster of an older config has its place in this one.
func (c *Config) KeepsClusters(old *Config) error {
	for i, before := range old.Clusters {
		if i >= len(c.Clusters) || c.Clusters[i].Name != before.Name {
			return fmt.Errorf("cluster %s has lost its place in the list", before.Name)
		}
	}
	return nil
}

// ErrReloading is the cause with which a node is stopped, so as to start again at once with a changed config.
var ErrReloading = fmt.Errorf("the config has changed: %w", context.Canceled)

// Follows fails unless nodes with this config can safely run beside those with an older one. Their
// majorities must share a disk, and they do as long as one recorder comes or goes at a time.
func (c *Config) Follows(old *Config) error {
	if err := c.KeepsClusters(old); err != nil {
		return err
	}
	for i, before := range old.Clusters {
		if err := c.Clusters[i].follows(&before); err != nil {
			return err
		}
	}
	return nil
}

// Home names the cluster that the command line calls from.
func (c *Config) Home() string { return c.Clusters[0].Name }

// AddressFrom is the address that a caller in the given cluster must dial.
func (r Recorder) AddressFrom(cluster string) string {
	if via, ok := r.Via[cluster]; ok {
		return via
	}
	return r.Address
}

// Check notes the mistakes in settings that were read from p.
func (r Recording) Check(p yamlfile.Place) {
	for _, d := range []struct {
		field        string
		value, least time.Duration
	}{
		{"checkpoint_every", r.CheckpointEvery, 100 * time.Millisecond},
		{"cut_every", r.CutEvery, 50 * time.Millisecond},
		{"keep_for", r.KeepFor, time.Minute},
		{"pin_limit", r.PinLimit, 0},
		{"fence_after", r.FenceAfter, time.Second},
		{"outgrow_after", r.OutgrowAfter, 0},
	} {
		if d.value < d.least {
			p.At(d.field).Errorf("%s must be at least %v", d.field, d.least)
		}
	}
	if r.RingSize < abi.MinRingSize || r.RingSize%abi.RingBlock != 0 {
		p.At("ring_size").Errorf("ring_size must be a multiple of %v, and at least %v", Size(abi.RingBlock), Size(abi.MinRingSize))
	}
	if r.SpoolSize < MiB {
		p.At("spool_size").Errorf("spool_size must be at least %v", MiB)
	}
	if r.CacheSize != 0 && r.CacheSize < MiB {
		p.At("cache_size").Errorf("cache_size must be 0, or at least %v", MiB)
	}
	if err := checkArchive(r.Archive); err != nil {
		p.At("archive").Errorf("%v", err)
	}
	if len(r.NoHeaderTo) > abi.MaxEndpoints {
		p.At("no_header_to").Errorf("no_header_to may have at most %d entries; use CIDR ranges", abi.MaxEndpoints)
	}
	if ports := r.CompanionPorts; ports.First == 0 || ports.First > ports.Last {
		p.At("companion_ports").Errorf("companion_ports needs a first port above 0, and a last that is no lower")
	}
}

func (c *Config) check(p yamlfile.Place) {
	c.Check(p)
	c.Revoked.check(p.At("revoked"))
	if n := len(c.Clusters); n == 0 || n > abi.MaxClusters {
		p.At("clusters").Errorf("a fleet needs from 1 to %d clusters", abi.MaxClusters)
	}
	clusters, recorders := yamlfile.Names{Kind: "cluster"}, yamlfile.Names{Kind: "recorder"}
	for i, cl := range c.Clusters {
		clusters.Declare(p.At("clusters", i, "name"), cl.Name)
	}
	owners := map[string]string{}
	checkGroup := func(p yamlfile.Place, kind string, g Group) {
		if len(g.Recorders) == 0 {
			p.Errorf("%s %q has no recorders", kind, g.Name)
		}
		for j, r := range slices.Concat(g.Recorders, g.Retiring) {
			list := "recorders"
			if j >= len(g.Recorders) {
				list, j = "retiring", j-len(g.Recorders)
			}
			p := p.At(list, j)
			recorders.Declare(p.At("name"), r.Name)
			if !isHostPort(r.Address) {
				p.At("address").Errorf("recorder %q needs its address as HOST:PORT, not %q", r.Name, r.Address)
			} else if owner, taken := owners[r.Address]; taken {
				p.At("address").Errorf("%s is already the address of recorder %q", r.Address, owner)
			}
			owners[r.Address] = r.Name
			for from, via := range r.Via {
				clusters.Refer(p.At("via", from), from)
				if !isHostPort(via) {
					p.At("via", from).Errorf("%q is not HOST:PORT", via)
				}
			}
		}
	}
	groups := yamlfile.Names{Kind: "group"}
	for i, cl := range c.Clusters {
		checkGroup(p.At("clusters", i), "cluster", cl.AllGroups()[0])
		for j, endpoint := range cl.Etcd {
			if !isEtcdEndpoint(endpoint) {
				p.At("clusters", i, "etcd", j).Errorf("%q is not a URL such as https://HOST:2379", endpoint)
			}
		}
		for j, host := range cl.Hosts {
			if err := CheckHost(host); err != nil {
				p.At("clusters", i, "hosts", j).Errorf("%v", err)
			}
		}
		for j, g := range cl.Groups {
			at := p.At("clusters", i, "groups", j)
			groups.Declare(at.At("name"), g.Name)
			if _, _, err := c.Cluster(g.Name); err == nil {
				at.At("name").Errorf("%q is the name of a cluster; give the group one of its own", g.Name)
			}
			checkGroup(at, "group", g)
		}
	}
}

// Save writes c as a file that Load can read.
func (c *Config) Save(path string) error {
	text, err := yaml.Dump(c, yaml.WithV4Defaults())
	if err != nil {
		return err
	}
	return WriteFile(path, text)
}
