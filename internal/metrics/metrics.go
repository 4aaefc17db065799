// Package metrics is the page that an operator's tools read of a node: its figures in Prometheus's
// format, and whether it is alive and ready.
package metrics

import (
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"reprise.dev/reprise/internal/connlimit"
)

// Anyone may connect to a page, and must gain no hold over the node by that.
const (
	maxConnections = 64
	timeout        = 30 * time.Second // for reading a request, and for writing its answer
)

// A Page serves /metrics, /healthz and /readyz. A nil Page shows nothing, so a node need not ask
// whether it has one.
type Page struct {
	server  *http.Server
	address string
	ready   atomic.Bool

	mu    sync.Mutex // held through a scrape, so that what a fill reads may be closed once it is withdrawn
	fills []*func(*Sheet)
}

// Listen serves a page until it is closed. It has no password, and holds names and numbers only.
func Listen(address string) (*Page, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	p := &Page{address: listener.Addr().String()}
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector{p}, collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError, MaxRequestsInFlight: maxConnections}))
	mux.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if !p.ready.Load() {
			http.Error(w, "not ready; its log says what it waits for", http.StatusServiceUnavailable)
		}
	})
	p.server = &http.Server{Handler: mux, ReadTimeout: timeout, WriteTimeout: timeout, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10}
	go func() { _ = p.server.Serve(connlimit.New(listener, maxConnections)) }() // it ends only by Close
	return p, nil
}

// Address is where the page is served.
func (p *Page) Address() string {
	if p == nil {
		return ""
	}
	return p.address
}

// Close stops serving.
func (p *Page) Close() {
	if p != nil {
		_ = p.server.Close() // whoever is reading will try again
	}
}

// Ready says that the node is doing its work, until all its figures are next withdrawn.
func (p *Page) Ready() {
	if p != nil {
		p.ready.Store(true)
	}
}

// Show has fill called at each scrape, beside any others, until withdraw is. Figures are worked out only when
// they are asked for, so a node that nobody watches pays nothing.
func (p *Page) Show(fill func(*Sheet)) (withdraw func()) {
	if p == nil {
		return func() {}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.fills = append(p.fills, &fill)
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.fills = slices.DeleteFunc(p.fills, func(f *func(*Sheet)) bool { return f == &fill })
		if len(p.fills) == 0 {
			p.ready.Store(false)
		}
	}
}

type collector struct{ page *Page }

// Describe says nothing, which leaves the collector free to show whatever it has.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	c.page.mu.Lock()
	defer c.page.mu.Unlock()
	for _, fill := range c.page.fills {
		(*fill)(&Sheet{out})
	}
}

// A Sheet takes the figures of one scrape. Labels are names and values in turn.
type Sheet struct{ out chan<- prometheus.Metric }

// Gauge shows how something stands, as reprise_NAME.
func (s *Sheet) Gauge(name, help string, value float64, labels ...string) {
	s.add(prometheus.GaugeValue, name, help, value, labels)
}

// Counter shows how often something has happened, as reprise_NAME_total.
func (s *Sheet) Counter(name, help string, count int64, labels ...string) {
	s.add(prometheus.CounterValue, name+"_total", help, float64(count), labels)
}

// Seconds shows for how long something has been so in all, as reprise_NAME_seconds_total.
func (s *Sheet) Seconds(name, help string, total time.Duration, labels ...string) {
	s.add(prometheus.CounterValue, name+"_seconds_total", help, total.Seconds(), labels)
}

// Flag is a Gauge of 1 or 0.
func (s *Sheet) Flag(name, help string, on bool, labels ...string) {
	value := 0.0
	if on {
		value = 1
	}
	s.Gauge(name, help, value, labels...)
}

func (s *Sheet) add(kind prometheus.ValueType, name, help string, value float64, labels []string) {
	var names, values []string
	for i := 0; i < len(labels); i += 2 {
		names, values = append(names, labels[i]), append(values, labels[i+1])
	}
	// A service names itself, and may do so in bytes that are no label. That must cost only its own figure.
	if m, err := prometheus.NewConstMetric(prometheus.NewDesc("reprise_"+name, help, names, nil), kind, value, values...); err == nil {
		s.out <- m
	}
}
