package main

import (
	"context"
	"errors"
	"log"
	"net/http"
	"os"
	"sync"
	"time"
)

// A retry of a call that is not idempotent. A statement holds an account's lock, a charge times out behind it,
// and both the charge and its retry go through. The fix is an idempotency key.

func checkout() {
	handle("/pay", func(ctx context.Context, id string, _ *http.Request) (string, error) {
		hasty, cancel := context.WithTimeout(ctx, 400*time.Millisecond)
		defer cancel()
		receipt, err := call(hasty, "proxy", "/charge?id="+id)
		if errors.Is(err, context.DeadlineExceeded) {
			return call(ctx, "proxy", "/charge?id="+id)
		}
		return receipt, err
	})
}

func payments() {
	log := log.New(os.Stdout, "payments: ", log.LstdFlags|log.Lmicroseconds)
	type account struct {
		sync.Mutex
		charges int
	}
	var accounts sync.Map
	locked := func(path string, f func(id string, a *account)) {
		handle(path, func(_ context.Context, id string, _ *http.Request) (string, error) {
			found, _ := accounts.LoadOrStore(id, new(account))
			a := found.(*account)
			a.Lock()
			defer a.Unlock()
			f(id, a)
			return "done", nil
		})
	}
	locked("/statement", func(string, *account) { time.Sleep(1100 * time.Millisecond) })
	locked("/charge", func(_ string, a *account) {
		if !fixed() || a.charges == 0 {
			a.charges++
		}
	})
	locked("/settle", func(id string, a *account) {
		if a.charges > 1 {
			log.Printf("order %s was charged %d times", id, a.charges)
		}
		log.Printf("order %s is settled", id)
	})
}
