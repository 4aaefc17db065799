package catalog

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/clockbounds"
	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

// A crowd is an invented fleet with the shape of the production profile: three clusters with groups of recorders, and hosts
// that each run five processes and ship a summary a second. Its last host is lost, with writes that others have read.
type crowd struct {
	hosts, groups int
	seconds       int64 // for which it runs
	lostAt        int64 // the second whose summary the last host never ships
	uploadedAfter int64 // how many seconds later its readers upload what they read, or 0 if they never do
	runsOn        bool  // only its agent is lost, and its readers keep what its services send from then on
	trouble

	past
	manifests []seal.Manifest
}

const (
	processesPerHost = 5
	sendersPerRun    = 20
	eventsPerRun     = 1875
)

var crowdClusters = []string{"us", "eu", "ap"}

func (c *crowd) cluster(host int) string { return crowdClusters[host%len(crowdClusters)] }
func (c *crowd) name(host int) string    { return fmt.Sprint(c.cluster(host), "-h", host) }
func (c *crowd) lostHost() string        { return c.name(c.hosts - 1) }

// stamp returns the time at which a host begins a second. Hosts flush at different moments.
func (c *crowd) stamp(host int, sec int64) int64 {
	return c.began + sec*second + int64(host)*second/int64(c.hosts)
}

func crowdID(process int) format.ProcessID {
	return format.ProcessID(uint64(process+1) * 0x9e3779b97f4a7c15 >> 4)
}

// Every process takes a checkpoint as each minute's first second begins.
func firstEvent(sec int64) uint64 { return uint64(1 + sec*eventsPerRun) }

func randomHash(dice *rand.Rand) (h format.Hash) {
	for i := range h {
		h[i] = byte(dice.Uint32())
	}
	return h
}

func (c *crowd) run(process int, sec int64) format.Run {
	host, dice := process/processesPerHost, rand.New(rand.NewPCG(uint64(process), uint64(sec)))
	run := format.Run{
		First: firstEvent(sec), Last: firstEvent(sec+1) - 1, From: c.stamp(host, sec) + 1 + dice.Int64N(900), To: c.stamp(host, sec+1) - 10 - dice.Int64N(900),
		Segment: firstEvent(sec / 60 * 60), Epoch: c.began/minute + sec/60, Frame: randomHash(dice),
	}
	run.Tally = format.Tally{Deliveries: 50 + dice.Uint64N(50), Leaves: dice.Uint64N(200), Returns: dice.Uint64N(200)}
	peers, processes := rand.New(rand.NewPCG(uint64(process), 0)), c.hosts*processesPerHost
	for range sendersPerRun {
		sender, sent := peers.IntN(processes), sec-1
		unlogged := sender/processesPerHost == c.hosts-1 && sent > c.lostAt
		if sender == process || sec == 0 || unlogged && !c.runsOn {
			continue
		}
		h := format.Heard{Sender: crowdID(sender), Highest: firstEvent(sent) + eventsPerRun/2 + dice.Uint64N(eventsPerRun/2)}
		if sec%60 != 0 && !unlogged {
			h.FirstNeeded, h.LastNeeded = h.Highest-dice.Uint64N(eventsPerRun/2), h.Highest
		}
		run.Heard = append(run.Heard, h)
	}
	if lost := (c.hosts - 1) * processesPerHost; c.runsOn && sec > 0 && process%2 == 0 && process < lost {
		run.Callers = []format.ProcessID{crowdID(lost)}
	}
	slices.SortFunc(run.Heard, func(a, b format.Heard) int { return cmp.Compare(a.Sender, b.Sender) })
	run.Heard = slices.CompactFunc(run.Heard, func(a, b format.Heard) bool { return a.Sender == b.Sender })
	return run
}

