package profile

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"reprise.dev/reprise/test/harness"
)

// A Team is the real computers that run one fleet. Each member derives the whole layout and every fault from the
// same options, and does its own part. Members only read each other's results, and none can command another.
//
// Nothing between them is encrypted or authenticated, the fleet's keys included, so use a closed network.
// The zero Team is this computer alone.
type Team struct {
	Members []netip.AddrPort // each has its port on both TCP and UDP
	Me      int

	rounds int
	values sync.Map // the JSON that this member gave in each round of Gather
	logs   atomic.Pointer[string]
}

// Join makes this computer one member of a team, until ctx ends.
func Join(ctx context.Context, members []string, me int) (*Team, error) {
	if me < 0 || me >= len(members) {
		return nil, fmt.Errorf("a team of %d has no member %d", len(members), me)
	}
	t := &Team{Me: me}
	for _, member := range members {
		address, err := net.ResolveTCPAddr("tcp4", member)
		if err != nil {
			return nil, err
		}
		t.Members = append(t.Members, netip.AddrPortFrom(address.AddrPort().Addr().Unmap(), address.AddrPort().Port()))
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp4", t.Members[me].String())
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /rounds/{round}", func(w http.ResponseWriter, r *http.Request) {
		value, given := t.values.Load(r.PathValue("round"))
		if !given {
			http.NotFound(w, r)
			return
		}
		_, _ = w.Write(value.([]byte)) // the reader asks again
	})
	mux.HandleFunc("GET /logs/{name}", func(w http.ResponseWriter, r *http.Request) {
		logs := t.logs.Load()
		if logs == nil {
			http.NotFound(w, r)
			return
		}
		http.ServeFileFS(w, r, os.DirFS(*logs), r.PathValue("name"))
	})
	server := &http.Server{Handler: mux, ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }() // it returns once it is closed
	context.AfterFunc(ctx, func() { _ = server.Close() })
	return t, nil
}

// Gather returns every member's value, in their order, once each has called it as many times as this one.
func Gather[T any](ctx context.Context, t *Team, own T) ([]T, error) {
	if len(t.Members) == 0 {
		return []T{own}, nil
	}
	text, err := json.Marshal(own)
	if err != nil {
		return nil, err
	}
	t.rounds++
	round := fmt.Sprint(t.rounds)
	t.values.Store(round, text)
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	all := make([]T, len(t.Members))
	for i, member := range t.Members {
		for {
			err := get(ctx, member, "rounds/"+round, 0, func(body io.Reader) error { return json.NewDecoder(body).Decode(&all[i]) })
			if err == nil {
				break
			}
			if harness.SleepUntil(ctx, time.Now().Add(200*time.Millisecond)) != nil {
				return nil, fmt.Errorf("member %d did not reach round %s: %w", i, round, err)
			}
		}
	}
	return all, nil
}

// Meet returns at the same instant on every member, as nearly as their clocks agree. It returns that instant.
func (t *Team) Meet(ctx context.Context) (time.Time, error) {
	proposals, err := Gather(ctx, t, time.Now().Add(time.Duration(min(2, len(t.Members)))*time.Second))
	var latest time.Time
	for _, proposal := range proposals {
		if proposal.After(latest) {
			latest = proposal
		}
	}
	if err != nil {
		return latest, err
	}
	return latest, harness.SleepUntil(ctx, latest)
}

// FetchLog brings a copy of one of another member's logs up to date. Its path ends in the same name. Any number may run at once.
func FetchLog(ctx context.Context, member netip.AddrPort, path string) error {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	end, err := file.Seek(0, io.SeekEnd)
	from := max(0, end-1) // a range must not be empty
	if err == nil {
		err = get(ctx, member, "logs/"+filepath.Base(path), from, func(body io.Reader) error {
			_, err := io.Copy(io.NewOffsetWriter(file, from), body)
			return err
		})
	}
	return errors.Join(err, file.Close())
}

// get reads what a member has at a path, from some byte on.
func get(ctx context.Context, member netip.AddrPort, path string, from int64, read func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("http://%v/%s", member, path), nil)
	if err != nil {
		return err
	}
	wanted := http.StatusOK
	if from > 0 {
		wanted = http.StatusPartialContent
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-", from))
	}
	response, err := withoutProxy.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != wanted {
		return fmt.Errorf("%v: %s", request.URL, response.Status)
	}
	return read(response.Body)
}

var withoutProxy = new(http.Transport)
