// Package api is a client of the few parts of the Kubernetes API that Reprise uses. It stands in for client-go,
// which would link every API group into the binary; see journal/kubernetes.md.
package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strconv"
	"time"
)

// callTimeout bounds every call but a watch.
const callTimeout = 30 * time.Second

// A Client exchanges JSON with a server, and proves who it is with a service account's token.
type Client struct {
	URL       string
	TokenFile string // it is read for each call, since the kubelet renews it; "" for none
	HTTP      *http.Client
	// Watches, if not nil, is used for those. It drops a connection that is silent for Lag, which would be too soon for a call.
	Watches *http.Client
}

// InCluster returns a client of the API server of the pod that this process runs in.
func InCluster() (*Client, error) {
	const account = "/var/run/secrets/kubernetes.io/serviceaccount/"
	host, port := os.Getenv("KUBERNETES_SERVICE_HOST"), os.Getenv("KUBERNETES_SERVICE_PORT")
	if host == "" {
		return nil, errors.New("this runs only in a pod; see docs/kubernetes.md")
	}
	return NewClient("https://"+net.JoinHostPort(host, port), account+"ca.crt", account+"token")
}

// NewClient returns a client that trusts only the authorities in a file.
func NewClient(url, authorityFile, tokenFile string) (*Client, error) {
	pem, err := os.ReadFile(authorityFile)
	if err != nil {
		return nil, err
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(pem) {
		return nil, fmt.Errorf("%s holds no certificate", authorityFile)
	}
	transport := &http.Transport{
		DialContext:         (&net.Dialer{Timeout: 3 * time.Second}).DialContext,
		TLSHandshakeTimeout: 10 * time.Second,
		TLSClientConfig:     &tls.Config{RootCAs: authorities},
		ForceAttemptHTTP2:   true,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: 15 * time.Second},
		IdleConnTimeout:     time.Minute,
	}
	impatient := transport.Clone()
	impatient.HTTP2 = &http.HTTP2Config{SendPingTimeout: Lag / 3, PingTimeout: Lag * 2 / 3}
	return &Client{URL: url, TokenFile: tokenFile, HTTP: &http.Client{Transport: transport}, Watches: &http.Client{Transport: impatient}}, nil
}

// A Status is a server's refusal.
type Status struct {
	Code    int    `json:"code"`
	Message string `json:"message"`

	retryAfter time.Duration
}

func (s *Status) Error() string { return fmt.Sprintf("%s (%d)", s.Message, s.Code) }

// Is compares only the codes.
func (s *Status) Is(target error) bool {
	other, ok := target.(*Status)
	return ok && other.Code == s.Code
}

// The refusals that callers expect.
var (
	ErrNotFound = &Status{Code: http.StatusNotFound, Message: "not found"}
	errGone     = &Status{Code: http.StatusGone, Message: "that resource version is too old"}
	ErrConflict = &Status{Code: http.StatusConflict, Message: "it exists already, or has changed"}
)

// Get reads the object or the list at a path.
func (c *Client) Get(ctx context.Context, path string, answer any) error {
	return c.call(ctx, http.MethodGet, path, nil, answer)
}

// Create adds an object to the collection at a path. The answer may be nil.
func (c *Client) Create(ctx context.Context, path string, object, answer any) error {
	return c.call(ctx, http.MethodPost, path, object, answer)
}

// Patch applies a JSON merge patch.
func (c *Client) Patch(ctx context.Context, path string, patch any) error {
	return c.call(ctx, http.MethodPatch, path, patch, nil)
}

// Delete removes the object at a path, if there is one.
func (c *Client) Delete(ctx context.Context, path string) error {
	if err := c.call(ctx, http.MethodDelete, path, nil, nil); !errors.Is(err, ErrNotFound) {
		return err
	}
	return nil
}

func (c *Client) call(ctx context.Context, method, path string, object, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	body, err := c.send(ctx, c.HTTP, method, path, object)
	if err != nil {
		return err
	}
	defer body.Close()
	if answer == nil {
		return nil
	}
	return json.NewDecoder(body).Decode(answer)
}

func (c *Client) send(ctx context.Context, client *http.Client, method, path string, object any) (io.ReadCloser, error) {
	var text bytes.Buffer
	if object != nil {
		if err := json.NewEncoder(&text).Encode(object); err != nil {
			return nil, err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, c.URL+path, &text)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	if method == http.MethodPatch {
		request.Header.Set("Content-Type", "application/merge-patch+json")
	}
	if c.TokenFile != "" {
		token, err := os.ReadFile(c.TokenFile)
		if err != nil {
			return nil, err
		}
		request.Header.Set("Authorization", "Bearer "+string(bytes.TrimSpace(token)))
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode < http.StatusMultipleChoices {
		return response.Body, nil
	}
	defer response.Body.Close()
	status := &Status{Code: response.StatusCode, Message: http.StatusText(response.StatusCode)}
	seconds, _ := strconv.Atoi(response.Header.Get("Retry-After")) // most refusals have none
	status.retryAfter = time.Duration(seconds) * time.Second
	_ = json.NewDecoder(response.Body).Decode(status) // a proxy's refusal is not JSON
	return nil, fmt.Errorf("%s %s: %w", method, path, status)
}
