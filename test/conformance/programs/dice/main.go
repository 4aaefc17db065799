// Dice calls itself, and rolls random numbers for each call. It also rolls all the time for a timer's jitter.
// With the argument share or share-v2, one number of each call comes from a rand.Rand that they all share. With forever, it never ends.
package main

import (
	secret "crypto/rand"
	"fmt"
	"hash/maphash"
	"io"
	"math"
	old "math/rand"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"time"
)

func main() {
	shared, calls := rand.Uint64, 20
	switch os.Args[len(os.Args)-1] {
	case "forever":
		calls = math.MaxInt
	case "share":
		shared = old.New(old.NewSource(1)).Uint64
	case "share-v2":
		shared = rand.New(rand.NewPCG(1, 1)).Uint64
	}
	go func() {
		for {
			time.Sleep(time.Millisecond + rand.N(time.Millisecond))
			secret.Text()
			shuffled()
			time.AfterFunc(0, func() {})
		}
	}()
	fromMain := make(chan uint64, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		child := make(chan uint64)
		go func() { child <- rand.Uint64() }()
		timed := make(chan uint64)
		time.AfterFunc(0, func() { timed <- rand.Uint64() })
		own := rand.New(rand.NewPCG(rand.Uint64(), 0))
		own.Uint64()
		fmt.Println(r.URL.Path, rand.Uint64(), old.Uint64(), <-child, <-timed, own.Uint64(), shared(), secret.Text(), shuffled(), <-fromMain)
	}))
	for n := range calls {
		time.Sleep(30 * time.Millisecond)
		go func() { fromMain <- rand.Uint64() }()
		reply, err := http.Get(fmt.Sprint(server.URL, "/", n))
		if err != nil {
			panic(err)
		}
		_, _ = io.Copy(io.Discard, reply.Body)
		_ = reply.Body.Close()
	}
	time.Sleep(2 * time.Second) // time for a rerun that is behind
}

// shuffled is a word that the runtime's own random choices make: the order of a map, those of a select, and a hash's seed.
func shuffled() (word string) {
	letters := map[rune]bool{}
	for _, letter := range "abcdefghijklmnopqrstuvwxyz" {
		letters[letter] = true
	}
	for letter := range letters {
		word += string(letter)
	}
	left, right := make(chan bool), make(chan bool)
	close(left)
	close(right)
	for range 16 {
		select {
		case <-left:
			word += "<"
		case <-right:
			word += ">"
		}
	}
	return fmt.Sprint(word, maphash.String(maphash.MakeSeed(), ""))
}
