package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strconv"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/devcluster/topology"
	"reprise.dev/reprise/internal/host/inventory"
	"reprise.dev/reprise/internal/shim/abi"
)

// A Kind is what a node does.
type Kind string

// The kinds, in the order in which they start. They stop in the reverse.
const (
	Recorder Kind = "recorder"
	Worker   Kind = "worker"
	Agent    Kind = "agent"
	Service  Kind = "service"
)

func (k Kind) count(n int) string {
	if n == 1 {
		return "1 " + string(k)
	}
	return fmt.Sprintf("%d %ss", n, k)
}

// A Node is one supervised program.
type Node struct {
	Name    string `json:"name"`
	Kind    Kind   `json:"kind"`
	Cluster string `json:"cluster"`
	Host    string `json:"host"`              // a recorder or a worker is a host of its own
	Service string `json:"service,omitempty"` // for services only

	// Pid is that of its latest life, even if that has ended. It is never reset to 0, which a
	// script would pass to kill(2) and so signal itself.
	Pid     int  `json:"pid"`
	Running bool `json:"running"`
	Starts  int  `json:"starts"`

	Stdout  string `json:"stdout"`
	Stderr  string `json:"stderr"`
	DataDir string `json:"data_dir"` // also its working folder
	HostDir string `json:"host_dir"` // empty, but for agents and recorded services
}

// A plan is all that a supervisor must do.
type plan struct {
	Base    base
	Spread  bool   // whether other machines run parts of the fleet
	HostsIn string // the folder of host folders
	Jobs    []job
	Relays  []route
}

// A base is where recorders and relays listen: on consecutive ports of one address.
type base struct {
	Address string // unless the topology gives each machine its own
	Port    int
}

// A job is a node, and how to start it.
type job struct {
	Node
	Command []string
	Env     []string // added to the supervisor's own
	// Inventory is the file in which the lives of its host's recorded services are listed. Only those and agents have one.
	Inventory    string
	Unreplayable bool
}

// A route is a relay for the callers in one cluster of a recorder in another.
type route struct{ Listen, Target, From, To string }

// prepare writes everything that the supervisor and the nodes will read.
func (d Dir) prepare(t *topology.Topology, o Options) error {
	keys, err := d.keys(o.Keys)
	if err != nil {
		return err
	}
	p := &plan{Spread: o.Machine != ""}
	switch old, err := d.plan(); {
	case err == nil:
		// The recorders' etcd remembers its members' addresses, so they must not change.
		p.Base = old.Base
		if err := d.parkHosts(old); err != nil {
			return err
		}
	case errors.Is(err, fs.ErrNotExist):
		if p.Base, err = freeBase(t); err != nil {
			return err
		}
	default:
		return err
	}
	p.Base.Port = cmp.Or(int(t.FirstPort), p.Base.Port)
	p.HostsIn = d.placeHosts()

	c := d.layOut(p, t, o)
	c.Keys = keys
	if old, err := config.Load(d.Config()); err == nil && (old.Keys != keys || !reflect.DeepEqual(old.Clusters, c.Clusters)) {
		return fmt.Errorf("%s holds the data of other clusters, recorders or keys than these; use a new folder", d)
	}
	if err := os.RemoveAll(d.path(readyFile)); err != nil {
		return err
	}
	return errors.Join(d.write(planFile, p), c.Save(d.Config()), linksOf(t).Save(d.path(linksFile)))
}

// keys returns the prepared folder, or else the stand-in's own, which it makes the first time.
func (d Dir) keys(prepared string) (config.Keys, error) {
	path, err := filepath.Abs(cmp.Or(prepared, d.path("keys")))
	if err != nil {
		return "", err
	}
	keys := config.Keys(path)
	if prepared == "" && !exists(path) {
		return keys, keys.Generate()
	}
	_, err = keys.FleetKey()
	return keys, err
}

// freeBase picks a loopback address for this stand-in alone, so that a port stays free while its
// recorder is dead: connections take their own ports on 127.0.0.1, and other stand-ins on theirs.
// Only a listener on every address can clash, and those avoid the ephemeral ports.
func freeBase(t *topology.Topology) (b base, err error) {
	for range 100 {
		b = base{
			Address: fmt.Sprintf("127.%d.%d.%d", 128+rand.N(127), rand.N(256), 1+rand.N(254)),
			Port:    40000 + rand.N(10000),
		}
		err = nil
		for i := 0; i < t.Ports() && err == nil; i++ {
			var l net.Listener
			if l, err = net.Listen("tcp", net.JoinHostPort(b.Address, strconv.Itoa(b.Port+i))); err == nil {
				l.Close()
			}
		}
		if err == nil {
			return b, nil
		}
	}
	return b, fmt.Errorf("finding free ports: %w", err)
}

