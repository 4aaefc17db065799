package main

import (
	"bytes"
	"context"
	"encoding/json"
	"net"
	"net/http"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"

	"reprise.dev/promises/fact"
)

// patience is how long a witness waits for the next one.
const patience = 5 * time.Second

type handler func(*fact.Message) *fact.Message

var (
	servers = map[string]func(address string, h handler) error{
		"http": serveHTTP, "grpc": serveGRPC, "tcp": serveTCP, "udp": serveUDP,
	}
	callers = map[string]func(address string, request, answer *fact.Message) error{
		"http": callHTTP, "grpc": callGRPC, "tcp": callTCP, "udp": callUDP,
	}
)

func serveHTTP(address string, h handler) error {
	return http.ListenAndServe(address, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request fact.Message
		if err := json.NewDecoder(r.Body).Decode(&request); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		_ = json.NewEncoder(w).Encode(h(&request)) // the caller notices
	}))
}

var httpClient = &http.Client{Timeout: patience, Transport: &http.Transport{MaxIdleConnsPerHost: 8}}

func callHTTP(address string, request, answer *fact.Message) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	response, err := httpClient.Post("http://"+address+"/pass", "application/json", bytes.NewReader(body))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return json.NewDecoder(response.Body).Decode(answer)
}

// jsonCodec spares the witness a schema.
type jsonCodec struct{}

func (jsonCodec) Marshal(v any) ([]byte, error)   { return json.Marshal(v) }
func (jsonCodec) Unmarshal(b []byte, v any) error { return json.Unmarshal(b, v) }
func (jsonCodec) Name() string                    { return "json" }

func serveGRPC(address string, h handler) error {
	l, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	s := grpc.NewServer(grpc.ForceServerCodec(jsonCodec{}))
	s.RegisterService(&grpc.ServiceDesc{ServiceName: "Witness", Methods: []grpc.MethodDesc{{
		MethodName: "Pass",
		Handler: func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			var request fact.Message
			if err := decode(&request); err != nil {
				return nil, err
			}
			return h(&request), nil
		},
	}}}, nil)
	return s.Serve(l)
}

var channels sync.Map // by address

func callGRPC(address string, request, answer *fact.Message) error {
	channel, _ := channels.LoadOrStore(address, sync.OnceValues(func() (*grpc.ClientConn, error) {
		eager := backoff.Config{BaseDelay: 200 * time.Millisecond, Multiplier: 1, MaxDelay: 200 * time.Millisecond}
		return grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: eager, MinConnectTimeout: patience}))
	}))
	conn, err := channel.(func() (*grpc.ClientConn, error))()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	return conn.Invoke(ctx, "/Witness/Pass", request, answer, grpc.ForceCodec(jsonCodec{}))
}

func serveTCP(address string, h handler) error {
	l, err := net.Listen("tcp", address)
	for err == nil {
		var conn net.Conn
		if conn, err = l.Accept(); err == nil {
			go func() {
				defer conn.Close()
				for in := json.NewDecoder(conn); ; {
					var request fact.Message
					if in.Decode(&request) != nil || json.NewEncoder(conn).Encode(h(&request)) != nil {
						return
					}
				}
			}()
		}
	}
	return err
}

var idle sync.Map // for each address, a channel of connections

func callTCP(address string, request, answer *fact.Message) (err error) {
	found, _ := idle.LoadOrStore(address, make(chan net.Conn, 4))
	pool := found.(chan net.Conn)
	var conn net.Conn
	select {
	case conn = <-pool:
	default:
		if conn, err = net.DialTimeout("tcp", address, patience); err != nil {
			return err
		}
	}
	if err = exchange(conn, request, func() error { return json.NewDecoder(conn).Decode(answer) }); err == nil {
		select {
		case pool <- conn:
			return nil
		default:
		}
	}
	conn.Close()
	return err
}

const largestDatagram = 1 << 16

func serveUDP(address string, h handler) error {
	conn, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	for datagram := make([]byte, largestDatagram); ; {
		n, from, err := conn.ReadFrom(datagram)
		if err != nil {
			return err
		}
		var request fact.Message
		if err := json.Unmarshal(datagram[:n], &request); err != nil {
			return err // nobody sends anything else, so the bytes were changed on the way
		}
		go func() {
			answer, _ := json.Marshal(h(&request)) // it holds nothing that cannot be encoded
			_, _ = conn.WriteTo(answer, from)      // the caller notices
		}()
	}
}

func callUDP(address string, request, answer *fact.Message) error {
	conn, err := net.Dial("udp", address)
	if err != nil {
		return err
	}
	defer conn.Close()
	return exchange(conn, request, func() error {
		datagram := make([]byte, largestDatagram)
		n, err := conn.Read(datagram)
		if err != nil {
			return err
		}
		return json.Unmarshal(datagram[:n], answer)
	})
}

func exchange(conn net.Conn, request *fact.Message, receive func() error) error {
	if err := conn.SetDeadline(time.Now().Add(patience)); err != nil {
		return err
	}
	if err := json.NewEncoder(conn).Encode(request); err != nil {
		return err
	}
	return receive()
}
