// Package topology lays out a Larkspur fleet of any size: its processes, where they run, and who
// calls whom. The result is a file for "reprise up", but is plain enough for any launcher.
package topology

import (
	"fmt"
	"os"
	"slices"

	"go.yaml.in/yaml/v4"
)

// A Topology describes a fleet.
type Topology struct {
	CheckpointEvery string    `yaml:"checkpoint_every"`
	Clusters        []Cluster `yaml:"clusters"`
	Links           []Link    `yaml:"links,omitempty"`
	Hosts           []Host    `yaml:"hosts"`
	Machines        []Machine `yaml:"machines,omitempty"`
	FirstPort       int       `yaml:"first_port,omitempty"`
	Processes       []Process `yaml:"processes"`
}

// A Cluster is one region.
type Cluster struct {
	Name      string   `yaml:"name"`
	Recorders int      `yaml:"recorders"`
	Workers   int      `yaml:"workers,omitempty"`
	Machines  []string `yaml:"machines,flow,omitempty"`
}

// A Link is the simulated delay, each way, between two clusters.
type Link struct {
	Between []string `yaml:"between,flow"`
	Delay   string   `yaml:"delay"`
}

// A Host runs processes. It names a Machine only in a fleet that spans several.
type Host struct {
	Name        string `yaml:"name"`
	Cluster     string `yaml:"cluster"`
	ClockOffset string `yaml:"clock_offset,omitempty"`
	Machine     string `yaml:"machine,omitempty"`
}

// A Machine is a real computer, named by its address.
type Machine struct {
	Name string `yaml:"name"`
}

// A Process is one instance of a service.
type Process struct {
	Name    string            `yaml:"name"`
	Service string            `yaml:"service"`
	Host    string            `yaml:"host"`
	Command []string          `yaml:"command,flow"`
	Env     map[string]string `yaml:"env,flow,omitempty"`
}

// Flag returns the value that follows a flag in the process's command, or "".
func (p Process) Flag(name string) string {
	if i := slices.Index(p.Command, name); i >= 0 && i+1 < len(p.Command) {
		return p.Command[i+1]
	}
	return ""
}

// Read reads a topology file.
func Read(path string) (*Topology, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var t Topology
	if err := yaml.Unmarshal(text, &t); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &t, nil
}

// Gateways lists the gateways' addresses, a cluster at a time.
func (t *Topology) Gateways() [][]string {
	clusterOf := map[string]string{}
	for _, h := range t.Hosts {
		clusterOf[h.Name] = h.Cluster
	}
	var all [][]string
	for _, c := range t.Clusters {
		var addresses []string
		for _, p := range t.Processes {
			if p.Service == "gateway" && clusterOf[p.Host] == c.Name {
				addresses = append(addresses, p.Flag("-listen"))
			}
		}
		if addresses != nil {
			all = append(all, addresses)
		}
	}
	return all
}
