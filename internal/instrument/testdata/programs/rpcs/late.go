package main

import (
	"context"
	"fmt"
	_ "unsafe" // for linkname
)

// held hears of each message that testdata/hold.go holds. It is nil in a build without that file.
//
//go:linkname held internal/reprise/rpc.held
var held chan struct{}

// callLate makes calls whose messages are held, and others on the same client meanwhile.
func callLate(ctx context.Context, kind string, call func(ctx context.Context, request string) error, requests ...string) {
	if held == nil {
		return
	}
	err := call(ctx, "slow")
	<-held
	<-held
	fmt.Println("late:", kind, "slow", err)

	for _, request := range requests {
		waiting, giveUp := context.WithCancel(ctx)
		done := make(chan error)
		go func() { done <- call(waiting, request) }()
		<-held
		fmt.Println("late:", kind, "overtaking", call(ctx, "overtaking"))
		giveUp()
		fmt.Println("late:", kind, request, <-done)
	}
}
