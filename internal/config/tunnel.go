package config

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
)

// ServingReaders turns an agent's AgentTLS into the config with which it answers in a tunnel. It admits only clients and recorders.
func ServingReaders(agent *tls.Config, cfg *Config) *tls.Config {
	c := agent.Clone()
	c.ClientCAs, c.ClientAuth, c.SessionTicketsDisabled = c.RootCAs, tls.RequireAndVerifyClientCert, true
	c.VerifyConnection = func(state tls.ConnectionState) error {
		if caller := CallerOf(&state); caller.Role != RoleClient && caller.Role != RoleRecorder {
			return fmt.Errorf("%q may not read a payload cache", caller.Name)
		}
		return cfg.CheckPeer(&state)
	}
	return c
}

// CallingHost turns a ClientTLS into the config for a tunnel to one host's agent. An agent's certificate
// is a TLS client's and has no DNS name, so its chain and its name are verified here, in place of the usual check.
func CallingHost(client *tls.Config, cfg *Config, host string) *tls.Config {
	c := client.Clone()
	c.InsecureSkipVerify = true
	c.VerifyConnection = func(state tls.ConnectionState) (err error) {
		options := x509.VerifyOptions{Roots: c.RootCAs, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
		for _, intermediate := range state.PeerCertificates[1:] {
			options.Intermediates.AddCert(intermediate)
		}
		if state.VerifiedChains, err = state.PeerCertificates[0].Verify(options); err != nil {
			return err
		}
		if peer := CallerOf(&state); peer.Role != RoleAgent || peer.Host != host {
			return fmt.Errorf("the tunnel to host %s led to %q", host, peer.Name)
		}
		return cfg.CheckPeer(&state)
	}
	return c
}
