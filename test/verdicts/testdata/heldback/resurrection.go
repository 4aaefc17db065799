package main

import (
	"context"
	"encoding/json"
	"log"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/nats-io/nats.go"
)

// A deletion that overtakes an update: an order violation between two messages in TaxDC's terms. The update takes longer to index,
// and brings the product back. No request shows that, but a periodic reconciliation does. The fix keeps tombstones.

func catalog() {
	bus := must(nats.Connect(os.Getenv("NATS")))
	var removed sync.Map
	handle("/products/{product}/{action}", func(r *http.Request) (string, error) {
		if r.PathValue("action") == "remove" {
			removed.Store(r.PathValue("product"), time.Now())
		}
		return "accepted", bus.Publish("products."+r.PathValue("action"), []byte(r.PathValue("product")))
	})
	go func() {
		const period = 400 * time.Millisecond
		for range time.Tick(period) {
			recent, err := post(context.Background(), "search", "/recent")
			if err != nil {
				continue
			}
			for product := range strings.FieldsSeq(recent) {
				if at, ok := removed.Load(product); ok && time.Since(at.(time.Time)) > period {
					json.NewEncoder(os.Stdout).Encode(map[string]any{"level": "error", "message": "ghost in the index", "product": product, "time": time.Now().UnixMilli()})
					removed.Delete(product)
				}
			}
		}
	}()
}

func indexer() {
	bus := must(nats.Connect(os.Getenv("NATS")))
	tell := func(service, target string) {
		if _, err := post(context.Background(), service, target); err != nil {
			log.Print(err)
		}
	}
	must(bus.Subscribe("products.update", func(m *nats.Msg) {
		go func() {
			tell("translator", "/translations/"+string(m.Data))
			tell("search", "/docs/"+string(m.Data)+"/put")
		}()
	}))
	must(bus.Subscribe("products.remove", func(m *nats.Msg) { go tell("search", "/docs/"+string(m.Data)+"/delete") }))
}

func search() {
	var mu sync.Mutex
	var written []string
	indexed, tombstones := map[string]bool{}, map[string]bool{}
	handle("/docs/{doc}/{action}", func(r *http.Request) (string, error) {
		mu.Lock()
		defer mu.Unlock()
		switch doc := r.PathValue("doc"); {
		case r.PathValue("action") == "delete":
			delete(indexed, doc)
			tombstones[doc] = fixed()
		case !tombstones[doc]:
			indexed[doc], written = true, append(written, doc)
		}
		return "ok", nil
	})
	handle("/recent", func(*http.Request) (string, error) {
		mu.Lock()
		defer mu.Unlock()
		var recent []string
		for _, doc := range written[max(0, len(written)-100):] {
			if indexed[doc] {
				recent = append(recent, doc)
			}
		}
		return strings.Join(recent, " "), nil
	})
}