func (c *crowd) report(process int, sec int64, dice *rand.Rand) format.Report {
	host, run := process/processesPerHost, c.run(process, sec)
	r := format.Report{
		Process: format.Process{ID: crowdID(process), Name: fmt.Sprint("service", process%420, "-", process), Host: c.name(host), Cluster: c.cluster(host)},
		Runs:    []format.Run{run}, Next: run.Last + 1, Latest: run.To, TagBytes: 4000 + dice.Uint64N(999), TaggedWrites: 75,
	}
	if sec == 0 {
		r.Runs = []format.Run{{From: run.From, To: run.From}, run}
	}
	switch sec % 60 {
	case 0:
		r.Pending = []uint64{run.Segment}
	case 1:
		image := format.Image{Seq: run.Segment}
		for i := range 20 {
			image.Pieces, image.Binary = append(image.Pieces, randomHash(dice)), append(image.Binary, format.Sum([]byte{byte(i)}))
		}
		r.Images = []format.Image{image}
	}
	return r
}

// exchanges returns a second's: a host's own with the recorders of its group, and some between recorders.
func (c *crowd) exchanges(host int, sec int64, dice *rand.Rand) (all []clockbounds.Exchange) {
	recorders := min(3*len(crowdClusters)*c.groups, c.hosts/6*3)
	recorder := func(i int) clockbounds.ID { return clockbounds.Name(fmt.Sprint("recorder-", i), 2) }
	each := min(24, c.hosts) // a small crowd must be quick
	for i := range each {
		at, own := c.stamp(host, sec)+int64(i)*second/int64(each)+dice.Int64N(9000), host%(recorders/3)*3+i/2%3
		asker, peer, trip := clockbounds.Name(c.name(host), 1), recorder(own), 200+dice.Int64N(300)
		if i%2 == 1 {
			other := (own + 1 + dice.IntN(recorders-1)) % recorders
			if asker, peer, trip = peer, recorder(other), 20_000+dice.Int64N(3000); c.isCut(own, other, sec) {
				continue
			}
		}
		reading := at - c.began + second
		all = append(all, clockbounds.Exchange{Asker: asker, Peer: peer, Asked: reading - trip, Read: reading - trip/2, Answered: reading, At: at})
	}
	return all
}

func (c *crowd) summary(host int, sec int64) *format.Summary {
	dice := rand.New(rand.NewPCG(uint64(host)<<32, uint64(sec)))
	address := func(host int) string { return fmt.Sprint("10.1.", host/250, ".", 1+host%250) }
	s := &format.Summary{
		Host: c.name(host), Cluster: c.cluster(host), Since: c.stamp(host, sec), Time: c.stamp(host, sec+1),
		Log: randomHash(dice), Addresses: []string{address(host)}, ListsAddresses: true,
	}
	s.Statement = format.Statement{Inventory: "up", Since: s.Since, Through: s.Time}
	s.Clocks = clockbounds.Report{Kernel: 1, Drained: s.Time - c.began + second, Exchanges: c.exchanges(host, sec, dice)}
	for process := host * processesPerHost; process < (host+1)*processesPerHost; process++ {
		r := c.report(process, sec, dice)
		s.Reports = append(s.Reports, r)
		for _, t := range []int64{r.Runs[0].From, r.Latest} {
			s.Clocks.Events.Add(t-c.began+second, t)
		}
		if c.uploadedAfter != 0 && sec == c.lostAt+c.uploadedAfter {
			run := c.run(process, c.lostAt+1)
			if slices.ContainsFunc(run.Heard, c.isLost) {
				s.Uploads = append(s.Uploads, format.Upload{Process: r.ID, First: run.First, Last: run.Last, Frame: run.Frame})
			}
		}
	}
	slices.SortFunc(s.Reports, func(a, b format.Report) int { return cmp.Compare(a.ID, b.ID) })
	for i := range 4 { // its proxies and stores, which are on other hosts
		p := format.Peer{Address: address((host + 1 + i) % (c.hosts - 1)), Port: 5432, From: s.Since + 1, To: s.Time, Answered: true, Outside: true}
		for port := range uint16(5) {
			p.Connections = append(p.Connections, format.Connection{ClientPort: 40000 + uint16(i)*10 + port, Read: true, Opening: uint32(host*100+i*10) + uint32(port)})
		}
		s.Peers = append(s.Peers, p)
	}
	c.befall(s, host, sec)
	return s
}

