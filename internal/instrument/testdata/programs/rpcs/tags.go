package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/h2c"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// These scenes show that a tag in a header changes the outcome of no call. The peers that
// stand for proxies and outside servers are written by hand, so that they have no hooks.

func require(ok bool, format string, args ...any) {
	if !ok {
		log.Panicf(format, args...)
	}
}

// listenByHand serves each connection with a function, and returns its address. The shim does not
// answer the tags beside a connection that is accepted in this way, so its client needs a header.
func listenByHand(serve func(net.Conn)) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	file := must(listener.(*net.TCPListener).File())
	check(syscall.SetNonblock(int(file.Fd()), false))
	go func() {
		for {
			fd, _, err := syscall.Accept(int(file.Fd()))
			accepted := os.NewFile(uintptr(must(fd, err)), "")
			c := must(net.FileConn(accepted))
			check(accepted.Close())
			go func() {
				defer c.Close()
				serve(c)
			}()
		}
	}()
	return listener.Addr().String()
}

// echoTag answers one HTTP/1 request with the tag that it had.
func echoTag(c net.Conn) {
	tag := must(http.ReadRequest(bufio.NewReader(c))).Header.Get("Reprise-Tag")
	fmt.Fprintf(c, "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s", len(tag), tag)
}

func fetch(transport http.RoundTripper, url string, header http.Header) (body string, res *http.Response, err error) {
	req := must(http.NewRequest("GET", url, nil))
	if header != nil {
		req.Header = header
	}
	if res, err = transport.RoundTrip(req); err != nil {
		return "", nil, err
	}
	defer res.Body.Close()
	return string(must(io.ReadAll(res.Body))), res, nil
}

func bodyOf(body string, _ *http.Response, err error) string { return must(body, err) }

func untagged() {
	tag := bodyOf(fetch(new(http.Transport), "http://"+listenByHand(echoTag), nil))
	require(tag == "", "a server that refuses unknown headers was sent the tag %s", tag)
}

// An inspected connection refuses to write a tag.
type inspected struct{ net.Conn }

func (c inspected) Write(p []byte) (int, error) {
	require(!bytes.Contains(p, []byte("Reprise-Tag")), "a wrapper saw %q", p)
	return c.Conn.Write(p)
}

func wrappers() {
	server := httptest.NewServer(http.HandlerFunc(sayWhetherTagged))
	dial := func(_ context.Context, network, address string) (net.Conn, error) {
		return inspected{must(net.Dial(network, address))}, nil
	}
	bodyOf(fetch(&http.Transport{DialContext: dial}, server.URL, nil))
}

// signedForThePublic passes on a request whose signature lists its tag, through a forward proxy.
func signedForThePublic() {
	echo := "http://" + listenByHand(echoTag)
	listed := http.Header{"Reprise-Tag": {bodyOf(fetch(new(http.Transport), echo, nil))}, "Signed-Headers": {"reprise-tag"}}
	tag := bodyOf(fetch(&http.Transport{Proxy: http.ProxyURL(must(url.Parse(echo)))}, "http://partner.example.com", listed))
	require(tag == "", "a public host was sent the tag %s", tag)
}

// callByHand makes an HTTP/2 request with some more fields, as a proxy would, and returns those of the first header that answers.
func callByHand(address string, fields ...string) map[string]string {
	c := must(net.Dial("tcp", address))
	defer c.Close()
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	fields = append([]string{":method", "POST", ":scheme", "http", ":path", "/a/b", ":authority", "a", "content-type", "application/grpc"}, fields...)
	for i := 0; i < len(fields); i += 2 {
		check(encoder.WriteField(hpack.HeaderField{Name: fields[i], Value: fields[i+1]}))
	}
	must(io.WriteString(c, http2.ClientPreface))
	framer := http2.NewFramer(c, c)
	framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	check(framer.WriteSettings())
	check(framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: true}))
	for {
		frame, err := framer.ReadFrame()
		if err != nil {
			return nil
		}
		switch frame := frame.(type) {
		case *http2.RSTStreamFrame, *http2.GoAwayFrame:
			return nil
		case *http2.MetaHeadersFrame:
			answer := map[string]string{}
			for _, field := range frame.Fields {
				answer[field.Name] = field.Value
			}
			return answer
		}
	}
}

