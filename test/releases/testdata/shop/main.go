// Shop is the program in the data that is kept from each release: a server, and a client that calls it
// over HTTP. What they print depends on the clock, on chance and on a race.
package main

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"time"
)

func main() {
	role, address := os.Args[1], os.Args[2]
	if role == "server" {
		panic(http.ListenAndServe(address, http.HandlerFunc(sell)))
	}
	go buy(address)
	buy(address)
}

var sold, ordered atomic.Int64

func sell(w http.ResponseWriter, r *http.Request) {
	order, _ := io.ReadAll(r.Body)
	time.Sleep(rand.N(5 * time.Millisecond))
	receipt := fmt.Sprintf("%s is sale %d", order, sold.Add(1))
	fmt.Println(receipt)
	_, _ = io.WriteString(w, receipt)
}

func buy(address string) {
	for {
		time.Sleep(rand.N(800 * time.Millisecond))
		reply, err := http.Post("http://"+address+"/orders", "text/plain", strings.NewReader(fmt.Sprintf("order-%d", ordered.Add(1))))
		if err != nil {
			fmt.Println("no answer")
			continue
		}
		receipt, _ := io.ReadAll(reply.Body)
		_ = reply.Body.Close()
		fmt.Println(string(receipt), time.Now().Nanosecond())
	}
}
