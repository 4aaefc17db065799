package main

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"strconv"
	"sync"
	"time"
)

// A write under an expired lease. A slow editor outlasts its lease, and overwrites the work of the next holder.
// The fix is a fencing token, as Chubby's sequencers are.

const leaseLength = 400 * time.Millisecond

func locks() {
	type lease struct {
		token int
		ends  time.Time
	}
	var mu sync.Mutex
	leases := map[string]lease{}
	handle("/acquire/{editor}", func(_ context.Context, id string, _ *http.Request) (string, error) {
		mu.Lock()
		wait := max(0, time.Until(leases[id].ends))
		next := lease{leases[id].token + 1, time.Now().Add(wait + leaseLength)}
		leases[id] = next
		mu.Unlock()
		time.Sleep(wait)
		return strconv.Itoa(next.token), nil
	})
}

func editor() {
	handle("/edit/{speed}", func(ctx context.Context, id string, r *http.Request) (string, error) {
		speed := r.PathValue("speed")
		token, err := call(ctx, "locks", fmt.Sprintf("/acquire/%s?id=%s", speed, id))
		if err != nil {
			return "", err
		}
		if speed == "slow" {
			time.Sleep(2 * leaseLength)
		}
		return call(ctx, "files", fmt.Sprintf("/write/%s?id=%s&token=%s", speed, id, token))
	})
}

func files() {
	log := slog.New(slog.NewTextHandler(os.Stdout, nil))
	var mu sync.Mutex
	stored, newest := map[string]int{}, map[string]int{}
	handle("/write/{editor}", func(_ context.Context, id string, r *http.Request) (string, error) {
		token, err := strconv.Atoi(r.FormValue("token"))
		mu.Lock()
		defer mu.Unlock()
		if err != nil || fixed() && token < newest[id] {
			return "refused", err
		}
		stored[id], newest[id] = token, max(token, newest[id])
		return "written", nil
	})
	handle("/verify", func(_ context.Context, id string, _ *http.Request) (string, error) {
		mu.Lock()
		defer mu.Unlock()
		if stored[id] < newest[id] {
			log.Error("edit lost", "file", id, "stored", stored[id], "newest", newest[id])
		}
		log.Info("verified", "file", id)
		return "", nil
	})
}
