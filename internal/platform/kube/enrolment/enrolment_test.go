package enrolment

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/platform/kube/api/apitest"
)

const agentsToken = `{"authenticated": true, "audiences": ["reprise-enrolment"],
	"user": {"username": "agents", "extra": {"authentication.kubernetes.io/node-name": ["n1"]}}}`

// applicant returns the agent of n1, whose token the API server describes by a status.
func applicant(t *testing.T, status string, revoked ...string) Applicant {
	server, log := apitest.New(t), slog.New(slog.DiscardHandler)
	cfg := &config.Config{Keys: config.Keys(t.TempDir()), Revoked: revoked}
	must.Do(t, cfg.Keys.Generate())
	server.Mux.HandleFunc("/apis/", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintf(w, `{"status": %s}`, status) })
	server.Mux.Handle(Path, &Server{API: server.Client, Account: "agents", Log: log, Config: func() (*config.Config, error) { return cfg, nil }})
	controller := *server.Client
	controller.TokenFile = filepath.Join(t.TempDir(), "token")
	must.Do(t, os.WriteFile(controller.TokenFile, []byte("token"), 0o600))
	return Applicant{Controller: &controller, Node: "n1", Keys: config.Keys(t.TempDir()), Log: log}
}

func TestANodeGetsAnAgentsKeysAndRenewsThem(t *testing.T) {
	a := applicant(t, agentsToken)
	a.enrol(t.Context())
	serial := func() string { return must.Get(a.Keys.AgentTLS("n1")).Certificates[0].Leaf.SerialNumber.String() }
	first, due := serial(), time.Now().Add(-renewAfter)
	must.Do(t, os.Chtimes(a.Keys.HostFile("n1"), due, due))
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	must.Do(t, a.Run(ctx, func(life context.Context) error {
		if serial() != first {
			stop()
		}
		<-life.Done()
		return nil
	}))
	must.Get(a.Keys.HashKey())
	must.Get(a.Keys.Recipient())
	if _, err := a.Keys.Identity(); err == nil {
		t.Error("the node can read recordings")
	}
	if _, err := a.Keys.AgentTLS("n2"); err == nil {
		t.Error("the node can speak for another")
	}
}

func TestOnlyAnAgentOfANodeThatIsNotRevokedEnrols(t *testing.T) {
	changed := func(old, new string) Applicant { return applicant(t, strings.Replace(agentsToken, old, new, 1)) }
	upgraded := applicant(t, agentsToken)
	upgraded.Generations.Used++
	for _, c := range []struct {
		Applicant
		refusal string
	}{
		{changed("true", "false"), "not valid"},
		{changed("reprise-enrolment", "api"), "not valid"},
		{changed("agents", "default"), "not the agents'"},
		{changed(`"n1"`, ""), "names no node"},
		{applicant(t, agentsToken, "agent:n1"), "revoked"},
		{upgraded, "older keys"},
	} {
		if err := c.Controller.Create(t.Context(), Path, c.Generations, nil); !strings.Contains(fmt.Sprint(err), c.refusal) {
			t.Errorf("got %v, want %q", err, c.refusal)
		}
	}
}

func TestKeysAreRotatedInStepsAndNeverReplaced(t *testing.T) {
	s := Secrets{API: apitest.New(t).Client, Namespace: "reprise"}
	update := func(trusted, used int, refusal string) config.Bundle {
		t.Helper()
		err := s.Update(t.Context(), Generations{trusted, used})
		if (err == nil) != (refusal == "") || !strings.Contains(fmt.Sprint(err), refusal) {
			t.Fatalf("trusting %d and using %d: got %v, want %q", trusted, used, err, refusal)
		}
		return must.Get(s.read(t.Context(), "reprise-client"))
	}
	s.Copied = true
	update(1, 1, "copy it from the fleet's first cluster")
	s.Copied = false
	first := update(1, 1, "")
	differs := func(b config.Bundle, want string) {
		t.Helper()
		var got []string
		for _, name := range []string{"ca.crt", "client.crt", "data.identity", "fleet.key"} {
			if !bytes.Equal(first[name], b[name]) {
				got = append(got, name)
			}
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%q have changed, want %q", got, want)
		}
	}
	differs(update(1, 1, ""), "")
	differs(update(1, 2, "cannot be used"), "")
	differs(update(2, 2, "do not trust"), "")
	differs(update(2, 1, ""), "ca.crt")
	differs(update(2, 2, ""), "ca.crt client.crt")
	differs(update(1, 1, "drop an authority"), "ca.crt client.crt")
	for _, holder := range []string{"recorder", "controller"} {
		if must.Get(s.read(t.Context(), "reprise-"+holder))["data.identity"] != nil {
			t.Errorf("the %s can read recordings", holder)
		}
	}
	must.Do(t, s.API.Delete(t.Context(), s.path()+"/reprise-keys"))
	differs(update(2, 2, "restore it"), "ca.crt client.crt")
}

func TestAnAgentThatIsNotReplacedFollowsARotation(t *testing.T) {
	a := applicant(t, agentsToken)
	a.Generations, a.Latest = Generations{Trusted: -1}, t.TempDir()+"/generations.json" // the controller's are 0
	must.Do(t, os.WriteFile(a.Latest, []byte(`{"trusted": 0, "used": 0}`), 0o600))
	a.enrol(t.Context())
	serial := func() string { return must.Get(a.Keys.AgentTLS("n1")).Certificates[0].Leaf.SerialNumber.String() }
	first := serial()
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	must.Do(t, a.Run(ctx, func(life context.Context) error {
		if serial() != first {
			stop()
		}
		<-life.Done()
		return nil
	}))
	if serial() == first {
		t.Error("it has kept its keys")
	}
}
