// A gateway that stores each order in its own region's ledger and then in another's, and the ledger. Its argument is its address.
package main

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"
)

// fix is set by the linker. The build that has it asks the order's own region about one that it lacks, and waits this long.
var fix string

func call(address, path string) {
	if reply, err := http.Post("http://"+address+path, "", nil); err == nil {
		io.Copy(io.Discard, reply.Body)
		reply.Body.Close()
	}
}

func main() {
	var orders sync.Map
	http.HandleFunc("/order", func(w http.ResponseWriter, r *http.Request) {
		query := "?" + r.URL.RawQuery
		call(os.Getenv("NEAR"), "/store"+query)
		time.AfterFunc(500*time.Millisecond, func() { call(os.Getenv("FAR"), "/store"+query) })
		fmt.Fprint(w, "ordered")
	})
	http.HandleFunc("/store", func(_ http.ResponseWriter, r *http.Request) { orders.Store(r.FormValue("id"), true) })
	// Lookups have a protocol of lines, at the same port of 127.0.0.2.
	lookupsOf := func(address string) string { return strings.Replace(address, "127.0.0.1", "127.0.0.2", 1) }
	lookups, err := net.Listen("tcp", lookupsOf(os.Args[1]))
	if err != nil {
		panic(err)
	}
	go func() {
		for c, err := lookups.Accept(); err == nil; c, err = lookups.Accept() {
			go func() {
				defer c.Close()
				for lines := bufio.NewScanner(c); lines.Scan(); {
					_, ok := orders.Load(lines.Text())
					fmt.Fprintln(c, ok)
				}
			}()
		}
	}()
	isAtHome := func(id string) bool {
		patience, _ := time.ParseDuration(fix)
		c, err := net.Dial("tcp", lookupsOf(os.Getenv("NEAR")))
		if err != nil {
			return false
		}
		defer c.Close()
		c.SetDeadline(time.Now().Add(patience))
		fmt.Fprintln(c, id)
		answer, _ := bufio.NewReader(c).ReadString('\n')
		return answer == "true\n"
	}
	http.HandleFunc("/track", func(w http.ResponseWriter, r *http.Request) {
		outcome := "UNKNOWN ORDER"
		if _, ok := orders.Load(r.FormValue("id")); ok || fix != "" && isAtHome(r.FormValue("id")) {
			outcome = "tracked"
		}
		fmt.Println(outcome, r.FormValue("id"))
		fmt.Fprint(w, outcome)
	})
	l, err := net.Listen("tcp", os.Args[1])
	if err != nil {
		panic(err)
	}
	fmt.Println("ready")
	panic(http.Serve(l, nil))
}
