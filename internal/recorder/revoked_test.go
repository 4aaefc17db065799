package recorder_test

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/recorder/api"
	"reprise.dev/reprise/internal/recorder/client"
	"reprise.dev/reprise/internal/recorder/recordertest"
)

func TestAStolenCertificateCanBeShutOut(t *testing.T) {
	t.Parallel()
	f := recordertest.NewSmall(t, "us")
	injector := must.Get(f.Config.Keys.ClientTLS(config.RoleInjector)).Certificates[0].Leaf
	f.Config.Revoked = config.Revoked{"agent:host", fmt.Sprintf("serial:%X", injector.SerialNumber)}
	must.Do(t, f.Config.Save(f.Path))
	f.Config = must.Get(config.Load(f.Path))
	f.StartAll()

	for role, notice := range map[config.Role]*api.Notice{
		config.RoleAgent:    {Key: "listeners/host", Value: []byte("{}"), Expires: math.MaxInt64},
		config.RoleInjector: bulletin(allClear),
	} {
		if err := f.Dial(role).Cluster("us").Post(t.Context(), notice); !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), "revoked") {
			t.Errorf("the %s's call gave %v", role, err)
		}
	}
	other := must.Get(client.DialAgent(f.Config, "host-2", "us"))
	defer other.Close()
	join(t, other.Cluster("us"), "host-2")

	wary := *f.Config
	wary.Revoked = config.Revoked{"recorder"}
	caller := must.Get(client.Dial(&wary, config.RoleClient, "us"))
	defer caller.Close()
	if _, err := caller.Cluster("us").List(t.Context(), "t", 0, 1); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("a call to a recorder whose certificate is revoked gave %v", err)
	}

	wary.Revoked = config.Revoked{"web-17"}
	must.Do(t, wary.Save(f.Path))
	if _, err := config.Load(f.Path); err == nil {
		t.Error("an entry that revokes nothing was accepted")
	}
}
