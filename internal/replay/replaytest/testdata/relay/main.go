// Relay is one of a ring of processes that pass parcels round, each adding a random stamp.
//
//	relay FOLDER NAME NEXT [SECONDS]
//
// The one that is given SECONDS starts the parcels, and ends the ring after that long and a
// hundred parcels more, so that a slow machine still makes enough events. On its
// way out, each makes one gRPC call and one HTTP call to itself, in a trace whose id is its name 32 times.
package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
)

var (
	seen   = map[string]int{}
	unused = [4]uint64{0x0123456789abcdef}
)

func main() {
	folder, name, next := os.Args[1], os.Args[2], os.Args[3]
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	check(os.Symlink(listener.Addr().String(), filepath.Join(folder, name)))
	address, err := os.Readlink(filepath.Join(folder, next))
	for ; err != nil; address, err = os.Readlink(filepath.Join(folder, next)) {
		time.Sleep(5 * time.Millisecond)
	}
	out, in := must(net.Dial("tcp", address)), must(listener.Accept())

	parcels, sent := make(chan string, 16), make(chan bool)
	go func() {
		for parcel := range parcels {
			time.Sleep(rand.N(2 * time.Millisecond))
			must(io.WriteString(out, parcel+"\n"))
		}
		check(out.Close())
		close(sent)
	}()

	var end time.Time
	if len(os.Args) > 4 {
		end = time.Now().Add(must(time.ParseDuration(os.Args[4] + "s")))
		parcels <- "small 0 x"
		parcels <- "tiny 0 x"
		parcels <- "large 0 " + strings.Repeat("x", 300_000)
	}
	lines, open, more := bufio.NewScanner(in), true, 100
	for lines.Buffer(nil, 1<<20); lines.Scan(); {
		if !end.IsZero() && time.Now().After(end) && open {
			if more--; more == 0 {
				close(parcels)
				open = false
			}
		}
		if open {
			parcels <- stamp(lines.Text())
		}
	}
	if open {
		close(parcels)
	}
	<-sent
	call(name)
	fmt.Fprintln(os.Stderr, name, "is done", unused[len(os.Args)%2+2])
}

//go:noinline
func stamp(parcel string) string {
	parts := strings.Fields(parcel)
	mark := fmt.Sprintf("%016x", rand.Uint64())
	seen[parts[0]]++
	fmt.Println(parts[0], seen[parts[0]], "came with", parts[1], "and left with", mark)
	return parts[0] + " " + mark + " " + parts[2]
}

func call(name string) {
	server, status, listener := grpc.NewServer(), health.NewServer(), must(net.Listen("tcp", "127.0.0.1:0"))
	status.SetServingStatus("grpc-"+name, grpc_health_v1.HealthCheckResponse_SERVING)
	grpc_health_v1.RegisterHealthServer(server, status)
	go server.Serve(listener)
	conn := must(grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials())))
	traceparent := "00-" + strings.Repeat(name, 32) + "-0123456789abcdef-01"
	ctx := metadata.AppendToOutgoingContext(context.Background(), "traceparent", traceparent)
	must(grpc_health_v1.NewHealthClient(conn).Check(ctx, &grpc_health_v1.HealthCheckRequest{Service: "grpc-" + name}))

	web := must(net.Listen("tcp", "127.0.0.1:0"))
	go http.Serve(web, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { must(io.ReadAll(r.Body)) }))
	body := io.MultiReader(strings.NewReader(`{"id":"ht`), strings.NewReader(`tp-`+name+`"}`))
	request := must(http.NewRequest("POST", "http://"+web.Addr().String()+"/parcels", body))
	request.Header.Set("Traceparent", traceparent)
	check(must(http.DefaultClient.Do(request)).Body.Close())
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
