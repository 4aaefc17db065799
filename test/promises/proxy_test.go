package promises

import (
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"strings"

	"reprise.dev/promises/fact"
)

// viaProxy is HTTP through a reverse proxy that is not recorded.
const viaProxy = "proxy"

// translatedSubnets holds the second byte of the address that a protocol such as "snat grpc" dials.
var translatedSubnets = map[string]byte{"dnat": 98, "snat": 97}

// hop is the way to a witness by a protocol.
func (f *fleet) hop(witness, via string) fact.Hop {
	address := f.address(witness)
	if via == viaProxy {
		return fact.Hop{Witness: netip.AddrPortFrom(address.Addr(), address.Port()+10), Via: "http"}
	}
	if translation, protocol, ok := strings.Cut(via, " "); ok {
		ip := address.Addr().As4()
		ip[1] = translatedSubnets[translation]
		return fact.Hop{Witness: netip.AddrPortFrom(netip.AddrFrom4(ip), address.Port()), Via: protocol}
	}
	return fact.Hop{Witness: address, Via: via}
}

// withProxies puts a proxy in front of each witness, and returns the protocols of a load that uses them.
func (f *fleet) withProxies() []string {
	for name, address := range f.addresses {
		listener, err := net.Listen("tcp", f.hop(name, viaProxy).Address())
		must(f.T, err)
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address.String()})
		proxy.ErrorLog = log.New(io.Discard, "", 0) // witnesses are killed on purpose
		server := &http.Server{Handler: proxy}
		go func() { _ = server.Serve(listener) }() // it ends with the test
		f.Cleanup(func() { server.Close() })
	}
	return append([]string{viaProxy}, usualProtocols...)
}
