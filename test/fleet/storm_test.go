package fleet

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"
)

// For a soak: go test -run Storm -storms 8 -first-seed 100 -storm-for 3m
var (
	storms    = flag.Uint64("storms", 1, "how many storms to run")
	firstSeed = flag.Uint64("first-seed", 1, "the seed of the first storm")
	stormFor  = flag.Duration("storm-for", 45*time.Second, "how long each storm lasts")
)

// No fault of a storm destroys the last copy of anything, so however they overlap, every instant
// must seal in the end, and replay exactly.
func TestStormLosesNothing(t *testing.T) {
	t.Parallel()
	for i := range *storms {
		seed := *firstSeed + i
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			f, finish := busy(t)
			from := time.Now()
			s := storm{fleet: f, random: rand.New(rand.NewPCG(seed, 0)), damaged: map[string]bool{}}
			s.blow(*stormFor)
			time.Sleep(epoch)
			all := since(from)
			finish(true)
			f.proves(all)
			for _, n := range f.nodes("") {
				if killed := s.kills[n.Name]; n.Starts > 1+killed {
					t.Errorf("%s started %d times, and was killed only %d", n.Name, n.Starts, killed)
				}
			}
		})
	}
}

type storm struct {
	*fleet
	random  *rand.Rand
	paused  []pause
	kills   map[string]int
	damaged map[string]bool // the clusters in which a recorder has lost data; there is one at most in each
}

type pause struct {
	node
	until time.Time
}

func (s *storm) blow(length time.Duration) {
	s.kills = map[string]int{}
	old := s.path("old-disk")
	backedUp := s.pick("recorder-")
	s.signal(syscall.SIGSTOP, backedUp)
	s.must(exec.Command("cp", "-a", backedUp.DataDir, old).Run())
	s.signal(syscall.SIGCONT, backedUp)

	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(s.upTo(2 * time.Second)) {
		s.wake(time.Now())
		kind := []string{"", "agent-", "recorder-"}[s.random.IntN(3)]
		switch n, roll := s.pick(kind), s.random.IntN(20); {
		case roll < 7:
			s.kill("kill", n)
		case roll < 13:
			length := s.upTo(8 * time.Second)
			s.Logf("%s pause %s for %v", clock(), n.Name, length)
			s.send(syscall.SIGSTOP, n)
			s.paused = append(s.paused, pause{n, time.Now().Add(length)})
		case roll < 16:
			clusters := []string{"us", "eu", "ap"}
			ends := s.random.Perm(3)
			args := []string{"link", "cut", clusters[ends[0]], clusters[ends[1]], "--for", (time.Second + s.upTo(8*time.Second)).String(),
				fmt.Sprint("--one-way=", s.random.IntN(2) == 0)}
			s.Log(clock(), args)
			s.ok(append(args, "--dir", s.path("fleet"))...)
		case roll < 17:
			s.kill("kill all of "+n.Cluster+":", slices.DeleteFunc(s.nodes(""), func(o node) bool { return o.Cluster != n.Cluster })...)
		default:
			if n = s.pick("recorder-"); n.Cluster == backedUp.Cluster {
				s.replaceDisk(s.node(backedUp.Name), old)
			} else {
				s.replaceDisk(n, "")
			}
		}
	}
	s.wake(time.Now().Add(time.Hour))
	s.eventually("every node is back", func() bool { return !slices.ContainsFunc(s.nodes(""), func(n node) bool { return !n.Running }) })
}

func clock() string { return time.Now().Format("15:04:05.000") }

func (s *storm) upTo(d time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(d))).Round(time.Millisecond)
}

func (s *storm) pick(prefix string) node {
	nodes := s.nodes(prefix)
	return nodes[s.random.IntN(len(nodes))]
}

// send signals a node, unless an earlier fault has it dead just now.
func (s *storm) send(signal syscall.Signal, n node) bool {
	return n.Running && syscall.Kill(n.Pid, signal) == nil
}

func (s *storm) kill(what string, nodes ...node) {
	s.Log(clock(), what, nodes[0].Name)
	for _, n := range nodes {
		if s.send(syscall.SIGKILL, n) {
			s.kills[n.Name]++
		}
	}
}

func (s *storm) wake(now time.Time) {
	s.paused = slices.DeleteFunc(s.paused, func(p pause) bool {
		if p.until.Before(now) && s.node(p.Name).Pid == p.Pid {
			s.send(syscall.SIGCONT, p.node)
		}
		return p.until.Before(now)
	})
}

// replaceDisk brings a recorder back with an old disk, or if there is none, an empty one.
func (s *storm) replaceDisk(n node, old string) {
	if s.damaged[n.Cluster] || !s.send(syscall.SIGSTOP, n) {
		return
	}
	s.awaitStop(n)
	s.damaged[n.Cluster] = true
	s.must(os.Rename(n.DataDir, s.path("lost-"+n.Name)))
	if old == "" {
		s.kill("empty the disk of", n)
		return
	}
	s.must(os.Rename(old, n.DataDir))
	s.kill("roll back the disk of", n)
}
