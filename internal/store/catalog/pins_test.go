package catalog

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/retention"
)

func TestAPinIsNotHeldByAClusterThatHasLostItsData(t *testing.T) {
	t.Parallel()
	s := newSite(t, "us", "eu")
	pin := func() ([]Pin, error) {
		c := s.open()
		must.Do(t, errors.Join(c.Pin(t.Context(), "incident", s.at(4), s.at(5)), c.SealPinned(t.Context(), s.at(4), s.at(5))))
		pins := must.Get(c.Pins(t.Context()))
		return pins, c.VerifyPins(t.Context(), pins)
	}
	s.record("eu", "eu-host", 0, 10)
	s.record("us", "us-host", 0, 10)
	if pins, err := pin(); err != nil || len(pins[0].Clusters) != 2 {
		t.Errorf("before the loss: %+v, %v", pins, err)
	}
	s.record("us", "us-host", 10, 20)
	s.empty("eu")
	s.record("eu", "eu-host", 10, 20)
	if pins, err := pin(); !errors.Is(err, ErrPinLost) || !slices.Equal(pins[0].Clusters, []string{"us"}) || !slices.Equal(pins[0].Lost, []string{"eu"}) {
		t.Errorf("after it: %+v, %v", pins, err)
	}
}

func TestAPinThatOneClusterHasLetExpireIsReported(t *testing.T) {
	t.Parallel()
	s := newSite(t, "us", "eu")
	s.record("eu", "eu-host", 0, 10)
	s.record("us", "us-host", 0, 10)
	fleet, c := s.recorders.DialPrivileged(), s.open()
	must.Do(t, retention.Add(t.Context(), fleet.Cluster("us"), "incident", s.at(4), s.at(5)))
	must.Do(t, c.VerifyPins(t.Context(), must.Get(c.Pins(t.Context()))))
	must.Get(retention.Advance(t.Context(), fleet.Cluster("eu"), s.at(8)))
	if err := c.VerifyPins(t.Context(), must.Get(c.Pins(t.Context()))); !strings.Contains(fmt.Sprint(err), "has expired") {
		t.Errorf("the list ends with %v", err)
	}
}

func TestAPinDoesNotAwaitAHostThatHasComeBack(t *testing.T) {
	t.Parallel()
	s := newSite(t, "us")
	s.record("us", "back", 0, 3)
	s.record("us", "steady", 0, 8)
	fenced := s.live["us"]
	fenced.Roster = fenced.Roster.Fence("back", s.at(3))
	s.live["us"] = fenced
	c := s.open()
	must.Do(t, c.Pin(t.Context(), "outage", s.at(4), s.at(5)))
	for _, host := range []string{"steady", "back"} {
		s.record("us", host, 8, map[string]int64{"steady": 20, "back": 21}[host])
		if pin, err := s.verifiedPin(c); err != nil || len(pin.Awaited) == 0 != (host == "back") {
			t.Errorf("once %s has shipped, the pin is %+v: %v", host, pin, err)
		}
	}
}

// No seal is ever stored of the time, since a host of the other cluster is awaited.
func TestTheLossOfAPinThatWasNeverSealedIsReported(t *testing.T) {
	s := newSite(t, "us", "eu")
	s.record("eu", "eu-host", 0, 10)
	s.record("us", "silent", 0, 1)
	s.record("us", "us-host", 0, 20)
	pin := func() (Pin, error) {
		c := s.open()
		must.Do(t, c.Pin(t.Context(), "incident", s.at(4), s.at(5)))
		pins := must.Get(c.Pins(t.Context()))
		err := c.VerifyPins(t.Context(), pins)
		return pins[0], err
	}
	if p, err := pin(); err != nil || !slices.Equal(p.Clusters, []string{"eu"}) || len(p.Awaited) != 1 || p.Awaited[0].Name != "silent" {
		t.Errorf("before the loss: %+v, %v", p, err)
	}
	s.empty("eu")
	s.record("eu", "eu-host", 10, 20)
	if p, err := pin(); !errors.Is(err, ErrPinLost) || len(p.Clusters) > 0 || !slices.Equal(p.Lost, []string{"eu"}) {
		t.Errorf("after it: %+v, %v", p, err)
	}
}

func TestAPinOfTimeThatARestoreTookIsNotHeld(t *testing.T) {
	s := newSite(t, "us")
	s.record("us", "host", 0, 10)
	must.Do(t, s.open().Pin(t.Context(), "launch", s.at(14), s.at(15)))
	restore := s.backUp("us")
	s.record("us", "host", 10, 20)
	restore()
	verified := func() (Pin, error) {
		c := s.open()
		pins := must.Get(c.Pins(t.Context()))
		err := c.VerifyPins(t.Context(), pins)
		return pins[0], err
	}
	if p, _ := verified(); len(p.Clusters) > 0 {
		t.Errorf("while the host is silent: %+v", p)
	}
	s.record("us", "host", 20, 30)
	if p, err := verified(); !errors.Is(err, ErrPinLost) || len(p.Clusters) > 0 {
		t.Errorf("once it has shipped later time: %+v, %v", p, err)
	}
}
