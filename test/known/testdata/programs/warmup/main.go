// Warmup ADDRESS WAIT LIFE waits, as for a cache to load, and then serves HTTP for some time.
package main

import (
	"fmt"
	"net/http"
	"os"
	"time"
)

func main() {
	wait, _ := time.ParseDuration(os.Args[2])
	life, _ := time.ParseDuration(os.Args[3])
	fmt.Println("starting")
	time.Sleep(wait)
	time.AfterFunc(life, func() { os.Exit(0) })
	panic(http.ListenAndServe(os.Args[1], http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Println("booked", r.URL.Path) })))
}
