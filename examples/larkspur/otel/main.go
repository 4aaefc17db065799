// Command otel is larkspur with OpenTelemetry tracing every call, to compare costs with.
// OTEL_EXPORTER_OTLP_ENDPOINT says where the spans go. "otel sink ADDRESS" is such a place.
package main

import (
	"context"
	"fmt"
	"log"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"

	"go.opentelemetry.io/contrib/instrumentation/google.golang.org/grpc/otelgrpc"
	"go.opentelemetry.io/contrib/instrumentation/net/http/otelhttp"
	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/sdk/trace"
	collector "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	"google.golang.org/grpc"

	"larkspur.example/larkspur/internal/node"
	"larkspur.example/larkspur/internal/services"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM, os.Interrupt)
	run := traced
	if len(os.Args) == 3 && os.Args[1] == "sink" {
		run = sink
	}
	err := run(ctx, os.Args[1:])
	if stop(); err != nil {
		log.Fatal(err)
	}
}

// traced runs a service with the SDK's defaults, and traces only: no metrics, and no logs.
func traced(ctx context.Context, args []string) error {
	exporter, err := otlptracegrpc.New(ctx)
	if err != nil {
		return err
	}
	otel.SetTracerProvider(trace.NewTracerProvider(trace.WithSampler(trace.AlwaysSample()), trace.WithBatcher(exporter)))
	otel.SetTextMapPropagator(propagation.TraceContext{})
	node.Middleware.Server = []grpc.ServerOption{grpc.StatsHandler(otelgrpc.NewServerHandler())}
	node.Middleware.Dial = []grpc.DialOption{grpc.WithStatsHandler(otelgrpc.NewClientHandler())}
	node.Middleware.Handler = otelhttp.NewMiddleware("serve")
	node.Middleware.Transport = func(t http.RoundTripper) http.RoundTripper { return otelhttp.NewTransport(t) }
	return services.Run(ctx, &node.Node{Log: slog.New(slog.NewTextHandler(os.Stdout, nil))}, args)
}

// sink decodes spans and drops them, which is the least that a collector could do. As it ends,
// it prints how many there were.
func sink(ctx context.Context, args []string) error {
	listener, err := net.Listen("tcp", args[1])
	if err != nil {
		return err
	}
	var c counter
	server := grpc.NewServer()
	collector.RegisterTraceServiceServer(server, &c)
	context.AfterFunc(ctx, server.Stop)
	err = server.Serve(listener)
	fmt.Println(c.spans.Load())
	return err
}

type counter struct {
	collector.UnimplementedTraceServiceServer
	spans atomic.Int64
}

func (c *counter) Export(_ context.Context, r *collector.ExportTraceServiceRequest) (*collector.ExportTraceServiceResponse, error) {
	for _, resource := range r.ResourceSpans {
		for _, scope := range resource.ScopeSpans {
			c.spans.Add(int64(len(scope.Spans)))
		}
	}
	return &collector.ExportTraceServiceResponse{}, nil
}
