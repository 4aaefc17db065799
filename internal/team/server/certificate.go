package server

import (
	"crypto/tls"
	"log/slog"
	"sync"
	"time"
)

// A certificate is read again now and then, so that a renewed one needs no restart.
type certificate struct {
	file, keyFile string
	log           *slog.Logger

	mu     sync.Mutex
	loaded *tls.Certificate
	at     time.Time
}

func loadCertificate(file, keyFile string, log *slog.Logger) (*certificate, error) {
	loaded, err := tls.LoadX509KeyPair(file, keyFile)
	return &certificate{file: file, keyFile: keyFile, log: log, loaded: &loaded, at: time.Now()}, err
}

func (c *certificate) get(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.at) < time.Minute {
		return c.loaded, nil
	}
	c.at = time.Now()
	if renewed, err := tls.LoadX509KeyPair(c.file, c.keyFile); err != nil {
		c.log.Warn("cannot read the certificate again, and keeps the one that it has", "error", err)
	} else {
		c.loaded = &renewed
	}
	return c.loaded, nil
}
