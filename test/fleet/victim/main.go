// Victim waits for a file to exist, makes one kind of call, and prints what came of it. A test aims a fault at it meanwhile.
//
//	victim SCENE FILE DATABASE
package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/emptypb"
)

func main() {
	for _, err := os.Stat(os.Args[2]); err != nil; _, err = os.Stat(os.Args[2]) {
		time.Sleep(20 * time.Millisecond)
	}
	fmt.Println("began")
	scene, http2 := strings.CutSuffix(os.Args[1], "-h2")
	began := time.Now()
	result := map[string]func(http2 bool) any{
		"late-reply": lateReply, "late-request": lateRequest, "dropped-request": droppedRequest, "duplicated-stream": duplicatedStream,
		"refused-stream": refusedStream, "late-items": items, "dropped-item": items,
		"late-bytes": query, "held-bytes": query, "spaced-bytes": ticker, "held-sync": sync,
	}[scene](http2)
	fmt.Printf("took=%v result=%q\n", time.Since(began).Round(time.Millisecond), fmt.Sprint(result))
	time.Sleep(time.Hour)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// timeout is shorter than the delay that the test injects.
const timeout = 3 * time.Second

// call starts a server, and makes one request to it.
func call(http2 bool, server *http.Server, client *http.Transport, body io.Reader) (*http.Response, error) {
	var protocols http.Protocols
	protocols.SetHTTP1(!http2)
	protocols.SetUnencryptedHTTP2(http2)
	server.Protocols, client.Protocols = &protocols, &protocols
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go func() { panic(server.Serve(listener)) }()
	return client.RoundTrip(must(http.NewRequest("POST", "http://"+listener.Addr().String(), body)))
}

func lateReply(http2 bool) any {
	_, err := call(http2, &http.Server{Handler: http.NotFoundHandler()}, &http.Transport{ResponseHeaderTimeout: timeout}, nil)
	return err
}

func lateRequest(http2 bool) any {
	const size = 100_000 // more than comes with the head
	count := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		n, err := io.Copy(io.Discard, r.Body)
		fmt.Fprint(w, n, err)
	})
	server := &http.Server{Handler: count, ReadTimeout: timeout, WriteTimeout: timeout}
	reply, err := call(http2, server, new(http.Transport), strings.NewReader(strings.Repeat("x", size)))
	if err != nil {
		return err
	}
	body, _ := io.ReadAll(reply.Body)
	return string(body)
}

func droppedRequest(http2 bool) any {
	_, err := call(http2, &http.Server{Handler: http.NotFoundHandler()}, new(http.Transport), nil)
	return err
}

// duplicatedStream leaves a handler that waits for its client to go, and returns once that has ended twice.
func duplicatedStream(http2 bool) any {
	var runs atomic.Int32
	ended := make(chan struct{})
	watch := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if runs.Add(1) == 1 {
			w.(http.Flusher).Flush()
		}
		<-r.Context().Done()
		ended <- struct{}{}
	})
	must(call(http2, &http.Server{Handler: watch}, new(http.Transport), nil)).Body.Close()
	<-ended
	<-ended
	return "ended twice"
}

func stream(handler grpc.StreamHandler) grpc.ClientStream {
	both := grpc.StreamDesc{StreamName: "Both", ClientStreams: true, ServerStreams: true, Handler: handler}
	server, listener := grpc.NewServer(), must(net.Listen("tcp", "127.0.0.1:0"))
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "victim", Streams: []grpc.StreamDesc{both}}, nil)
	go func() { panic(server.Serve(listener)) }()
	conn := must(grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials())))
	return must(conn.NewStream(context.Background(), &both, "/victim/Both"))
}

func refusedStream(bool) any {
	var ran atomic.Bool
	s := stream(func(_ any, s grpc.ServerStream) error {
		ran.Store(true)
		return s.RecvMsg(new(emptypb.Empty))
	})
	_ = s.SendMsg(new(emptypb.Empty)) // the reply has the error
	err := s.RecvMsg(new(emptypb.Empty))
	return fmt.Sprint("ran: ", ran.Load(), ", ", err)
}

// items receives a hundred that are sent at once.
func items(bool) any {
	s := stream(func(_ any, s grpc.ServerStream) (err error) {
		for i := 0; i < 100 && err == nil; i++ {
			err = s.SendMsg(new(emptypb.Empty))
		}
		return err
	})
	for n := 0; ; n++ {
		if err := s.RecvMsg(new(emptypb.Empty)); err != nil {
			return fmt.Sprint(n, " ", err)
		}
	}
}

// query reads what the database sends, in a hundred pieces or more.
func query(bool) any {
	n, err := bufio.NewReaderSize(must(net.Dial("tcp", os.Args[3])), 100).Discard(10_000)
	return fmt.Sprint(n, " ", err)
}

// ticker has an outside server echo the time, 40 times in 2 s, and counts the replies that are less late than the test's delay of 4 s.
func ticker(bool) any {
	const replies, delay = 40, 4 * time.Second
	conn, began := must(net.Dial("tcp", os.Args[3])), time.Now()
	go func() {
		for range replies {
			time.Sleep(50 * time.Millisecond)
			must(fmt.Fprintln(conn, time.Since(began)))
		}
	}()
	early, lines := 0, bufio.NewReaderSize(conn, 64<<10)
	must(lines.Discard(10_000))
	for range replies {
		if sent := must(time.ParseDuration(strings.TrimSpace(must(lines.ReadString('\n'))))); time.Since(began)-sent < delay {
			early++
		}
	}
	return fmt.Sprint(early, " of ", replies, " came early")
}

func sync(bool) any { return must(os.Create("held-sync")).Sync() }
