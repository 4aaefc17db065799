package config

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
)

// ServingReaders turns an agent's AgentTLS into the config with which it answers in a tunnel. It admits only clients, workers and recorders.
func ServingReaders(agent *tls.Config, cfg *Config) *tls.Config {
	return serving(agent, cfg, "read a payload cache", RoleClient, RoleWorker, RoleRecorder)
}

// ServingJobs is the same for a worker, which admits clients, and other workers that deal for one.
func ServingJobs(worker *tls.Config, cfg *Config) *tls.Config {
	return serving(worker, cfg, "use a worker", RoleClient, RoleWorker)
}

func serving(node *tls.Config, cfg *Config, deed string, admitted ...Role) *tls.Config {
	c := node.Clone()
	c.ClientCAs, c.ClientAuth, c.SessionTicketsDisabled = c.RootCAs, tls.RequireAndVerifyClientCert, true
	c.VerifyConnection = func(state tls.ConnectionState) error {
		if caller := CallerOf(&state); !slices.Contains(admitted, caller.Role) {
			return fmt.Errorf("%q may not %s", caller.Name, deed)
		}
		return cfg.CheckPeer(&state)
	}
	return c
}

// CallingHost turns a ClientTLS into the config for a tunnel to one host's agent.
func CallingHost(client *tls.Config, cfg *Config, host string) *tls.Config {
	return calling(client, cfg, "host "+host, func(peer Caller) bool { return peer.Role == RoleAgent && peer.Host == host })
}

// CallingWorker is the same for any worker. Whoever is at the other end is lent keys.
func CallingWorker(client *tls.Config, cfg *Config) *tls.Config {
	return calling(client, cfg, "a worker", func(peer Caller) bool { return peer.Role == RoleWorker })
}

// calling verifies the chain and the name of a tunnel's other end, in place of the usual check. Its certificate
// is a TLS client's, and has no DNS name.
func calling(client *tls.Config, cfg *Config, wanted string, isWanted func(Caller) bool) *tls.Config {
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
		if peer := CallerOf(&state); !isWanted(peer) {
			return fmt.Errorf("the tunnel to %s led to %q", wanted, peer.Name)
		}
		return cfg.CheckPeer(&state)
	}
	return c
}
