package main

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"log"
	"math/big"
	"net/http"
)

// serveTLS serves the same paths at another address, with a certificate that nobody has signed.
func serveTLS(address string) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate := tls.Certificate{Certificate: [][]byte{must(x509.CreateCertificate(nil, template, template, key.Public(), key))}, PrivateKey: key}
	listener := must(tls.Listen("tcp", address, &tls.Config{Certificates: []tls.Certificate{certificate}}))
	go func() { log.Fatal(http.Serve(listener, nil)) }()
}
