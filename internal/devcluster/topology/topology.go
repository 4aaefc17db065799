// Package topology reads the file that describes a stand-in fleet.
package topology

import (
	"cmp"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/yamlfile"
)

// A Topology is a checked file, with its defaults filled in and its paths made absolute.
type Topology struct {
	config.Recording `yaml:",inline"`

	Clusters  []Cluster `yaml:"clusters"`
	Links     []Link    `yaml:"links"`
	Hosts     []Host    `yaml:"hosts"`
	Processes []Process `yaml:"processes"`

	// Machines is empty unless the fleet is spread over real ones.
	Machines []Machine `yaml:"machines"`
	// FirstPort is the first of the consecutive ports that recorders and relays take.
	FirstPort uint16 `yaml:"first_port"`
}

// A Cluster is a region: its hosts and recorders reach each other without delay.
type Cluster struct {
	Name        string        `yaml:"name"`
	Recorders   int           `yaml:"recorders"` // in each group
	Groups      int           `yaml:"groups"`
	Workers     int           `yaml:"workers"`
	ClockOffset time.Duration `yaml:"clock_offset"` // of its recorders' wall clocks
	Machines    []string      `yaml:"machines"`     // its recorders and workers are dealt out among these
}

// A Link joins two clusters, with a delay each way.
type Link struct {
	Between []string      `yaml:"between"`
	Delay   time.Duration `yaml:"delay"`
}

// A Host has one agent, and a wall clock of its own.
type Host struct {
	Name        string        `yaml:"name"`
	Cluster     string        `yaml:"cluster"`
	ClockOffset time.Duration `yaml:"clock_offset"`
	Machine     string        `yaml:"machine"` // by default, its cluster's first
}

// A Process is one instance of a service.
type Process struct {
	Name    string            `yaml:"name"`
	Service string            `yaml:"service"`
	Host    string            `yaml:"host"`
	Command []string          `yaml:"command" text:"verbatim"`
	Env     map[string]string `yaml:"env" text:"verbatim"`
	Workdir string            `yaml:"workdir" text:"verbatim"`
	Record  *bool             `yaml:"record"`
	Replay  *bool             `yaml:"replay"`
}

// A Machine is a real one, which runs its own part of the fleet.
type Machine struct {
	Name    string `yaml:"name"`
	Address string `yaml:"address"` // by default, its name
}

// Recorded is false for an outside peer.
func (p Process) Recorded() bool { return p.Record == nil || *p.Record }

// Replays is false for a process that the inventory lists as unable to replay.
func (p Process) Replays() bool { return p.Replay == nil || *p.Replay }

// Agent names the host's agent.
func (h Host) Agent() string { return "agent-" + h.Name }

// Recorder names the cluster's recorder number i, from 0, and the machine that runs it.
func (c Cluster) Recorder(i int) (name, machine string) { return c.node("recorder", i) }

// Worker is the same for a worker.
func (c Cluster) Worker(i int) (name, machine string) { return c.node("worker", i) }

func (c Cluster) node(kind string, i int) (name, machine string) {
	if len(c.Machines) > 0 {
		machine = c.Machines[i%len(c.Machines)]
	}
	return fmt.Sprintf("%s-%s-%d", kind, c.Name, i+1), machine
}

// Group names the cluster's group number i. The main one is number 0.
func (c Cluster) Group(i int) string { return fmt.Sprintf("%s-group-%d", c.Name, i+1) }

// Ports counts those that the fleet needs: for each recorder, one for callers in each cluster.
func (t *Topology) Ports() (n int) {
	for _, c := range t.Clusters {
		n += c.Groups * c.Recorders * len(t.Clusters)
	}
	return n
}

// Load reads and checks a topology, for running the named machine's part of it, or all of it if
// the file lists no machines. Only that part's programs need exist.
func Load(path, machine string) (*Topology, error) {
	t := &Topology{Recording: config.DefaultRecording()}
	f, err := yamlfile.Load(path, t)
	if err != nil {
		return nil, err
	}
	folder, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	c := checker{
		Topology: t, file: f, folder: folder, machine: machine,
		machines: yamlfile.Names{Kind: "machine"},
		clusters: yamlfile.Names{Kind: "cluster"},
		hosts:    yamlfile.Names{Kind: "host"},
		taken:    map[string]bool{},
		local:    map[string]bool{},
	}
	t.Check(f.At())
	c.checkMachines()
	c.checkClusters()
	c.checkLinks()
	c.checkHosts()
	c.checkProcesses()
	if err := f.Err(); err != nil {
		return nil, err
	}
	return t, nil
}

// A checker notes a topology's mistakes and fills in its defaults, one section at a time.
type checker struct {
	*Topology
	file            *yamlfile.File
	folder, machine string

	machines, clusters, hosts yamlfile.Names

	taken map[string]bool // the names of agents, recorders and workers
	local map[string]bool // the hosts on this machine
}

func (c *checker) checkMachines() {
	for i := range c.Machines {
		m := &c.Machines[i]
		c.machines.Declare(c.file.At("machines", i, "name"), m.Name)
		m.Address = cmp.Or(m.Address, m.Name)
	}
	switch {
	case c.machine != "":
		c.machines.Refer(c.file.At("machines"), c.machine)
		c.FirstPort = cmp.Or(c.FirstPort, 7400)
	case len(c.Machines) > 0:
		c.file.At("machines").Errorf("this fleet is spread over machines: say which this is with --machine")
	}
}

