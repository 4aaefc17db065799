package deletion

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/host/agent"
	"reprise.dev/reprise/internal/host/hostdir/hostdirtest"
	"reprise.dev/reprise/internal/host/inventory"
	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/store/audit"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

// beyondMargin is longer than what a pin keeps on either side.
const beyondMargin = 20 * time.Minute

// A platform lists no life, and can be silent.
type platform struct{ silent atomic.Bool }

func (*platform) Name() string { return "platform" }

func (p *platform) List(time.Time) inventory.Listing {
	if p.silent.Load() {
		return inventory.Listing{}
	}
	return inventory.Listing{Through: time.Now()}
}

// What a pull needs may be stored long after its time, or in a group that is then taken out.
func TestAPinIsHeldJustIfItPullsAsItFirstDid(t *testing.T) {
	for seed := *first; seed < *first+*seeds; seed++ {
		if seed%6 == 3 { // three recorders with an archive add nothing to the others
			continue
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			recordertest.InVirtualTime(t, func(t *testing.T) { newSite(t, seed).runPins() })
		})
	}
}

func (s *site) runPins() {
	p := new(platform)
	s.inventory, s.kernel, s.only = p, 2, seal.Selection{"service*", "writer*"}
	faults := []func(){func() { s.silencePlatform(p) }, s.cutOffForLong, s.loseHostEarlier}
	s.dice.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	s.recorders.StartAll()
	s.startAgent()
	for _, fault := range faults {
		fault()
		s.expire()
		s.checkPins(true)
	}
	if len(s.recorders.Config.Clusters[0].Groups) > 0 {
		s.removeGroup()
	}
}

// expire lets all that is not pinned be deleted.
func (s *site) expire() {
	s.stop()
	time.Sleep(away)
	s.recorders.StartAll()
	s.startAgent()
	time.Sleep(15 * s.recorders.SweepEvery)
}

// checkPins compares the list of pins with their pulls.
func (s *site) checkPins(wantHeld bool) {
	s.Helper()
	var pins []catalog.Pin
	var losses error
	must.Do(s, s.with(func(c *catalog.Catalog) (err error) {
		pins, err = c.Pins(s.Context())
		losses = c.VerifyPins(s.Context(), pins)
		return err
	}))
	if len(pins) != len(s.spans) || (losses == nil) != wantHeld {
		s.Errorf("%d spans are pinned, and the list has %+v: %v", len(s.spans), pins, losses)
	}
	for _, p := range pins {
		sealed := s.spans[slices.IndexFunc(s.spans, func(sealed *span) bool { return sealed.From == p.From })]
		chunks, err := s.pull(sealed.Stretch, 0)
		pulls := err == nil && slices.Equal(chunks, sealed.chunks)
		held := len(p.Clusters) == len(s.recorders.Config.Clusters[0].AllGroups())
		if sealed.lacks != "" { // it never pulled whole, and must be listed as held without that host
			held = p.Problem == nil && slices.Equal(p.Awaited, []hostid.ID{{Cluster: "us", Name: sealed.lacks}})
		}
		if pulls != wantHeld || held != wantHeld {
			s.Errorf("the pin is %+v; it had %d chunks, and a pull gives %d: %v", p, len(sealed.chunks), len(chunks), err)
		}
	}
}

// silencePlatform has the inventory state some time long after it.
func (s *site) silencePlatform(p *platform) {
	p.silent.Store(true)
	times := s.work()
	time.Sleep(10 * time.Second)
	s.pin(&span{Stretch: times})
	must.Do(s, s.with(func(c *catalog.Catalog) error {
		pins := []catalog.Pin{{From: times.From, To: times.To}}
		err := c.VerifyPins(s.Context(), pins)
		if len(pins[0].Awaited) != 1 {
			s.Errorf("while the platform is silent, the pin is %+v", pins[0])
		}
		return err
	}))
	s.stop()
	time.Sleep(beyondMargin + s.upTo(time.Hour))
	s.recorders.StartAll()
	s.startAgent()
	time.Sleep(70*time.Second + s.upTo(10*time.Second)) // beyond what is kept of the end of a silence
	p.silent.Store(false)
	s.sealed(times)
}

