package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/store/api"
)

// A command reaches a worker as it does a host, through a tunnel at a recorder of the worker's cluster. The recorders also
// say which workers there are, add up the tasks that are waiting for them, and keep their results.
const (
	OfferWorkerPath = "/workers/offer"  // its query has the worker
	OpenWorkerPath  = "/workers/open"   // and this one's also the purpose
	WorkersPath     = "/workers/list"   // its query is a Demand
	ResultPath      = "/workers/result" // its query has the name; GET reads and PUT stores
)

// MaxResult bounds one stored result.
const MaxResult = api.BatchBytes

// A Demand is what a caller tells a recorder as it asks after the workers. It counts for a few seconds.
type Demand struct {
	Job   string // identifies a command
	Tasks int    // how many it has for this cluster that are not done
	// Scaler says that the caller starts workers when there are tasks.
	Scaler bool
}

// DemandOf reads a request's query.
func DemandOf(query url.Values) Demand {
	tasks, _ := strconv.Atoi(query.Get("tasks")) // anything else is none
	return Demand{Job: query.Get("job"), Tasks: max(tasks, 0), Scaler: query.Get("scaler") == "true"}
}

// Workers is what one recorder knows of its cluster's.
type Workers struct {
	Names  []string `json:"names"`
	Tasks  int      `json:"tasks"`  // the sum of the recent Demands
	Scaled bool     `json:"scaled"` // a Scaler has called lately
}

// errNotFound is a call's status 404.
var errNotFound = errors.New("not found")

// call makes a plain HTTP call.
func (r *Recorder) call(ctx context.Context, method, path string, query url.Values, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+r.address+path+"?"+query.Encode(), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := addressed{r.http, r.envelope}.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(response.Body, MaxResult))
	switch {
	case err != nil:
		return nil, err
	case response.StatusCode == http.StatusNotFound:
		return nil, errNotFound
	case response.StatusCode != http.StatusOK:
		return nil, fmt.Errorf("%.500s", strings.TrimSpace(string(answer)))
	}
	return answer, nil
}

// Workers asks which workers are connected to the recorder.
func (r *Recorder) Workers(ctx context.Context, d Demand) (w Workers, _ error) {
	query := url.Values{"job": {d.Job}, "tasks": {strconv.Itoa(d.Tasks)}, "scaler": {strconv.FormatBool(d.Scaler)}}
	answer, err := r.call(ctx, http.MethodGet, WorkersPath, query, nil)
	if err == nil {
		err = json.Unmarshal(answer, &w)
	}
	return w, err
}

// AwaitJob offers a recorder a tunnel to a worker, and returns it once a command has begun to speak. It calls offered
// when the recorder has the offer. The handshake fails unless that has a client's certificate, or a worker's.
func (c *Cluster) AwaitJob(ctx context.Context, r *Recorder, worker string, offered func()) (*tls.Conn, error) {
	t, err := r.offer(ctx, OfferWorkerPath+"?"+url.Values{"worker": {worker}}.Encode(), offered)
	if err != nil {
		return nil, err
	}
	return tls.Server(t, config.ServingJobs(r.secure, c.config)), nil
}

// DialWorker opens a tunnel to a worker. The recorder logs that, with the context's purpose. The context bounds only the dialling.
func (c *Cluster) DialWorker(ctx context.Context, r *Recorder, worker string) (net.Conn, error) {
	query := url.Values{"worker": {worker}, "purpose": {PurposeOf(ctx)}}
	return r.open(ctx, OpenWorkerPath+"?"+query.Encode(), config.CallingWorker(r.secure, c.config))
}

// Result returns what PutResult stored under a name, or nil. The bytes are not verified.
func (c *Cluster) Result(ctx context.Context, name ID) []byte {
	result, _ := first(ctx, c, int(name[0]), func(ctx context.Context, r *Recorder) ([]byte, error) { // the caller computes what it cannot have
		result, err := r.call(ctx, http.MethodGet, ResultPath, resultQuery(name), nil)
		if errors.Is(err, errNotFound) {
			return nil, nil
		}
		return result, err
	})
	return result
}

// PutResult stores some bytes on the one recorder that Result asks first, which may drop them at any time.
func (c *Cluster) PutResult(ctx context.Context, name ID, result []byte) error {
	_, failures := first(ctx, c, int(name[0]), func(ctx context.Context, r *Recorder) ([]byte, error) {
		return r.call(ctx, http.MethodPut, ResultPath, resultQuery(name), result)
	})
	return errors.Join(failures...)
}

func resultQuery(name ID) url.Values { return url.Values{"name": {fmt.Sprintf("%x", name)}} }
