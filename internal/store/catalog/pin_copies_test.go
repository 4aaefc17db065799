package catalog

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/audit"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/retention"
	"reprise.dev/reprise/internal/store/roster"
)

// pinnedSite has two clusters and no archive. Minutes 4 to 5 of the first hour are pinned, and all of that hour is sealed.
func pinnedSite(t *testing.T, configure func(*config.Config)) (*site, *Catalog) {
	s := &site{T: t, recorders: recordertest.NewSmall(t, "us", "eu"), began: time.Now().UnixMicro() - 120*minute, live: map[string]seal.Manifest{}}
	s.recorders.Judge, s.recorders.Config.CutEvery = Judge, 2*time.Second
	configure(s.recorders.Config)
	s.recorders.StartAll()
	s.record("eu", "eu-host", 0, 60)
	s.record("us", "us-host", 0, 60)
	c := s.open()
	must.Do(t, errors.Join(c.Pin(t.Context(), "incident", s.at(4), s.at(5)), c.SealPinned(t.Context(), s.at(0), s.at(59))))
	return s, c
}

func (s *site) verifiedPin(c *Catalog) (Pin, error) {
	pins := must.Get(c.Pins(s.Context()))
	err := c.VerifyPins(s.Context(), pins)
	return pins[0], err
}

func (s *site) awaitCopies(c *Catalog) {
	s.Helper()
	must.Eventually(s.T, "the copies", func() error {
		if pin, err := s.verifiedPin(c); len(pin.Copied) != 2 || err != nil {
			return fmt.Errorf("%+v, %v", pin, err)
		}
		return nil
	})
}

func TestAPinOutlivesItsCluster(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		s, c := pinnedSite(t, func(*config.Config) {})
		s.awaitCopies(c)

		s.recorders.Stop("eu-1")
		s.expectPull(c, 4, 5, seal.Sealed)
		s.expectPull(c, 40, 41, seal.Open) // that time is not copied, and is not lost either
		s.recorders.Start("eu-1")

		s.record("us", "us-host", 60, 70)
		s.empty("eu")
		s.record("eu", "eu-host", 60, 70)
		s.expect(c, 4, 5, seal.Sealed)
		s.expect(c, 10, 11, seal.Sealed) // what a pin keeps around itself
		s.expect(c, 40, 41, seal.Lost)
		if pin, err := s.verifiedPin(c); err != nil || !slices.Equal(pin.OnlyCopied, []string{"eu"}) {
			t.Errorf("the pin is %+v: %v", pin, err)
		}
		must.Do(t, c.Pin(t.Context(), "incident", s.at(4), s.at(5))) // as eu's next sweep would
		if pin, err := s.verifiedPin(c); err != nil || !slices.Equal(pin.OnlyCopied, []string{"eu"}) || slices.Contains(slices.Concat(pin.Clusters, pin.Copied), "eu") {
			t.Errorf("once eu has the pin again, that is %+v: %v", pin, err)
		}
		c.settings.LocalPins = true
		s.expectPull(c, 4, 5, seal.Sealed)
		s.recorders.Config.Archive = "file://" + t.TempDir()
		s.expectPull(s.open(), 4, 5, seal.Sealed)
	})
}

func TestAnEmptiedHolderGetsItsCopyAgain(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		s, c := pinnedSite(t, func(*config.Config) {})
		s.awaitCopies(c)
		s.empty("us")
		s.record("us", "us-host", 60, 70)
		must.Do(t, c.Pin(t.Context(), "incident", s.at(4), s.at(5))) // as its next sweep would
		us := s.recorders.DialPrivileged().Cluster("us")
		must.Eventually(t, "a new mark", func() error {
			if mark, _, err := retention.ReadCopyMark(t.Context(), us, "eu"); len(mark.Pins) == 0 {
				return fmt.Errorf("%+v, %v", mark, err)
			}
			return nil
		})
		if copies := must.Get(us.List(t.Context(), client.TopicCopies, s.at(0), s.at(20))); len(copies.Entries) != 20 {
			t.Errorf("the mark vouches for %d summaries of 20", len(copies.Entries))
		}
	})
}