// sayWhetherTagged is a handler that tells whether it can see a tag.
func sayWhetherTagged(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Saw", strconv.Itoa(len(r.Header["Reprise-Tag"])))
}

// serveGRPC answers every call with a status, and with as much padding in its header or its trailer as the call asks for.
func serveGRPC(options ...grpc.ServerOption) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go grpc.NewServer(append(options, grpc.UnknownServiceHandler(func(_ any, s grpc.ServerStream) error {
		asked, _ := metadata.FromIncomingContext(s.Context())
		padding := func(where string) string {
			size, _ := strconv.Atoi(strings.Join(asked[where], ""))
			return strings.Repeat("x", size)
		}
		s.SetHeader(metadata.Pairs("saw", strconv.Itoa(len(asked["reprise-tag"])), "padding", padding("header")))
		s.SetTrailer(metadata.Pairs("padding", padding("status")))
		return status.Error(codes.NotFound, "answered")
	}))...).Serve(listener)
	return listener.Addr().String()
}

// http2Servers starts one server of each library, with a limit on headers.
func http2Servers(limit int) map[string]string {
	standard := httptest.NewUnstartedServer(http.HandlerFunc(sayWhetherTagged))
	standard.Config.Protocols, standard.Config.MaxHeaderBytes = new(http.Protocols), limit
	standard.Config.Protocols.SetUnencryptedHTTP2(true)
	standard.Start()
	xnet := httptest.NewUnstartedServer(h2c.NewHandler(http.HandlerFunc(sayWhetherTagged), new(http2.Server)))
	xnet.Config.MaxHeaderBytes = limit
	xnet.Start()
	return map[string]string{
		"net/http": standard.Listener.Addr().String(), "x/net": xnet.Listener.Addr().String(), "gRPC": serveGRPC(grpc.MaxHeaderListSize(uint32(limit))),
	}
}

func signatures() {
	echo := "http://" + listenByHand(echoTag)
	plain := bodyOf(fetch(new(http.Transport), echo, nil))
	late := bodyOf(fetch(new(http.Transport), echo, http.Header{"X-Signature": {"abc"}}))
	require(plain != "" && late != "", "a request had the tag %q, and a signed one %q", plain, late)

	copies(plain)

	http1, others := httptest.NewServer(http.HandlerFunc(sayWhetherTagged)), http2Servers(1<<20)
	for _, c := range []struct{ tag, name, value, seen string }{
		{plain, "accept", "*/*", "0"},
		{plain, "authorization", "AWS4-HMAC-SHA256 SignedHeaders=host;reprise-tag, Signature=abc", "1"},
		{plain, "authorization", "AWS4-HMAC-SHA256 SignedHeaders=host, Signature=abc", "0"},
		{plain, "authorization", "Bearer abc", "0"},
		{plain, "signature-input", `sig1=("@method" "Reprise-Tag")`, "1"},
		{plain, "access-control-request-headers", "reprise-tag", "0"},
		{plain, "x-signature", "abc", "1"},
		{late, "x-signature", "abc", "0"},
	} {
		fields := fmt.Sprintf("Reprise-Tag: %s\r\n%s: %s\r\n\r\n", c.tag, c.name, c.value)
		conn := must(net.Dial("tcp", http1.Listener.Addr().String()))
		must(io.WriteString(conn, "GET / HTTP/1.1\r\nHost: a\r\n"+fields))
		seen := map[string]string{"HTTP/1": must(http.ReadResponse(bufio.NewReader(conn), nil)).Header.Get("Saw")}
		for name, address := range others {
			seen[name] = callByHand(address, "reprise-tag", c.tag, c.name, c.value)["saw"]
		}
		_, res, err := fetch(new(http.Transport), "http://"+listenByHand(func(conn net.Conn) {
			must(http.ReadRequest(bufio.NewReader(conn)))
			io.WriteString(conn, "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n"+fields+"0\r\n"+fields)
		}), nil)
		check(err)
		seen["a client"], seen["a trailer's reader"] = strconv.Itoa(len(res.Header["Reprise-Tag"])), strconv.Itoa(len(res.Trailer["Reprise-Tag"]))
		for who, tags := range seen {
			require(tags == c.seen, "%s saw %q tags in %+v", who, tags, c)
		}
	}
}

