// Command run runs one tier of the tests: check, test, full or soak. The Makefile calls it, from the top of the repository.
// Further arguments choose steps, suites or tests by name.
//
// It runs everything once, even after a failure, and ends with the failures.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
)

func main() {
	if len(os.Args) > 1 && os.Args[1] == superviseArgument {
		os.Exit(supervise(os.Args[2:]))
	}
	if len(os.Args) < 2 || tiers[os.Args[1]] == nil {
		fmt.Fprintln(os.Stderr, "usage: go run ./test/run check|test|full|soak [STEP|SUITE|TEST...]")
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	r := newRunner(os.Stdout, os.Args[2:])
	if err := r.run(ctx, tiers[os.Args[1]]()); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
	if !r.summarize() {
		os.Exit(1)
	}
}