func TestACopyIsKeptJustAsLongAsItsPin(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		s, c := pinnedSite(t, func(*config.Config) {})
		fleet := s.recorders.DialPrivileged()
		us, eu := fleet.Cluster("us"), fleet.Cluster("eu")
		// A statement of the pinned time that came long after it, with a chunk that only eu has.
		chunk := client.Item{ID: format.Sum([]byte("eu")), Body: []byte("eu")}
		late := format.Summary{Host: "eu-host", Cluster: "eu", Incarnation: 1, Since: s.at(50), Time: s.at(50), Log: chunk.ID}
		late.Statement.Since, late.Statement.Through = s.at(3), s.at(6)
		must.Do(t, eu.Put(t.Context(), chunk, client.Note(client.TopicSummaries, late.Time, late.Encode())))
		must.Eventually(t, "its copy", func() error { _, err := us.Item(t.Context(), format.Sum(late.Encode())); return err })
		s.awaitCopies(c)

		s.empty("eu")
		s.record("eu", "eu-host", 60, 70)
		s.recorders.StopAll()
		s.recorders.Config.KeepFor, s.recorders.SweepEvery = 10*time.Minute, 10*time.Second
		s.recorders.StartAll()
		must.Eventually(t, "expiry", func() error {
			if own := must.Get(us.List(t.Context(), client.TopicSummaries, s.at(30), s.at(40))); len(own.Entries) > 0 {
				time.Sleep(time.Minute)
				return errors.New("unpinned time is kept")
			}
			return nil
		})
		s.expectPull(c, 4, 5, seal.Sealed)
		must.Get(us.Get(t.Context(), chunk.ID))

		must.Do(t, c.Unpin(t.Context(), "incident"))
		must.Eventually(t, "the copy to go", func() error {
			_, err := us.Get(t.Context(), chunk.ID)
			if copies := must.Get(us.List(t.Context(), client.TopicCopies, 0, s.at(60))); len(copies.Entries) > 0 || err == nil {
				time.Sleep(time.Minute)
				return fmt.Errorf("%d summaries are kept, and the chunk gives %v", len(copies.Entries), err)
			}
			return nil
		})
	})
}

func TestAnAuditLogOutlivesItsCluster(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		s, c := pinnedSite(t, func(*config.Config) {})
		must.Get(c.groups[1].Get(client.WithPurpose(t.Context(), "in eu"), siteChunk.ID))
		time.Sleep(10 * time.Second)
		s.empty("us")
		time.Sleep(10 * time.Second)
		s.empty("eu")
		if log := must.Get(c.Audit(t.Context(), time.Hour)); !slices.ContainsFunc(log, func(e audit.Entry) bool { return e.Detail == "in eu" }) {
			t.Errorf("the log is %+v", log)
		}
	})
}

func TestLocalPinsStayInTheirCluster(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		s, c := pinnedSite(t, func(cfg *config.Config) { cfg.LocalPins = true })
		time.Sleep(time.Minute)
		if pin, err := s.verifiedPin(c); err != nil || len(pin.Copied) > 0 || len(must.Get(c.groups[0].List(t.Context(), client.TopicCopies, 0, s.at(60))).Entries) > 0 {
			t.Errorf("the pin is %+v: %v", pin, err)
		}
	})
}

// BenchmarkCopyingAPin has three real recorders in each of two clusters, and pins a GiB in chunks of 256 KiB.
func BenchmarkCopyingAPin(b *testing.B) {
	const chunks, size = 4096, 256 << 10
	f := recordertest.Start(b, "us", "eu")
	eu, began := f.DialPrivileged().Cluster("eu"), time.Now().UnixMicro()-60*minute
	for i := range int64(chunks) {
		body := make([]byte, size)
		rand.Read(body)
		s := format.Summary{Host: "h", Cluster: "eu", Since: began + i, Time: began + i + 1, Log: format.Sum(body)}
		must.Eventually(b, "storing", func() error {
			return eu.Put(b.Context(), client.Item{ID: s.Log, Body: body}, client.Note(client.TopicSummaries, s.Time, s.Encode()))
		})
	}
	m := seal.Manifest{Cluster: "eu", Roster: roster.Roster{}.Join("h", began-1).Close(began + minute), Stored: map[string]int64{"h": began + chunks}}
	must.Do(b, f.Dial(config.RoleRecorder).Cluster("eu").Put(b.Context(), client.Note(client.TopicManifests, m.Roster.Through, m.Encode())))
	c := must.Get(Open(f.Config))
	defer c.Close()
	b.SetBytes(chunks * size)
	b.ResetTimer()
	must.Do(b, c.Pin(b.Context(), "incident", began, began+chunks))
	for mark := (retention.CopyMark{}); len(mark.Pins) == 0; time.Sleep(50 * time.Millisecond) {
		mark, _, _ = retention.ReadCopyMark(b.Context(), c.groups[0], "eu")
	}
}

