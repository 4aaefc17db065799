package promises

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A storm strikes the services, each host, each cluster's recorders and the links, all at once.
// Each of those has a deck of faults, which is dealt in an order that the seed chooses.
type storm struct {
	*fleet
	client *client
	// harsh allows the faults that lose events. Without it, every instant must come to be sealed.
	harsh bool
	// injects adds the faults of `reprise fault`.
	injects bool
	// modes are those of `reprise mode set` that are dealt.
	modes []string
	// links replaces the faults of `reprise link`, where the network is the kernel's.
	links deck
}

// A deck is faults by name. Each is handed its victim, and the time that it may last.
type deck map[string]func(dice *rand.Rand, victim node, d time.Duration)

func (s storm) blow() {
	length, longest, longestCut := 30*time.Second, 2*epoch, 10*time.Second
	if *long > 0 {
		length, longest, longestCut = *long, 5*epoch, 30*time.Second
	}
	var lanes sync.WaitGroup
	end := time.Now().Add(length)
	lane := func(name string, faults deck, gap, longest time.Duration, chosen func(node) bool, recovered func()) {
		victims, dice := s.nodes(chosen), s.dice(name)
		lanes.Go(func() {
			for names := slices.Sorted(maps.Keys(faults)); ; {
				for _, i := range dice.Perm(len(names)) {
					if time.Sleep(upTo(dice, gap)); time.Now().After(end) {
						return
					}
					victim, d := s.alive(pick(dice, victims).Name), longest/4+upTo(dice, longest*3/4)
					s.note(names[i], victim.Name, d.Round(time.Millisecond))
					faults[names[i]](dice, victim, d)
					recovered()
				}
			}
		})
	}
	for _, cluster := range clusters {
		lane("services"+cluster, s.serviceFaults(), 4*time.Second, longest,
			func(n node) bool { return n.Kind == "service" && n.Cluster == cluster }, func() {})
		lane("agents"+cluster, s.agentFaults(), 4*time.Second, longest,
			func(n node) bool { return n.Kind == "agent" && n.Cluster == cluster }, func() {})
		lane("recorders"+cluster, s.recorderFaults(), 2*time.Second, longest,
			func(n node) bool { return n.Kind == "recorder" && n.Cluster == cluster }, func() { s.awaitRecorders(cluster) })
	}
	lane("links", s.networkFaults(longestCut), 2*longestCut/3, longest, func(n node) bool { return n.Kind == "agent" }, func() {})
	if s.injects {
		lane("injector", s.injectedFaults(), 2*time.Second, longest/2, func(n node) bool { return n.Kind == "service" }, func() {})
	}
	if s.modes != nil {
		lane("modes", s.modeFaults(), 2*time.Second, longest, func(n node) bool { return n.Kind == "service" }, func() {})
	}
	lanes.Wait()
	s.note("calm")
}

// awaitRecorders waits until a cluster's recorders all say that they have caught up. The loss of a
// second disk before then may lose data, and the documents say so.
func (f *fleet) awaitRecorders(cluster string) {
	type status struct {
		Clusters []struct {
			Name      string
			Recorders []struct{ State string }
		}
	}
	all := f.nodes(func(n node) bool { return n.Kind == "recorder" && n.Cluster == cluster })
	time.Sleep(1500 * time.Millisecond) // for one that was killed to be missed
	var o outcome
	if !within(3*time.Minute, func() bool {
		up := 0
		if o = f.ask("status"); o.code == 0 {
			for _, c := range one[status](f.T, o).Clusters {
				for _, r := range c.Recorders {
					if strings.HasPrefix(c.Name, cluster) && r.State == "up" { // a group is named for its cluster
						up++
					}
				}
			}
		}
		return up == len(all)
	}) {
		f.Errorf("NO HEALING: the recorders of %s do not catch up: %v", cluster, o)
	}
}

func (s storm) serviceFaults() deck {
	return deck{
		"kill service":  func(_ *rand.Rand, n node, _ time.Duration) { signal(syscall.SIGKILL, n) },
		"stop service":  func(_ *rand.Rand, n node, _ time.Duration) { signal(syscall.SIGTERM, n) },
		"pause service": func(_ *rand.Rand, n node, d time.Duration) { pause(d, n) },
		"kill service mid-checkpoint": func(_ *rand.Rand, n node, _ time.Duration) {
			if slices.Contains(forking, n.Name) {
				signal(syscall.SIGKILL, checkpointer(n), n)
				return
			}
			found := awaitDraft(n)
			if signal(syscall.SIGKILL, n); found {
				s.count("copiers killed", 1)
			}
		},
		"kill checkpoint":  func(_ *rand.Rand, n node, _ time.Duration) { signal(syscall.SIGKILL, checkpointer(s.forker(n))) },
		"pause checkpoint": func(_ *rand.Rand, n node, d time.Duration) { pause(d, checkpointer(s.forker(n))) },
	}
}