// cutOffForLong has a second host make its first exchange long after some time, and then leave.
func (s *site) cutOffForLong() {
	var cutOff atomic.Bool
	o := agent.Options{Host: "other", Dir: s.recorders.Dir("other"), HostDir: s.recorders.Dir("other-boot"), Hardware: "another machine", Kernel: 3}
	stop := s.runAgent(o, &cutOff)
	time.Sleep(5 * time.Second)
	cutOff.Store(true)
	time.Sleep(5 * time.Second)
	s.lastProcess++
	writer := hostdirtest.BornAs(s, o.HostDir, "writer", s.lastProcess, s.hostClock)
	writer.Add(abi.Record{Kind: abi.Start, Data: []byte("writer")})
	writer.Checkpoint()
	write := func() {
		for range 5 {
			writer.Add(abi.Record{Kind: abi.Syscall, Result: s.dice.Int64()})
			time.Sleep(time.Second)
		}
	}
	write()
	times := s.work()
	s.pin(&span{Stretch: times})
	write()
	s.stop()
	for range beyondMargin / time.Minute {
		time.Sleep(time.Minute)
		writer.Checkpoint()
	}
	s.recorders.StartAll()
	s.startAgent()
	time.Sleep(10 * time.Second)
	cutOff.Store(false)
	time.Sleep(20 * time.Second)
	writer.Exit(0)
	time.Sleep(5 * time.Second)
	stop(nil)
	time.Sleep(10 * time.Second)
	s.sealed(times)
}

// loseHostEarlier has a host die long before some time, and be removed after it. Only its last summary says what it ran.
func (s *site) loseHostEarlier() {
	o := agent.Options{Host: "lost", Dir: s.recorders.Dir("lost"), HostDir: s.recorders.Dir("lost-boot"), Hardware: "a third machine", Kernel: 4}
	stop := s.runAgent(o, new(atomic.Bool))
	s.lastProcess++
	bystander := hostdirtest.BornAs(s, o.HostDir, "bystander", s.lastProcess, s.hostClock)
	bystander.Add(abi.Record{Kind: abi.Start, Data: []byte("bystander")})
	bystander.Checkpoint()
	time.Sleep(5 * time.Second)
	stop(config.ErrReloading)
	s.stop()
	time.Sleep(beyondMargin + s.upTo(time.Hour))
	s.recorders.StartAll()
	s.startAgent()
	sealed := s.sealed(s.work())
	sealed.lacks = o.Host
	s.pin(sealed)
	time.Sleep(10 * time.Second)
	must.Get(s.recorders.Dial(config.RoleClient).Cluster("us").Remove(s.Context(), o.Host))
	time.Sleep(5 * time.Second)
}

// removeGroup drains the group that has all the pins' data, and takes it out.
func (s *site) removeGroup() {
	readAudit := func() (entries []audit.Entry) {
		must.Do(s, s.with(func(c *catalog.Catalog) (err error) {
			entries, err = c.Audit(s.Context(), 24*time.Hour)
			return err
		}))
		return entries
	}
	cluster := &s.recorders.Config.Clusters[0]
	s.stop()
	cluster.Groups[0].Draining = true
	s.expire()
	s.checkPins(true)
	must.Do(s, s.with(func(c *catalog.Catalog) error {
		status, err := c.Status(s.Context())
		if err != nil {
			return err
		}
		needing := len(s.spans)
		if s.bucket != "" {
			if needing = 0; len(status.Clusters[0].Copied.Gaps) > 0 {
				s.Errorf("the archive is said to lack %v", status.Clusters[0].Copied.Gaps)
			}
		}
		if len(status.Draining) != 1 || len(status.Draining[0].Pins) != needing || status.Draining[0].HasAudit {
			s.Errorf("the draining groups are %+v", status.Draining)
		}
		return nil
	}))
	before := readAudit()
	s.stop()
	cluster.Groups = nil
	s.expire()
	after := readAudit()
	if len(before) == 0 || !slices.EqualFunc(before, after, func(a, b audit.Entry) bool { return a.Deed == b.Deed && a.Time == b.Time }) {
		s.Errorf("the audit log had %+v, and without the group has %+v", before, after)
	}
	s.checkPins(s.bucket != "")
}
