// A desk whose quotes are cached for 300 ms. On a miss it computes one again, and is late if that takes over 100 ms. Its argument is its address.
//
// POST /quote fills the cache. /digest hashes a tariff on a miss, and /derive derives a key. /sum is some other request's arithmetic.
package main

import (
	"crypto/pbkdf2"
	"crypto/sha512"
	"fmt"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"
)

var quoted atomic.Int64

func handle(path string, work func()) {
	http.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
		began, outcome := time.Now(), "in time"
		if began.UnixMilli()-quoted.Load() > 300 {
			work()
		}
		if time.Since(began) > 100*time.Millisecond {
			outcome = "TOO LATE"
		}
		fmt.Println(outcome, r.FormValue("id"))
		fmt.Fprint(w, outcome)
	})
}

func main() {
	http.HandleFunc("/quote", func(http.ResponseWriter, *http.Request) { quoted.Store(time.Now().UnixMilli()) })
	http.HandleFunc("/sum", func(w http.ResponseWriter, _ *http.Request) {
		x := uint64(1)
		for i := range uint64(30_000_000) {
			x = x*6364136223846793005 + i ^ x>>7
		}
		fmt.Fprint(w, x)
	})
	tariff := make([]byte, 1<<20)
	handle("/digest", func() {
		h := sha512.New()
		for range 300 {
			h.Write(tariff)
		}
	})
	handle("/derive", func() { pbkdf2.Key(sha512.New, "secret", []byte("sixteen bytes of salt"), 400_000, 64) })
	l, err := net.Listen("tcp", os.Args[1])
	if err != nil {
		panic(err)
	}
	fmt.Println("ready")
	panic(http.Serve(l, nil))
}
