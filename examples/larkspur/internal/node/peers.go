package node

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// Peers are clients for the instances of one service.
type Peers[Client any] []Client

// Dial makes a gRPC client for each address. Each connects when first used, and finds a
// restarted peer again within a third of a second.
func Dial[Client any](addresses []string, client func(grpc.ClientConnInterface) Client) (Peers[Client], error) {
	var peers Peers[Client]
	for _, address := range addresses {
		hostPort, secure := split(address)
		security := insecure.NewCredentials()
		if secure {
			security = credentials.NewTLS(clientTLS())
		}
		conn, err := grpc.NewClient("passthrough:///"+hostPort, append([]grpc.DialOption{
			grpc.WithTransportCredentials(security),
			grpc.WithNoProxy(),
			grpc.WithConnectParams(grpc.ConnectParams{
				Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 250 * time.Millisecond},
				MinConnectTimeout: 5 * time.Second,
			}),
		}, Middleware.Dial...)...)
		if err != nil {
			return nil, fmt.Errorf("peer %s: %w", address, err)
		}
		Middleware.Dialled(conn)
		peers = append(peers, client(conn))
	}
	return peers, nil
}

// Owner is the instance that keeps the state for a key.
func (p Peers[Client]) Owner(key string) Client {
	return p[crc32.ChecksumIEEE([]byte(key))%uint32(len(p))]
}

// Any is the instance to ask on an attempt, where all can answer: each retry goes to the next.
func (p Peers[Client]) Any(first uint32, attempt int) Client {
	return p[(int(first)+attempt)%len(p)]
}

// A JSONClient calls a service that speaks JSON over HTTP.
type JSONClient struct {
	url  string
	http *http.Client
}

// DialJSON makes an HTTP client for each address.
func DialJSON(addresses []string) Peers[JSONClient] {
	transport := &http.Transport{MaxIdleConnsPerHost: 256, IdleConnTimeout: time.Minute}
	var peers Peers[JSONClient]
	for _, address := range addresses {
		hostPort, secure := split(address)
		url := "http://" + hostPort
		if secure {
			url, transport.TLSClientConfig = "https://"+hostPort, clientTLS()
		}
		peers = append(peers, JSONClient{url, &http.Client{Transport: Middleware.Transport(transport)}})
	}
	return peers
}

// Post makes one call. Its errors carry gRPC's codes, so that one retry rule serves both.
func (c JSONClient) Post(ctx context.Context, path string, request, reply proto.Message) error {
	body, err := protojson.Marshal(request)
	if err != nil {
		return err
	}
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	post.Header.Set("Content-Type", "application/json")
	if isRetry(ctx) {
		post.Header.Set(retryHeader, "1")
	}
	response, err := c.http.Do(post)
	if err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	defer response.Body.Close()
	body, err = io.ReadAll(io.LimitReader(response.Body, maxBody))
	switch {
	case err != nil:
		return status.Error(codes.Unavailable, err.Error())
	case response.StatusCode >= http.StatusInternalServerError:
		return status.Error(codes.Unavailable, string(bytes.TrimSpace(body)))
	case response.StatusCode != http.StatusOK:
		return status.Error(codes.InvalidArgument, string(bytes.TrimSpace(body)))
	}
	return protojson.Unmarshal(body, reply)
}
