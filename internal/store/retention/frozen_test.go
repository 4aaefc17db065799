package retention_test

import (
	"net"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/retention"
)

// Each recorder asks its peers before it takes a pin. Package recorder's own tests lengthen that wait, and this does not.
func TestAPinIsHeldWhileARecorderIsFrozen(t *testing.T) {
	t.Parallel()
	f := recordertest.Start(t, "us")
	f.Stop("us-3")
	frozen := must.Get(net.Listen("tcp", f.Config.Clusters[0].Recorders[2].Address)) // it accepts nothing
	defer frozen.Close()
	c, now := f.Dial(config.RoleClient).Cluster("us"), time.Now().UnixMicro()
	must.Do(t, retention.Add(t.Context(), c, "incident", now, now))
	if pins := must.Get(retention.Read(t.Context(), c)).Pins; len(pins) != 1 || pins[0].State != retention.Held {
		t.Errorf("the pins are %+v", pins)
	}
}
