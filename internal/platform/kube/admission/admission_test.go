package admission

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/platform/kube/api/apitest"
)

const (
	restricted = `{"metadata": {"name": "web", "labels": {"reprise.dev/record": "true"}}, "spec": {
		"securityContext": {"runAsNonRoot": true, "seccompProfile": {"type": "RuntimeDefault"}},
		"containers": [
			{"name": "main", "env": [], "volumeMounts": [], "securityContext": {"allowPrivilegeEscalation": false, "capabilities": {"drop": ["ALL"]}}},
			{"name": "sidecar"}]}}`
	hostClaim = "/api/v1/namespaces/shop/persistentvolumeclaims/reprise-host"
)

// review returns the patch for a pod, and the warnings. The test fails if the pod is refused.
func review(t *testing.T, server *apitest.Server, policy Policy, pod string, dryRun bool) (patch, warnings string) {
	t.Helper()
	w := httptest.NewRecorder()
	request := fmt.Sprintf(`{"request": {"uid": "1", "namespace": "shop", "dryRun": %v, "object": %s}}`, dryRun, pod)
	hook := Webhook{Policy: policy, API: server.Client, Log: slog.New(slog.DiscardHandler)}
	hook.ServeHTTP(w, httptest.NewRequest("POST", "/", strings.NewReader(request)))
	answer := apitest.Parse[struct {
		Response struct {
			Allowed  bool
			Patch    []byte
			Warnings []string
		}
	}](w.Body.String()).Response
	if !answer.Allowed {
		t.Fatalf("the pod was refused: %s", w.Body)
	}
	return string(answer.Patch), strings.Join(answer.Warnings, "\n")
}

func TestAPodThatCannotBeRecordedIsAdmittedWithTheReason(t *testing.T) {
	for _, c := range []struct{ old, new, reason string }{
		{`"true"`, `"yes"`, `is "yes"`},
		{`"name": "web",`, `"name": "web", "annotations": {"kubernetes.io/config.mirror": "1"},`, "static pod"},
		{`"runAsNonRoot": true`, `"runAsUser": 0`, "may run as root"},
		{`"allowPrivilegeEscalation": false,`, ``, "may gain privileges"},
		{`"drop"`, `"add": ["DAC_OVERRIDE"], "drop"`, "has capabilities"},
		{`"env": []`, `"env": [{"name": "REPRISE_HOST"}]`, "sets REPRISE_HOST"},
		{`"volumeMounts": []`, `"volumeMounts": [{"mountPath": "/.reprise/"}]`, "has a mount"},
	} {
		patch, warnings := review(t, apitest.New(t), Policy{}, strings.Replace(restricted, c.old, c.new, 1), false)
		if !strings.Contains(warnings, c.reason) || !strings.Contains(patch, "not-recorded") || strings.Contains(patch, "/spec") {
			t.Errorf("with %s, it warns %q and patches %s", c.new, warnings, patch)
		}
	}
}

func TestOnlyWhatIsAskedForIsAdded(t *testing.T) {
	large := strings.Replace(restricted, `"true"`, `"large-heap"`, 1)
	for _, c := range []struct {
		pod              string
		policy           Policy
		sidecar, profile bool
	}{
		{pod: restricted},
		{pod: restricted, policy: Policy{AllowRoot: true}, sidecar: true},
		{pod: large, profile: true},
		{pod: strings.Replace(large, "RuntimeDefault", "Localhost", 1)},
	} {
		patch, warnings := review(t, apitest.New(t), c.policy, c.pod, false)
		has := func(text string) bool { return strings.Contains(patch, text) }
		if warnings != "" || !has("/spec/containers/0/env") || has("/spec/containers/1") != c.sidecar || has("recorded.json") != c.profile {
			t.Errorf("for %+v, it warns %q and patches %s", c, warnings, patch)
		}
	}
}

// A pod that named a claim which cannot be used would never be scheduled.
func TestAPodGetsNoVolumeWithoutAUsableClaim(t *testing.T) {
	server := apitest.New(t)
	review(t, server, Policy{}, restricted, true)
	if server.Get(t.Context(), hostClaim, nil) == nil {
		t.Error("a dry run made a claim")
	}
	for reason, change := range map[string]string{
		"being deleted": `{"metadata": {"deletionTimestamp": "2027-01-01T00:00:00Z"}}`,
		"not Reprise's": `{"metadata": {"labels": null}}`,
		"has lost":      `{"status": {"phase": "Lost"}}`,
	} {
		review(t, server, Policy{}, restricted, false)
		must.Do(t, server.Patch(t.Context(), hostClaim, apitest.Parse[any](change)))
		if patch, warnings := review(t, server, Policy{}, restricted, false); strings.Contains(patch, "/spec") || !strings.Contains(warnings, reason) {
			t.Errorf("after %s, it warns %q and patches %s", change, warnings, patch)
		}
		must.Do(t, server.Delete(t.Context(), hostClaim))
	}
	server.Mux.HandleFunc("POST /api/v1/namespaces/", func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"message": "exceeded quota"}`, http.StatusForbidden)
	})
	if patch, warnings := review(t, server, Policy{}, restricted, false); strings.Contains(patch, "/spec") || !strings.Contains(warnings, "exceeded quota") {
		t.Errorf("over its quota, it warns %q and patches %s", warnings, patch)
	}
}
