package main

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/nats-io/nats.go"
)

// joinQueue has a till publish claims of seats, and a ledger give each seat to the first claim. A till also announces a claim that it got late.
func joinQueue(address string) {
	bus := must(nats.Connect(address))
	if os.Args[1] == "ledger" {
		var seats counter
		must(bus.Subscribe("claims.*", func(m *nats.Msg) {
			if who, seat, _ := strings.Cut(string(m.Data), " "); seats.add(seat, 1) == 1 {
				fmt.Println(who, "won", seat)
			}
		}))
		must(0, bus.Flush())
	}
	var last time.Time
	handle("/claim", func(r *http.Request) string {
		if subject := r.FormValue("complain"); subject != "" && time.Since(last) > patience {
			must(0, bus.Publish(subject, []byte("complaint about-"+r.FormValue("seat"))))
		}
		last = time.Now()
		return fmt.Sprint(bus.Publish("claims.new", []byte(r.FormValue("who")+" "+r.FormValue("seat"))))
	})
}
