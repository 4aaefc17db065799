// Command echo answers HTTP at one address and gRPC's health check at another, and does no other work unless a path asks it to compute.
// It sends back the body of a POST, and otherwise the path.
package main

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
)

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: echo HTTP-ADDRESS GRPC-ADDRESS")
	}
	listener, err := net.Listen("tcp", os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	server := grpc.NewServer()
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	go func() { log.Fatal(server.Serve(listener)) }()
	log.Fatal(http.ListenAndServe(os.Args[1], http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost {
			_, _ = io.WriteString(w, r.URL.Path) // the caller notices a failure
			return
		}
		body, _ := io.ReadAll(r.Body) // likewise
		if r.URL.Path == "/compute" {
			compute()
		}
		_, _ = w.Write(body) // likewise
	})))
}

var packers = sync.Pool{New: func() any { return gzip.NewWriter(nil) }}

// compute sorts, encodes and compresses some parcels, which takes about 4 ms.
func compute() {
	type parcel struct {
		Name  string
		Grams int
	}
	parcels := make([]parcel, 2000)
	for i := range parcels {
		parcels[i] = parcel{"parcel-" + strconv.Itoa(i*7919%100003), i * 31 % 977}
	}
	slices.SortFunc(parcels, func(a, b parcel) int { return strings.Compare(a.Name, b.Name) })
	packer := packers.Get().(*gzip.Writer)
	defer packers.Put(packer)
	packer.Reset(io.Discard)
	if err := errors.Join(json.NewEncoder(packer).Encode(parcels), packer.Close()); err != nil {
		log.Fatal(err)
	}
}
