package main

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"sync"
	"time"
)

// A distributed deadlock, which one untimely message brings about. Each branch holds its own account's lock while it asks the other for a credit,
// until a deadline ends one transfer. The fix lets the lock go before that call.

func branch() {
	log := slog.New(slog.NewTextHandler(os.Stdout, nil))
	branches := map[string]stub{"1": dial("branch-1"), "2": dial("branch-2")}
	var locks sync.Map
	lock := func(ctx context.Context, account string) (unlock func(), err error) {
		stored, _ := locks.LoadOrStore(account, make(chan struct{}, 1))
		held := stored.(chan struct{})
		select {
		case held <- struct{}{}:
			return sync.OnceFunc(func() { <-held }), nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	transfer := func(ctx context.Context, account, to string) error {
		unlock, err := lock(ctx, account)
		if err != nil {
			return err
		}
		defer unlock()
		if _, err := post(ctx, "limits", "/limits/"+account+"/"+to); err != nil {
			return err
		}
		if fixed() {
			unlock()
		}
		ctx, cancel := context.WithTimeout(ctx, 600*time.Millisecond)
		defer cancel()
		_, err = branches[to].call(ctx, "/bank.Branch/Credit", account)
		return err
	}
	handle("/transfers/{account}/{to}", func(r *http.Request) (string, error) {
		if err := transfer(r.Context(), r.PathValue("account"), r.PathValue("to")); err != nil {
			log.Error("transfer failed", "account", r.PathValue("account"), "err", err)
			return "", err
		}
		log.Info("transferred", "account", r.PathValue("account"))
		return "done", nil
	})
	serveGRPC("bank.Branch", methods{"Credit": func(ctx context.Context, account string) (string, error) {
		unlock, err := lock(ctx, account)
		if err == nil {
			unlock()
		}
		return "credited", err
	}})
}
