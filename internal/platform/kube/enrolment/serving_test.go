package enrolment_test

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"testing"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/platform/kube/api"
	"reprise.dev/reprise/internal/platform/kube/api/apitest"
	"reprise.dev/reprise/internal/platform/kube/enrolment"
)

func TestAgentsAndTheAPIServerTrustTheControllerAcrossAnUpgrade(t *testing.T) {
	const webhooks = "/apis/admissionregistration.k8s.io/v1/mutatingwebhookconfigurations"
	s, ctx := enrolment.Secrets{API: apitest.New(t).Client, Namespace: "tools"}, t.Context()
	must.Do(t, s.UpdateServing(ctx))
	var secret struct{ Data map[string][]byte }
	must.Do(t, s.API.Get(ctx, api.InNamespace("tools", "secrets/reprise-controller-tls"), &secret))
	served := must.Get(tls.X509KeyPair(secret.Data["tls.crt"], secret.Data["tls.key"]))

	must.Do(t, s.UpdateServing(ctx))
	must.Do(t, s.API.Create(ctx, webhooks, apitest.Parse[api.Map](`{"metadata": {"name": "reprise"}, "webhooks": [{"name": "a", "clientConfig": {}}]}`), nil))
	must.Do(t, s.TrustWebhooks(ctx))
	var forAgents struct{ Data map[string]string }
	must.Do(t, s.API.Get(ctx, api.InNamespace("tools", "configmaps/reprise-controller"), &forAgents))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(forAgents.Data["ca.crt"]))
	must.Get(served.Leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: "reprise-controller.tools.svc"}))
	var forServer struct {
		Webhooks []struct {
			Name         string
			ClientConfig struct{ CABundle []byte }
		}
	}
	must.Do(t, s.API.Get(ctx, webhooks+"/reprise", &forServer))
	if w := forServer.Webhooks; len(w) != 1 || w[0].Name != "a" || !bytes.Equal(w[0].ClientConfig.CABundle, secret.Data["tls.crt"]) {
		t.Errorf("the webhooks are %+v", w)
	}
}
