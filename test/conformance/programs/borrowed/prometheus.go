package main

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	. "example.com/programs/program"
)

// exporter serves all the runtime's metrics, the process's from /proc, and its own latencies.
func exporter(ctx context.Context) {
	latency := prometheus.NewHistogramVec(prometheus.HistogramOpts{Name: "scrape_seconds", Help: "Latency."}, nil)
	registry := prometheus.NewRegistry()
	registry.MustRegister(latency,
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{ReportErrors: true}),
		collectors.NewGoCollector(collectors.WithGoCollectorRuntimeMetrics(collectors.MetricsAll)))
	metrics := promhttp.InstrumentHandlerDuration(latency, promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))

	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		start := time.Now()
		metrics.ServeHTTP(w, r)
		fmt.Println("scraped in", time.Since(start))
	})}
	context.AfterFunc(ctx, func() { Check(server.Close()) })
	fmt.Println(server.Serve(Listen()))
}

func scraper(ctx context.Context) {
	Load(ctx, func(id, _ int) {
		r := Must(http.Get("http://" + Address()))
		defer r.Body.Close()
		page := Must(io.ReadAll(r.Body))
		for _, name := range []string{"process_cpu_seconds_total", "process_open_fds", "go_sched_latencies_seconds"} {
			Assert(bytes.Contains(page, []byte(name)), "%s is missing from\n%s", name, page)
		}
		fmt.Println(id, len(page), crc32.ChecksumIEEE(page))
		time.Sleep(20 * time.Millisecond)
	})
}