// nodeFaults are those that agents and recorders both suffer.
func (s storm) nodeFaults(kind string) deck {
	faults := deck{
		"kill " + kind:                func(_ *rand.Rand, n node, _ time.Duration) { signal(syscall.SIGKILL, n) },
		"stop " + kind:                func(_ *rand.Rand, n node, _ time.Duration) { signal(syscall.SIGTERM, n) },
		"kill " + kind + " mid-write": func(_ *rand.Rand, n node, _ time.Duration) { awaitWrite(n); signal(syscall.SIGKILL, n) },
		"pause " + kind:               func(_ *rand.Rand, n node, d time.Duration) { pause(d, n) },
		"slow " + kind:                func(_ *rand.Rand, n node, d time.Duration) { stutter(d, n) },
		"fill disk of " + kind:        func(_ *rand.Rand, n node, d time.Duration) { fillDisk(d, n) },
	}
	if *long > 0 {
		maps.Copy(faults, deck{
			"slow syncs of " + kind: func(_ *rand.Rand, n node, d time.Duration) { s.meddle(d, n, "fsync,fdatasync", "delay_enter=2s") },
			"fail syncs of " + kind: func(_ *rand.Rand, n node, d time.Duration) { s.meddle(d, n, "fsync,fdatasync", "error=EIO") },
		})
	}
	return faults
}

// diskFaults lose what a node had stored.
func (s storm) diskFaults(kind string) deck {
	return deck{
		"empty " + kind:     func(_ *rand.Rand, n node, _ time.Duration) { tamper(n, s.empty) },
		"roll back " + kind: func(_ *rand.Rand, n node, d time.Duration) { s.rollBack(n, d) },
		"flip bits of " + kind: func(dice *rand.Rand, n node, _ time.Duration) {
			tamper(n, func(dir string) { flipBits(dice, dir) })
		},
	}
}

func (s storm) agentFaults() deck {
	faults := s.nodeFaults("agent")
	if s.harsh {
		maps.Copy(faults, s.diskFaults("agent"))
		faults["reboot host"] = func(_ *rand.Rand, n node, _ time.Duration) { s.reboot(n.Host, false) }
		faults["replace host"] = func(_ *rand.Rand, n node, _ time.Duration) { s.reboot(n.Host, true) }
	}
	return faults
}

func (s storm) recorderFaults() deck {
	faults := s.nodeFaults("recorder")
	maps.Copy(faults, s.diskFaults("recorder"))
	peers := func(of node) []node {
		return s.nodes(func(n node) bool { return n.Kind == "recorder" && n.Cluster == of.Cluster })
	}
	faults["kill all recorders"] = func(_ *rand.Rand, n node, _ time.Duration) { signal(syscall.SIGKILL, peers(n)...) }
	faults["pause all recorders"] = func(_ *rand.Rand, n node, d time.Duration) { pause(d, peers(n)...) }
	return faults
}

func (s storm) networkFaults(longestCut time.Duration) deck {
	if s.links != nil {
		return s.links
	}
	other := func(dice *rand.Rand, n node) string {
		return clusters[(slices.Index(clusters, n.Cluster)+1+dice.IntN(2))%3]
	}
	return deck{
		"cut link":         func(dice *rand.Rand, n node, _ time.Duration) { s.cut(longestCut, n.Cluster, other(dice, n)) },
		"cut link one way": func(dice *rand.Rand, n node, d time.Duration) { s.cut(d, n.Cluster, other(dice, n), "--one-way") },
		"ten times the load": func(_ *rand.Rand, _ node, d time.Duration) {
			s.client.rate.Store(10 * usualRate)
			time.Sleep(d)
			s.client.rate.Store(usualRate)
		},
	}
}

func (s storm) injectedFaults() deck {
	faults := deck{}
	for kind, fields := range map[string]object{
		"delay": {"by": "150ms", "probability": 0.5}, "drop": {"probability": 0.2}, "duplicate": {"probability": 0.5}, "error": {"probability": 0.3},
		"reset": {"probability": 0.2}, "partition": {}, "crash": {"nth": 7}, "pause": {"by": "1s"}, "clock": {"by": "-1h"},
	} {
		faults["inject "+kind] = func(_ *rand.Rand, n node, d time.Duration) {
			fault := object{"kind": kind, "process": n.Name, "for": d.Round(time.Millisecond).String()}
			maps.Copy(fault, fields)
			// It is refused while too few recorders can log it.
			if o := s.ask("fault", "apply", s.write("faults.yaml", object{"faults": []object{fault}})); o.code == 0 {
				s.count("faults injected", 1)
			}
			time.Sleep(d)
		}
	}
	return faults
}