func (c *checker) checkClusters() {
	const maxRecorders, maxGroups, maxWorkers = 9, 64, 256
	if n := len(c.Clusters); n == 0 || n > abi.MaxClusters {
		c.file.At("clusters").Errorf("a fleet needs from 1 to %d clusters", abi.MaxClusters)
	}
	for i := range c.Clusters {
		cl, at := &c.Clusters[i], c.file.At("clusters", i)
		c.clusters.Declare(at.At("name"), cl.Name)
		if !at.Has("recorders") {
			cl.Recorders = 3
		}
		if !at.Has("groups") {
			cl.Groups = 1
		}
		if cl.Groups < 1 || cl.Groups > maxGroups {
			at.At("groups").Errorf("a cluster needs from 1 to %d groups of recorders", maxGroups)
			continue
		}
		if cl.Recorders < 1 || cl.Recorders > maxRecorders {
			at.At("recorders").Errorf("a cluster needs from 1 to %d recorders", maxRecorders)
			continue
		}
		if cl.Workers < 0 || cl.Workers > maxWorkers {
			at.At("workers").Errorf("a cluster may have from 0 to %d workers", maxWorkers)
			continue
		}
		for j := range cl.Workers {
			name, _ := cl.Worker(j)
			c.taken[name] = true
		}
		if len(c.Machines) > 0 && len(cl.Machines) == 0 {
			at.Errorf("cluster %q needs machines for its recorders", cl.Name)
		}
		for j, m := range cl.Machines {
			c.machines.Refer(at.At("machines", j), m)
		}
		for j := range cl.Groups * cl.Recorders {
			name, _ := cl.Recorder(j)
			c.taken[name] = true
		}
	}
	if int(c.FirstPort)+c.Ports() > 1<<16 {
		c.file.At("first_port").Errorf("first_port must leave room for %d ports", c.Ports())
	}
}

func (c *checker) checkLinks() {
	seen := map[[2]string]bool{}
	for i, l := range c.Links {
		at := c.file.At("links", i)
		if l.Delay < 0 {
			at.At("delay").Errorf("a delay cannot be negative")
		}
		if len(l.Between) != 2 || l.Between[0] == l.Between[1] {
			at.At("between").Errorf("a link is between two different clusters, like [us, eu]")
			continue
		}
		a, b := l.Between[0], l.Between[1]
		c.clusters.Refer(at.At("between", 0), a)
		c.clusters.Refer(at.At("between", 1), b)
		pair := [2]string{min(a, b), max(a, b)}
		if seen[pair] {
			at.Errorf("duplicate link between %s and %s", a, b)
		}
		seen[pair] = true
	}
}

func (c *checker) checkHosts() {
	for i := range c.Hosts {
		h, at := &c.Hosts[i], c.file.At("hosts", i)
		c.hosts.Declare(at.At("name"), h.Name)
		c.clusters.Refer(at.At("cluster"), h.Cluster)
		if h.Machine != "" {
			c.machines.Refer(at.At("machine"), h.Machine)
		}
		for _, cl := range c.Clusters {
			if cl.Name == h.Cluster && h.Machine == "" {
				_, h.Machine = cl.Recorder(0)
			}
		}
		c.taken[h.Agent()] = true
		c.local[h.Name] = h.Machine == c.machine
	}
}

func (c *checker) checkProcesses() {
	names := yamlfile.Names{Kind: "process"}
	for i := range c.Processes {
		p, at := &c.Processes[i], c.file.At("processes", i)
		names.Declare(at.At("name"), p.Name)
		if c.taken[p.Name] {
			at.At("name").Errorf("%q is the name of an agent or a recorder", p.Name)
		}
		c.hosts.Refer(at.At("host"), p.Host)
		if len(p.Service) >= len(abi.Ring{}.Service) {
			at.At("service").Errorf("this service's name is too long")
		}
		for name := range p.Env {
			if name == "" || strings.Contains(name, "=") || name == abi.EnvHost || name == abi.EnvProcess || name == abi.EnvService {
				at.At("env", name).Errorf("the variable %q cannot be set here", name)
			}
		}
		if p.Workdir != "" && !filepath.IsAbs(p.Workdir) {
			p.Workdir = filepath.Join(c.folder, p.Workdir)
		}
		if len(p.Command) == 0 {
			at.At("command").Errorf("process %q needs a command", p.Name)
			continue
		}
		p.Service = cmp.Or(p.Service, filepath.Base(p.Command[0]))
		if c.local[p.Host] {
			program, err := findProgram(p.Command[0], c.folder)
			if err != nil {
				at.At("command", 0).Errorf("%v", err)
			}
			p.Command[0] = program
		}
	}
}

// findProgram looks for a bare name in PATH, and for a relative path first beside the topology,
// then in the current folder. It leaves symbolic links alone, so that a deploy can swap one.
func findProgram(name, folder string) (string, error) {
	candidates := []string{name}
	if strings.Contains(name, "/") && !filepath.IsAbs(name) {
		candidates = []string{filepath.Join(folder, name), name}
	}
	var first error
	for _, candidate := range candidates {
		path, err := exec.LookPath(candidate)
		if err == nil {
			return filepath.Abs(path)
		}
		first = cmp.Or(first, errors.Unwrap(err))
	}
	return "", fmt.Errorf("cannot run %s: %w", name, first)
}