// layOut adds this machine's jobs and relays to p, and returns the config of the whole fleet,
// on which every machine agrees.
func (d Dir) layOut(p *plan, t *topology.Topology, o Options) *config.Config {
	c := &config.Config{Recording: t.Recording, Faults: true}
	addresses := map[string]string{"": p.Base.Address}
	for _, m := range t.Machines {
		addresses[m.Name] = m.Address
	}
	port := p.Base.Port - 1
	nextAddress := func(machine string) string {
		port++
		return net.JoinHostPort(addresses[machine], strconv.Itoa(port))
	}

	for _, cl := range t.Clusters {
		var recorders []config.Recorder
		for i := range cl.Groups * cl.Recorders {
			name, machine := cl.Recorder(i)
			r := config.Recorder{Name: name, Address: nextAddress(machine)}
			for _, from := range t.Clusters {
				if from.Name == cl.Name {
					continue
				}
				if r.Via == nil {
					r.Via = map[string]string{}
				}
				r.Via[from.Name] = nextAddress(machine)
				if machine == o.Machine {
					p.Relays = append(p.Relays, route{r.Via[from.Name], r.Address, from.Name, cl.Name})
				}
			}
			recorders = append(recorders, r)
			if machine == o.Machine {
				n := d.node(name, Recorder, cl.Name, name)
				p.Jobs = append(p.Jobs, job{Node: n, Command: []string{
					o.Program, "recorder", "--config", d.Config(), "--name", name, "--data-dir", n.DataDir,
					"--run-dir", filepath.Join(p.HostsIn, "_recorders"), "--wall-skew=" + cl.ClockOffset.String(), anyPort,
				}})
			}
		}
		cluster := config.Cluster{Name: cl.Name, Recorders: recorders[:cl.Recorders]}
		for i := 1; i < cl.Groups; i++ {
			cluster.Groups = append(cluster.Groups, config.Group{Name: cl.Group(i), Recorders: recorders[i*cl.Recorders:][:cl.Recorders]})
		}
		c.Clusters, p.Jobs = append(c.Clusters, cluster), append(p.Jobs, d.workerJobs(cl, o)...)
	}

	agents := map[string]Node{}
	for _, h := range t.Hosts {
		if h.Machine == o.Machine {
			n := d.node(h.Agent(), Agent, h.Cluster, h.Name)
			n.HostDir = filepath.Join(p.HostsIn, h.Name)
			agents[h.Name] = n
			p.Jobs = append(p.Jobs, job{Node: n, Inventory: d.inventory(h.Name), Command: []string{
				o.Program, "agent", "--config", d.Config(), "--host", h.Name, "--cluster", h.Cluster,
				"--data-dir", n.DataDir, "--host-dir", n.HostDir, "--inventory", inventory.Up + ":" + d.inventory(h.Name),
				"--wall-skew=" + h.ClockOffset.String(), "--links", d.path(linksFile), anyPort,
			}})
		}
	}
	for _, process := range t.Processes {
		if agent, here := agents[process.Host]; here {
			p.Jobs = append(p.Jobs, d.serviceJob(process, agent))
		}
	}
	return c
}

// anyPort has a node serve its metrics, and say where in its ready file.
const anyPort = "--metrics=127.0.0.1:0"

// workerJobs returns a cluster's workers on this machine. They share its cores, so that one cluster's tasks can fill them.
func (d Dir) workerJobs(cl topology.Cluster, o Options) (jobs []job) {
	for i := range cl.Workers {
		if name, machine := cl.Worker(i); machine == o.Machine {
			n := d.node(name, Worker, cl.Name, name)
			jobs = append(jobs, job{Node: n, Command: []string{
				o.Program, "worker", "--config", d.Config(), "--cluster", cl.Name, "--name", name, "--data-dir", n.DataDir, anyPort,
			}})
		}
	}
	for i := range jobs {
		jobs[i].Command = append(jobs[i].Command, fmt.Sprint("--cores=", max(1, runtime.GOMAXPROCS(0)/len(jobs))))
	}
	return jobs
}

func (d Dir) serviceJob(p topology.Process, agent Node) job {
	j := job{Node: d.node(p.Name, Service, agent.Cluster, p.Host), Command: p.Command}
	j.Service, j.DataDir = p.Service, cmp.Or(p.Workdir, j.DataDir)
	for _, name := range slices.Sorted(maps.Keys(p.Env)) {
		j.Env = append(j.Env, name+"="+p.Env[name])
	}
	if p.Recorded() {
		j.HostDir, j.Inventory, j.Unreplayable = agent.HostDir, d.inventory(p.Host), !p.Replays()
		j.Env = append(j.Env, abi.EnvHost+"="+j.HostDir, abi.EnvProcess+"="+p.Name, abi.EnvService+"="+p.Service)
	}
	return j
}

func (d Dir) node(name string, kind Kind, cluster, host string) Node {
	return Node{
		Name: name, Kind: kind, Cluster: cluster, Host: host,
		Stdout: d.path("logs", name+".out"), Stderr: d.path("logs", name+".err"), DataDir: d.path("data", name),
	}
}