func TestACopyLeavesItsHolderRoomAndGoesWithItsPin(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		const size = 32 << 20
		s, c := pinnedSite(t, func(cfg *config.Config) { cfg.KeepSize = size })
		fleet := s.recorders.DialPrivileged()
		for i := range int64(20) {
			body := make([]byte, 1<<20)
			rand.Read(body)
			summary := format.Summary{Host: "eu-host", Cluster: "eu", Incarnation: 1, Since: s.at(4) + i, Time: s.at(4) + i, Log: format.Sum(body)}
			must.Do(t, fleet.Cluster("eu").Put(t.Context(), client.Item{ID: summary.Log, Body: body}, client.Note(client.TopicSummaries, summary.Time, summary.Encode())))
		}
		stored := func() int64 { return fleet.Cluster("us").Health(t.Context())[0].GetStoredBytes() }
		time.Sleep(time.Minute)
		if stored() < 1<<20 || stored() > size/2 {
			t.Errorf("the holder has %d bytes of %d", stored(), size)
		}
		must.Do(t, c.Unpin(t.Context(), "incident"))
		time.Sleep(15 * time.Minute)
		if stored() > 1<<20 {
			t.Errorf("with no pin, the holder has %d bytes", stored())
		}
	})
}

// The recorders of eu are restored from a backup of minute 2, and their config now lists a host that came after minute 60.
func TestARestoreDoesNotAwaitAListedHostInTimeThatWasSealed(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		s, c := pinnedSite(t, func(*config.Config) {})
		s.awaitCopies(c)
		s.record("us", "us-host", 60, 70)
		s.empty("eu")
		s.record("eu", "eu-host", 0, 2)
		restored := s.live["eu"]
		restored.Roster = restored.Roster.Expect([]string{"newer"}, restored.Roster.Through, s.at(70)).Close(s.at(70))
		storeManifest(t, s.recorders.Dial(config.RoleRecorder).Cluster("eu"), s.at(70), restored)
		s.expectPull(c, 4, 5, seal.Sealed)
		if _, _, err := c.plan(t.Context(), Request{Span: between(s.at(65), s.at(66)), refusesBriefly: true}); !slices.Contains(must.Get(asRefusal(err)).Absent, "newer") {
			t.Errorf("in the outage, it is not awaited: %+v", err)
		}
	})
}

// No recorder is restored, and the host was away in time that was never sealed.
func TestACopyDoesNotSealAwayAListedHost(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		s, c := pinnedSite(t, func(*config.Config) {})
		eu := s.live["eu"]
		eu.Roster = eu.Roster.Expect([]string{"newer"}, eu.Roster.Through, s.at(70))
		s.live["eu"] = eu
		s.record("eu", "eu-host", 60, 80)
		s.record("us", "us-host", 60, 80)
		must.Do(t, c.Pin(t.Context(), "outage", s.at(64), s.at(65)))
		time.Sleep(time.Minute)
		for _, down := range []string{"us-1", "eu-1"} {
			s.recorders.Stop(down)
			s.expectPull(c, 64, 65, seal.Partial)
			s.recorders.Start(down)
			s.recorders.AwaitReady()
		}
	})
}

func asRefusal(err error) (*Refusal, error) {
	if r, ok := errors.AsType[*Refusal](err); ok {
		return r, nil
	}
	return nil, fmt.Errorf("it is not refused: %v", err)
}

func TestAPinThatWasOnlyPartlyCopiedIsLost(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		s, c := pinnedSite(t, func(*config.Config) {})
		must.Do(t, errors.Join(c.Unpin(t.Context(), "incident"), c.Pin(t.Context(), "across the end", s.at(58), s.at(62))))
		time.Sleep(time.Minute)
		s.record("us", "us-host", 60, 70)
		s.empty("eu")
		s.live["eu"] = seal.Manifest{Roster: roster.Roster{}.Remove("eu-host", s.at(64), false)}
		s.record("eu", "newer", 65, 70)
		if pin, err := s.verifiedPin(c); !errors.Is(err, ErrPinLost) || !slices.Equal(pin.Lost, []string{"eu"}) {
			t.Errorf("the pin is %+v: %v", pin, err)
		}
	})
}