// copies passes on a tag that a handler could see, as a reverse proxy would.
func copies(tag string) {
	echo := "http://" + listenByHand(echoTag)
	unlisted, listed := http.Header{"Reprise-Tag": {tag}, "X-Signature": {"abc"}}, http.Header{"Reprise-Tag": {tag}, "Signed-Headers": {"reprise-tag"}}
	require(bodyOf(fetch(new(http.Transport), echo, unlisted)) != tag, "a request had another message's tag")
	require(bodyOf(fetch(new(http.Transport), echo, listed)) == tag, "a request lost the tag that its signature lists")

	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Reprise-Tag", tag)
		fmt.Fprint(w, r.Header["Reprise-Tag"])
	}))
	var both, onlyH2 http.Protocols
	onlyH2.SetUnencryptedHTTP2(true)
	both = onlyH2
	both.SetHTTP1(true)
	server.Config.Protocols = &both
	server.Start()
	address := server.Listener.Addr().String()
	hidden := func(context.Context, string, string) (net.Conn, error) {
		return hideSocket(must(net.Dial("tcp", address))), nil
	}
	require(bodyOf(fetch(&http.Transport{Protocols: &onlyH2, DialContext: hidden}, server.URL, unlisted)) == "[]", "an HTTP/2 request had another message's tag")
	require(callByHand(address)["reprise-tag"] == "", "an HTTP/2 reply had another message's tag")
	conn := must(net.Dial("tcp", address))
	must(io.WriteString(conn, "GET / HTTP/1.1\r\nHost: a\r\n\r\n"))
	require(must(http.ReadResponse(bufio.NewReader(conn), nil)).Header.Get("Reprise-Tag") == "", "a reply had another message's tag")
}

