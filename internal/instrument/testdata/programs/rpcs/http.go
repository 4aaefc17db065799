package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/h2c"
)

// A pair is the TLS settings of a server and of a client that trusts it.
type pair struct{ server, client *tls.Config }

func callHTTP(ctx context.Context) (secure pair) {
	for _, name := range []string{"h1", "h1s", "h2", "h2c", "xh2", "xh2c"} {
		kind, xnet := strings.CutPrefix(name, "x")
		var protocols http.Protocols
		protocols.SetHTTP1(kind[1] == '1')
		protocols.SetHTTP2(kind == "h2")
		protocols.SetUnencryptedHTTP2(kind == "h2c")

		server := httptest.NewUnstartedServer(http.HandlerFunc(serveHTTP))
		server.Config.Protocols, server.EnableHTTP2 = &protocols, kind == "h2"
		if kind != "h1" { // a bare socket takes the shortcut for copied bodies
			server.Listener = wrappingListener{server.Listener}
		}
		if xnet {
			serveWithXNet(server.Config, kind)
		}
		if kind == "h1s" || kind == "h2" {
			server.StartTLS()
		} else {
			server.Start()
		}
		standard := server.Client().Transport.(*http.Transport)
		standard.Protocols = &protocols
		standard.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) }
		if name == "h2" {
			secure = pair{server.TLS.Clone(), standard.TLSClientConfig.Clone()}
		}
		var transport http.RoundTripper = standard
		if xnet {
			transport = xnetTransport(standard.TLSClientConfig)
		}

		do := func(method, path string, body io.Reader, header ...string) *http.Response {
			req := must(http.NewRequestWithContext(ctx, method, server.URL+"/"+name+path, body))
			for i := 0; i < len(header); i += 2 {
				req.Header.Set(header[i], header[i+1])
			}
			return must(transport.RoundTrip(req))
		}
		report := func(res *http.Response) {
			text := string(must(io.ReadAll(res.Body)))
			check(res.Body.Close())
			fmt.Println(res.Proto, res.Request.URL.Path, res.StatusCode, len(text), strings.TrimSpace(text))
		}
		report(do("GET", "/empty?in=query", nil))
		report(do("POST", "/echo", strings.NewReader("short")))
		report(do("POST", "/echo", strings.NewReader("awaited"), "Expect", "100-continue"))
		report(do("PUT", "/copy", io.MultiReader(strings.NewReader(long("chunked")))))
		report(do("HEAD", "/echo", nil))
		callLate(ctx, name, func(ctx context.Context, request string) error {
			res, err := transport.RoundTrip(must(http.NewRequestWithContext(ctx, "GET", server.URL+"/"+name+"/empty?"+request, nil)))
			if err != nil {
				return err
			}
			return res.Body.Close()
		}, "never")
		if name != "xh2c" { // an old x/net never sends this
			report(do("GET", "/empty", nil, "Connection", "close"))
		}
		if kind == "h1" {
			socket := do("GET", "/upgrade", nil, "Connection", "Upgrade", "Upgrade", "lines").Body.(io.ReadWriteCloser)
			must(io.WriteString(socket, "upgraded\n"))
			fmt.Print(must(bufio.NewReader(socket).ReadString('\n')))
			check(socket.Close())
		}
		server.Close()
	}
	return secure
}

func serveHTTP(w http.ResponseWriter, r *http.Request) {
	reply := strings.ToUpper(string(must(io.ReadAll(r.Body))))
	switch r.URL.Path[strings.LastIndex(r.URL.Path, "/"):] {
	case "/empty":
		w.Header().Set("Query", strings.ToUpper(r.URL.RawQuery))
		w.WriteHeader(http.StatusNoContent)
	case "/echo":
		must(io.WriteString(w, reply))
	case "/copy":
		w.Header().Set("Content-Length", fmt.Sprint(len(reply)))
		must(io.Copy(w, io.LimitReader(strings.NewReader(reply), 1<<30)))
	case "/upgrade":
		w.Header().Set("Connection", "Upgrade")
		w.Header().Set("Upgrade", "lines")
		w.WriteHeader(http.StatusSwitchingProtocols)
		socket, lines, err := http.NewResponseController(w).Hijack()
		check(err)
		must(io.WriteString(socket, strings.ToUpper(must(lines.ReadString('\n')))))
		check(socket.Close())
	}
}

func serveWithXNet(server *http.Server, kind string) {
	if kind == "h2" {
		check(http2.ConfigureServer(server, nil))
	} else {
		server.Protocols, server.Handler = nil, h2c.NewHandler(server.Handler, new(http2.Server))
	}
}

func xnetTransport(secure *tls.Config) *http2.Transport {
	if secure != nil {
		return &http2.Transport{TLSClientConfig: secure}
	}
	return &http2.Transport{AllowHTTP: true, DialTLSContext: func(ctx context.Context, _, address string, _ *tls.Config) (net.Conn, error) {
		return dial(ctx, address)
	}}
}

// upgradeToH2C makes a request in HTTP/1, and reads its reply in HTTP/2.
func upgradeToH2C() {
	server := httptest.NewServer(h2c.NewHandler(http.HandlerFunc(serveHTTP), new(http2.Server)))
	req := must(http.NewRequest("POST", server.URL+"/echo", strings.NewReader("upgrading")))
	req.Header = http.Header{"Connection": {"Upgrade, HTTP2-Settings"}, "Upgrade": {"h2c"}, "Http2-Settings": {"AAMAAABk"}}
	socket := must(new(http.Transport).RoundTrip(req)).Body.(io.ReadWriteCloser)
	defer socket.Close()
	must(io.WriteString(socket, http2.ClientPreface))
	frames := http2.NewFramer(socket, socket)
	check(frames.WriteSettings())
	for {
		if data, ok := must(frames.ReadFrame()).(*http2.DataFrame); ok {
			fmt.Println("upgraded:", string(data.Data()))
			return
		}
	}
}
