package enrolment

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/platform/kube/api"
)

// The API server and the agents know the controller by a certificate that signs itself. Jobs of the chart make it and hand it
// out, and no template holds it. So the chart renders the same every time, even with no cluster to look in.

const (
	controllerName = "reprise-controller" // of its Service, and of the ConfigMap in which agents find its certificate
	servingSecret  = controllerName + "-tls"
	webhooksPath   = "/apis/admissionregistration.k8s.io/v1/mutatingwebhookconfigurations/reprise"
	certificateKey = "tls.crt"
)

// UpdateServing makes the controller's certificate unless it exists, and gives it to the agents. Repeating it changes nothing.
func (s Secrets) UpdateServing(ctx context.Context) error {
	serving, err := s.read(ctx, servingSecret)
	if err == nil && serving == nil {
		if serving, err = newServingCertificate(controllerName + "." + s.Namespace + ".svc"); err == nil {
			err = s.create(ctx, api.Map{"name": servingSecret}, serving)
		}
	}
	if err != nil {
		return err
	}
	configMaps := api.InNamespace(s.Namespace, "configmaps")
	object := api.Map{"metadata": api.Map{"name": controllerName}, "data": api.Map{"ca.crt": string(serving[certificateKey])}}
	if err := s.API.Patch(ctx, configMaps+"/"+controllerName, object); !errors.Is(err, api.ErrNotFound) {
		return err
	}
	return s.API.Create(ctx, configMaps, object, nil)
}

// TrustWebhooks has the API server trust that certificate when it calls the chart's webhooks.
func (s Secrets) TrustWebhooks(ctx context.Context) error {
	serving, err := s.read(ctx, servingSecret)
	if err != nil || serving == nil {
		return errors.Join(fmt.Errorf("cannot read the Secret %s", servingSecret), err)
	}
	var configuration struct{ Webhooks []api.Map }
	if err := s.API.Get(ctx, webhooksPath, &configuration); err != nil {
		return err
	}
	for _, webhook := range configuration.Webhooks {
		if client, ok := webhook["clientConfig"].(api.Map); ok {
			client["caBundle"] = serving[certificateKey]
		}
	}
	return s.API.Patch(ctx, webhooksPath, api.Map{"webhooks": configuration.Webhooks})
}

func newServingCertificate(name string) (config.Bundle, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: controllerName}, DNSNames: []string{name},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().AddDate(10, 0, 0),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	private, err := x509.MarshalPKCS8PrivateKey(key)
	return config.Bundle{
		certificateKey: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		"tls.key":      pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}),
	}, err
}
