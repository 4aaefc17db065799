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
		return pins, c.NoteLosses(t.Context(), pins)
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
	must.Do(t, c.NoteLosses(t.Context(), must.Get(c.Pins(t.Context()))))
	must.Get(retention.Advance(t.Context(), fleet.Cluster("eu"), s.at(8)))
	if err := c.NoteLosses(t.Context(), must.Get(c.Pins(t.Context()))); !strings.Contains(fmt.Sprint(err), "has expired") {
		t.Errorf("the list ends with %v", err)
	}
}
