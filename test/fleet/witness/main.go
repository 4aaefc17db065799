// Witness says what befalls it, so that a fault can be seen from outside.
//
//	witness serve IP   answers calls over each protocol, and keeps syncing a file
//	witness call IP    makes numbered calls over each, one after another
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	pb "google.golang.org/grpc/interop/grpc_testing"
)

const timeout = time.Second

var log = slog.New(slog.NewTextHandler(os.Stdout, nil))

func main() {
	log.Info("started")
	if os.Args[1] == "serve" {
		serve(os.Args[2])
	}
	for over, exchange := range callers(os.Args[2]) {
		go func() {
			for n := 1; ; n++ {
				ctx, cancel := context.WithTimeout(context.Background(), timeout)
				began := time.Now()
				err := exchange(ctx, fmt.Sprint(n))
				log.Info("called", "over", over, "n", n, "took", time.Since(began), "error", err)
				cancel()
				time.Sleep(25 * time.Millisecond)
			}
		}()
	}
	select {}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func served(over string, n []byte) { log.Info("served", "over", over, "n", string(n)) }

func protocols(http1, http2 bool) (p *http.Protocols) {
	p = new(http.Protocols)
	p.SetHTTP1(http1)
	p.SetUnencryptedHTTP2(http2)
	return p
}

type service struct {
	pb.UnimplementedTestServiceServer
}

func (service) UnaryCall(_ context.Context, r *pb.SimpleRequest) (*pb.SimpleResponse, error) {
	served("grpc", r.GetPayload().GetBody())
	return &pb.SimpleResponse{}, nil
}

func (service) StreamingInputCall(in pb.TestService_StreamingInputCallServer) error {
	for {
		r, err := in.Recv()
		if err == io.EOF {
			return in.SendAndClose(&pb.StreamingInputCallResponse{})
		} else if err != nil {
			return err
		}
		served("stream", r.GetPayload().GetBody())
	}
}

func serve(ip string) {
	web := &http.Server{Protocols: protocols(true, true), Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		n, _ := io.ReadAll(r.Body)
		served(r.URL.Path[1:], n)
	})}
	go func() { panic(web.Serve(must(net.Listen("tcp", ip+":7001")))) }()

	rpcs := grpc.NewServer()
	pb.RegisterTestServiceServer(rpcs, service{})
	go func() { panic(rpcs.Serve(must(net.Listen("tcp", ip+":7002")))) }()

	go func() {
		for l := must(net.Listen("tcp", ip+":7003")); ; {
			go func(c net.Conn) {
				defer c.Close()
				for lines := bufio.NewScanner(c); lines.Scan(); fmt.Fprintln(c, lines.Text()) {
					served("tcp", lines.Bytes())
				}
			}(must(l.Accept()))
		}
	}()
	go func() {
		for c, b := must(net.ListenPacket("udp", ip+":7004")), make([]byte, 64); ; {
			n, from, _ := c.ReadFrom(b)
			served("udp", []byte(strings.TrimSpace(string(b[:n]))))
			_, _ = c.WriteTo(b[:n], from)
		}
	}()

	file, born := must(os.Create("journal")), time.Now()
	for last := born; ; time.Sleep(25 * time.Millisecond) {
		now := time.Now()
		_, err := file.WriteAt([]byte("entry"), 0)
		err = errors.Join(err, file.Sync())
		log.Info("synced", "took", time.Since(now), "error", err, "gap", now.Sub(last), "step", now.Round(0).Sub(born.Round(0))-now.Sub(born))
		last = time.Now()
	}
}

type exchange func(ctx context.Context, n string) error

func callers(ip string) map[string]exchange {
	rpcs := pb.NewTestServiceClient(must(grpc.NewClient(ip+":7002", grpc.WithTransportCredentials(insecure.NewCredentials()))))
	return map[string]exchange{
		"http":  post("http://"+ip+":7001/http", protocols(true, false)),
		"http2": post("http://"+ip+":7001/http2", protocols(false, true)),
		"tcp":   echo("tcp", ip+":7003"),
		"udp":   echo("udp", ip+":7004"),
		"grpc": func(ctx context.Context, n string) error {
			_, err := rpcs.UnaryCall(ctx, &pb.SimpleRequest{Payload: &pb.Payload{Body: []byte(n)}})
			return err
		},
		"stream": func(ctx context.Context, n string) error {
			out, err := rpcs.StreamingInputCall(ctx)
			if err == nil {
				_ = out.Send(&pb.StreamingInputCallRequest{Payload: &pb.Payload{Body: []byte(n)}}) // the reply has the error
				_, err = out.CloseAndRecv()
			}
			return err
		},
	}
}

func post(url string, p *http.Protocols) exchange {
	client := &http.Client{Transport: &http.Transport{Protocols: p}}
	return func(ctx context.Context, n string) error {
		reply, err := client.Do(must(http.NewRequestWithContext(ctx, "POST", url, strings.NewReader(n))))
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		if reply.StatusCode != http.StatusOK {
			return errors.New(reply.Status)
		}
		return nil
	}
}

// echo keeps a connection for as long as it works, and waits on it for each line to come back.
func echo(network, address string) exchange {
	var c net.Conn
	var lines *bufio.Reader
	return func(_ context.Context, n string) (err error) {
		if c == nil {
			if c, err = net.Dial(network, address); err != nil {
				return err
			}
			lines = bufio.NewReader(c)
		}
		_ = c.SetDeadline(time.Now().Add(timeout))
		_, err = fmt.Fprintln(c, n)
		for line := ""; err == nil && line != n+"\n"; {
			line, err = lines.ReadString('\n')
		}
		if err != nil {
			c.Close()
			c = nil
		}
		return err
	}
}