// largest finds the most padding with which a call succeeds.
func largest(succeeds func(padding int) bool) int {
	low, high := 0, 1<<14
	for require(succeeds(low) && !succeeds(high), "there is no limit"); high-low > 1; {
		if middle := (low + high) / 2; succeeds(middle) {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

func limits() {
	echo := "http://" + listenByHand(echoTag)
	tag := bodyOf(fetch(new(http.Transport), echo, http.Header{"Cookie": {strings.Repeat("x", 2000)}}))
	require(tag != "", "a request of a usual size had no tag")
	require(bodyOf(fetch(new(http.Transport), echo, http.Header{"Cookie": {strings.Repeat("x", 3900)}})) == "", "a head of nearly 4 KiB had a tag")
	require(bodyOf(fetch(new(http.Transport), echo+"/?"+strings.Repeat("x", 3900), nil)) == "", "a URL of nearly 4 KiB had a tag")
	require(bodyOf(fetch(new(http.Transport), echo, http.Header{"A": strings.Fields(strings.Repeat("x ", 61))})) == "", "a head of 64 fields had a tag")
	require(bodyOf(fetch(&http.Transport{MaxResponseHeaderBytes: 1000}, echo, nil)) == "", "a client with a low limit asked for a tag")

	// A proxy passes on a tag whatever the server has announced.
	for name, address := range http2Servers(1000) {
		withFields := func(fields ...string) int {
			return largest(func(padding int) bool {
				return callByHand(address, append(fields, "a", strings.Repeat("x", padding/2), "b", strings.Repeat("x", padding-padding/2))...)["saw"] != ""
			})
		}
		without, with := withFields(), withFields("reprise-tag", tag)
		require(with == without, "%s takes %d bytes of padding with a tag, and %d without", name, with, without)
	}

	// gRPC refuses to send more than its peer has announced. A call whose socket is hidden has no tags.
	const limit = 2000
	server := serveGRPC(grpc.MaxHeaderListSize(limit))
	address := listenByHand(func(c net.Conn) { relay(c, must(net.Dial("tcp", server))) })
	for _, where := range []string{"request", "header", "status"} {
		through := func(wrap func(net.Conn) net.Conn) int {
			return largest(func(padding int) bool {
				conn := must(grpc.Dial(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithMaxHeaderListSize(limit),
					grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return wrap(must(net.Dial("tcp", address))), nil })))
				defer conn.Close()
				value := strconv.Itoa(padding)
				if where == "request" {
					value = strings.Repeat("x", padding)
				}
				ctx := metadata.AppendToOutgoingContext(context.Background(), where, value)
				return status.Code(conn.Invoke(ctx, "/a/b", new(text), new(text))) == codes.NotFound
			})
		}
		without, with := through(hideSocket), through(func(c net.Conn) net.Conn { return c })
		require(with == without, "a gRPC %s takes %d bytes of padding with a tag, and %d without", where, with, without)
	}
}

// swollenHeader repeats a field until its header is far over the server's limit. Each copy is one byte on the wire.
func swollenHeader() {
	var block bytes.Buffer
	encoder, field := hpack.NewEncoder(&block), hpack.HeaderField{Name: "a", Value: strings.Repeat("x", 900)}
	for range 15_000 {
		check(encoder.WriteField(field))
	}
	for _, address := range http2Servers(16 << 10) {
		c := must(net.Dial("tcp", address))
		must(io.WriteString(c, http2.ClientPreface))
		framer := http2.NewFramer(c, c)
		check(framer.WriteSettings())
		check(framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: true}))
		check(c.(*net.TCPConn).CloseWrite())
		io.Copy(io.Discard, c)
	}
}

func hideSocket(c net.Conn) net.Conn {
	near, far := net.Pipe()
	go relay(far, c)
	return near
}

func relay(client, server net.Conn) {
	go io.Copy(client, server)
	io.Copy(server, client)
	server.Close()
}

func tunnels() {
	keys := httptest.NewTLSServer(nil).TLS
	// Each layer is a step that the client's dialer and the far end both take.
	layers := map[string][2]func(net.Conn) net.Conn{
		"connect": {
			func(c net.Conn) net.Conn {
				must(io.WriteString(c, "CONNECT partner.example.com:443 HTTP/1.1\r\n\r\n"))
				must(http.ReadResponse(bufio.NewReader(c), &http.Request{Method: "CONNECT"}))
				return c
			},
			func(c net.Conn) net.Conn {
				must(http.ReadRequest(bufio.NewReader(c)))
				must(io.WriteString(c, "HTTP/1.1 200 OK\r\n\r\n"))
				return c
			},
		},
		"tls": {
			func(c net.Conn) net.Conn { return tls.Client(c, &tls.Config{InsecureSkipVerify: true}) },
			func(c net.Conn) net.Conn { return tls.Server(c, keys) },
		},
	}
	for _, route := range []string{"tls", "connect", "connect tls", "tls connect", "tls connect tls"} {
		open := func(c net.Conn, end int) net.Conn {
			for layer := range strings.FieldsSeq(route) {
				c = layers[layer][end](c)
			}
			return c
		}
		address := listenByHand(func(c net.Conn) { echoTag(open(c, 1)) })
		dial := func(context.Context, string, string) (net.Conn, error) {
			return open(must(net.Dial("tcp", address)), 0), nil
		}
		for _, scheme := range []string{"http", "https"} {
			tag := bodyOf(fetch(&http.Transport{DialContext: dial, DialTLSContext: dial}, scheme+"://partner.example.com", nil))
			require((tag == "") == strings.Contains(route, "connect"), "%s through %q had the tag %q", scheme, route, tag)
		}
	}
}
