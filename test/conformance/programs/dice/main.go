// Dice calls itself, and rolls random numbers for each call. It also rolls all the time for a timer's jitter.
package main

import (
	secret "crypto/rand"
	"fmt"
	"io"
	old "math/rand"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"time"
)

func main() {
	go func() {
		for {
			time.Sleep(time.Millisecond + rand.N(time.Millisecond))
			secret.Text()
		}
	}()
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		child := make(chan uint64)
		go func() { child <- rand.Uint64() }()
		fmt.Println(r.URL.Path, rand.Uint64(), old.Uint64(), <-child, secret.Text())
	}))
	for n := range 20 {
		time.Sleep(30 * time.Millisecond)
		reply, err := http.Get(fmt.Sprint(server.URL, "/", n))
		if err != nil {
			panic(err)
		}
		_, _ = io.Copy(io.Discard, reply.Body)
		_ = reply.Body.Close()
	}
	time.Sleep(2 * time.Second) // time for a rerun that is behind
}
