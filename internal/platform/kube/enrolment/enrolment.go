// Package enrolment keeps a fleet's keys in Secrets, and gives each node's agent a certificate in that node's name.
//
// An agent presents a token of its service account, which the kubelet got for its pod. The API server vouches for the
// account and for the pod's node, so no node can get another's certificate.
package enrolment

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/platform/kube/api"
	"reprise.dev/reprise/internal/store/client"
)

const (
	// Path is where a Server is served.
	Path = "/enrol"
	// audience is that of the agents' tokens. The API server takes them for nothing else.
	audience = "reprise-enrolment"

	// An agent renews its certificate every day, so it outlasts a month without a controller.
	lifetime   = 30 * 24 * time.Hour
	renewAfter = 24 * time.Hour
	// generationsPoll is how often it reads which generations the chart has now.
	generationsPoll = 5 * time.Second
)

// A Server gives agents their keys.
type Server struct {
	API         *api.Client
	Config      func() (*config.Config, error)
	Account     string // the agents', as system:serviceaccount:NAMESPACE:NAME
	Generations Generations
	Log         *slog.Logger
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	r.Body = http.MaxBytesReader(w, r.Body, 1<<10)
	var answer any
	answer, err := s.enrol(r)
	if err != nil {
		s.Log.Warn("refused an enrolment", "from", r.RemoteAddr, "error", err)
		w.WriteHeader(http.StatusForbidden)
		answer = api.Status{Code: http.StatusForbidden, Message: err.Error()}
	}
	_ = json.NewEncoder(w).Encode(answer) // the agent asks again
}

func (s *Server) enrol(r *http.Request) (config.Bundle, error) {
	node, err := s.authenticate(r)
	if err != nil {
		return nil, err
	}
	var wanted Generations
	if err := json.NewDecoder(r.Body).Decode(&wanted); err != nil {
		return nil, err
	}
	// During an upgrade, a new agent may reach an old controller.
	if wanted.Trusted > s.Generations.Trusted || wanted.Used > s.Generations.Used {
		return nil, errors.New("this controller has older keys than the agent needs")
	}
	cfg, err := s.Config()
	if err != nil {
		return nil, err
	}
	if slices.Contains(cfg.Revoked, config.Agent(node)) {
		return nil, fmt.Errorf("node %s is revoked", node)
	}
	s.Log.Info("enrolling", "node", node)
	return cfg.Keys.ForHost(node, lifetime)
}

// authenticate returns the node of the agent that sent a request.
func (s *Server) authenticate(r *http.Request) (node string, err error) {
	token, ok := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
	if !ok {
		return "", errors.New("the request has no token")
	}
	var review struct {
		Status struct {
			Authenticated bool
			Audiences     []string
			Error         string
			User          struct {
				Username string
				Extra    map[string][]string
			}
		}
	}
	question := api.Map{"spec": api.Map{"token": token, "audiences": []string{audience}}}
	if err := s.API.Create(r.Context(), "/apis/authentication.k8s.io/v1/tokenreviews", question, &review); err != nil {
		return "", err
	}
	status := review.Status
	nodes := status.User.Extra["authentication.kubernetes.io/node-name"]
	switch {
	case !status.Authenticated || !slices.Contains(status.Audiences, audience):
		return "", fmt.Errorf("the token is not valid for enrolment: %s", status.Error)
	case status.User.Username != s.Account:
		return "", fmt.Errorf("%s is not the agents' service account", status.User.Username)
	case len(nodes) != 1:
		return "", errors.New("the token names no node, as those of pods do from Kubernetes 1.30 on")
	}
	return nodes[0], nil
}

// An Applicant is an agent's end of enrolment.
type Applicant struct {
	Controller  *api.Client
	Node        string
	Keys        config.Keys
	Generations Generations
	// Latest is a file with the chart's, in JSON. An agent follows that too, since one node that is down can hold up the rollout of all.
	Latest string
	Log    *slog.Logger
}

// Run gets the node's keys unless it has them, and then runs body. It starts body again after each renewal.
func (a Applicant) Run(ctx context.Context, body func(context.Context) error) error {
	if a.age() >= lifetime {
		a.enrol(ctx)
	}
	for ctx.Err() == nil {
		life, stop := context.WithCancel(ctx)
		renewed := make(chan struct{})
		go func() {
			defer close(renewed)
			defer stop()
			a.Generations = a.awaitRenewal(life)
			a.enrol(life)
		}()
		err := body(life)
		stop()
		<-renewed
		if err != nil {
			return err
		}
	}
	return nil
}

// awaitRenewal returns, once the node's keys are old or ctx has ended, the generations to ask for.
func (a Applicant) awaitRenewal(ctx context.Context) Generations {
	for ; ctx.Err() == nil && a.age() < renewAfter; client.Sleep(ctx, generationsPoll) {
		var latest Generations
		text, _ := os.ReadFile(a.Latest) // without it, the pod's own are all that is known
		if json.Unmarshal(text, &latest) == nil && (latest.Trusted > a.Generations.Trusted || latest.Used > a.Generations.Used) {
			return latest
		}
	}
	return a.Generations
}

// age is the age of the node's certificate. One that is missing counts as expired.
func (a Applicant) age() time.Duration {
	info, err := os.Stat(a.Keys.HostFile(a.Node))
	if err != nil {
		return lifetime
	}
	return time.Since(info.ModTime())
}

// enrol returns once new keys are stored, or ctx has ended.
func (a Applicant) enrol(ctx context.Context) {
	for pause := 250 * time.Millisecond; ctx.Err() == nil; pause = min(pause*3/2, 10*time.Second) {
		var keys config.Bundle
		err := a.Controller.Create(ctx, Path, a.Generations, &keys)
		a.Controller.HTTP.CloseIdleConnections() // the next try may reach another controller
		if err == nil {
			err = a.Keys.StoreForHost(a.Node, keys)
		}
		if err == nil {
			a.Log.Info("got this node's keys")
			return
		}
		a.Log.Warn("cannot get this node's keys from the controller", "error", err)
		client.Sleep(ctx, pause)
	}
}
