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
)

// A pair is the TLS settings of a server and of a client that trusts it.
type pair struct{ server, client *tls.Config }

func callHTTP(ctx context.Context) (secure pair) {
	for _, kind := range []string{"h1", "h1s", "h2", "h2c"} {
		var protocols http.Protocols
		protocols.SetHTTP1(kind[1] == '1')
		protocols.SetHTTP2(kind == "h2")
		protocols.SetUnencryptedHTTP2(kind == "h2c")

		server := httptest.NewUnstartedServer(http.HandlerFunc(serveHTTP))
		server.Config.Protocols, server.EnableHTTP2 = &protocols, kind == "h2"
		if kind != "h1" { // a bare socket takes the shortcut for copied bodies
			server.Listener = wrappingListener{server.Listener}
		}
		if kind == "h1s" || kind == "h2" {
			server.StartTLS()
		} else {
			server.Start()
		}
		transport := server.Client().Transport.(*http.Transport)
		transport.Protocols = &protocols
		transport.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) }
		if kind == "h2" {
			secure = pair{server.TLS.Clone(), transport.TLSClientConfig.Clone()}
		}

		do := func(method, path string, body io.Reader, header ...string) *http.Response {
			req := must(http.NewRequestWithContext(ctx, method, server.URL+"/"+kind+path, body))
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
		callLate(ctx, kind, func(ctx context.Context, request string) error {
			res, err := transport.RoundTrip(must(http.NewRequestWithContext(ctx, "GET", server.URL+"/"+kind+"/empty?"+request, nil)))
			if err != nil {
				return err
			}
			return res.Body.Close()
		}, "never")
		report(do("GET", "/empty", nil, "Connection", "close"))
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
