package main

import (
	"fmt"
	"net/http"
	"sync"
	"time"
)

// A price is set at once, or by a queue that takes as long as a payment. Only an audit sees that the old price has won.
func init() {
	var prices sync.Map
	handle("/price", func(r *http.Request) string {
		prices.Store(r.FormValue("seat"), "new")
		return "set"
	})
	handle("/queue", func(r *http.Request) string {
		seat := r.FormValue("seat")
		time.AfterFunc(payment, func() { prices.Store(seat, "old") })
		return "queued"
	})
	handle("/linger", func(r *http.Request) string {
		prices.Store(r.FormValue("seat"), "old")
		fmt.Println("lingering over", r.FormValue("seat"))
		time.Sleep(payment)
		return "set"
	})
	handle("/tally", func(r *http.Request) string {
		if price, _ := prices.Load(r.FormValue("seat")); price == "old" {
			fmt.Println("STALE PRICE of", r.FormValue("seat"))
		}
		return "verified"
	})
}