func (c *crowd) isLost(h format.Heard) bool {
	for i := range processesPerHost {
		if h.Sender == crowdID((c.hosts-1)*processesPerHost+i) {
			return true
		}
	}
	return false
}

// store starts the recorders, one to a group, and stores all that the hosts did.
func (c *crowd) store(t testing.TB) {
	f := recordertest.NewSmall(t, crowdClusters...)
	for i := range f.Config.Clusters {
		cluster := &f.Config.Clusters[i]
		ip, _, _ := strings.Cut(cluster.Recorders[0].Address, ":")
		for g := 1; g < c.groups; g++ {
			only := config.Recorder{Name: fmt.Sprint(cluster.Name, "-g", g), Address: fmt.Sprint(ip, ":", 17500+100*i+g)}
			cluster.Groups = append(cluster.Groups, config.Group{Name: only.Name, Recorders: []config.Recorder{only}})
		}
	}
	f.Config.CheckpointEvery, f.Judge = time.Minute, Judge
	f.StartAll()
	c.past = past{must.Get(Open(f.Config)), f, (time.Now().UnixMicro() - (c.seconds+2)*second) / minute * minute}
	t.Cleanup(c.Close)

	agents := f.DialPrivileged()
	for _, cluster := range crowdClusters {
		c.manifests = append(c.manifests, seal.Manifest{Cluster: cluster, Stored: map[string]int64{}})
	}
	var storing errgroup.Group
	storing.SetLimit(4)
	for host := range c.hosts {
		m, name, seconds := &c.manifests[host%len(crowdClusters)], c.name(host), c.shipped(host)
		group := agents.Cluster(m.Cluster).GroupsFor(name)[0]
		m.Roster, m.Stored[name] = c.enrol(m.Roster, host), c.stamp(host, seconds)
		if sec := c.lostAt + c.uploadedAfter; c.uploadedAfter != 0 && sec < seconds && len(c.summary(host, sec).Uploads) > 0 {
			m.NoteUpload(name, c.stamp(host, sec+1))
		}
		if !group.IsMain() {
			m.NoteGroup(group.Name, seal.Stretch{From: c.stamp(host, 1), To: m.Stored[name]})
		}
		storing.Go(func() error {
			var items []client.Item
			for sec := range seconds {
				s := c.summary(host, sec)
				items = append(items, client.Note(client.TopicSummaries, s.Time, s.Encode()))
			}
			return group.Put(t.Context(), items...)
		})
	}
	must.Do(t, storing.Wait())
	c.publish(t)
}

// publish stores each cluster's manifest.
func (c *crowd) publish(t testing.TB) {
	recorders := c.recorders.Dial(config.RoleRecorder)
	for i := range c.manifests {
		c.manifests[i].Roster = c.manifests[i].Roster.Close(max(c.began+(c.seconds+1)*second, c.manifests[i].Roster.Through+1))
	}
	for _, m := range c.manifests {
		m.Others = map[string]seal.Sighting{}
		for _, other := range c.manifests {
			if other.Cluster != m.Cluster {
				m.Others[other.Cluster] = other.Sighting()
			}
		}
		must.Do(t, recorders.Cluster(m.Cluster).Put(t.Context(), client.Note(client.TopicManifests, m.Roster.Through, m.Encode())))
	}
}

// removeLostHost does so some seconds after the loss.
func (c *crowd) removeLostHost(t testing.TB, after int64) {
	m := &c.manifests[(c.hosts-1)%len(crowdClusters)]
	m.Roster = m.Roster.Remove(c.lostHost(), c.began+(c.lostAt+after)*second, false)
	c.publish(t)
}
