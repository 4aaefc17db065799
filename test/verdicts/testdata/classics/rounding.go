package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync"
)

// A lost cent, which looks like a lost update: three shares of a bill are posted at once, and their sum is short.
// No timing cures it. The fix gives the remainder to the first share.

const bill, shares = 1000, 3

func splitter() {
	handle("/split", func(ctx context.Context, id string, _ *http.Request) (string, error) {
		var posting sync.WaitGroup
		var errs [shares]error
		for i := range shares {
			cents := bill / shares
			if fixed() && i == 0 {
				cents += bill % shares
			}
			posting.Go(func() { _, errs[i] = call(ctx, "books", fmt.Sprintf("/post/%d?id=%s&cents=%d", i, id, cents)) })
		}
		posting.Wait()
		return "split", errors.Join(errs[:]...)
	})
}

func books() {
	var mu sync.Mutex
	totals := map[string]int{}
	handle("/post/{share}", func(_ context.Context, id string, r *http.Request) (string, error) {
		cents, err := strconv.Atoi(r.FormValue("cents"))
		mu.Lock()
		defer mu.Unlock()
		totals[id] += cents
		return "posted", err
	})
	handle("/close", func(_ context.Context, id string, _ *http.Request) (string, error) {
		mu.Lock()
		defer mu.Unlock()
		if totals[id] != bill {
			fmt.Printf("<3>books: imbalance in %s of %d cents\n", id, bill-totals[id])
		}
		fmt.Printf("<6>books: closed %s\n", id)
		return "", nil
	})
}
