// Ticks times work of several kinds, to show what preemption ticks cost. Build it with go build
// and with reprise build, and compare. Each time is the best of many, to see past a busy machine.
package main

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/types/descriptorpb"
)

var sink int

func main() {
	message := protodesc.ToFileDescriptorProto(descriptorpb.File_google_protobuf_descriptor_proto)
	text, _ := json.Marshal(message)
	numbers := rand.New(rand.NewPCG(1, 2)).Perm(4096)
	word := regexp.MustCompile(`[A-Z]+_[A-Z]+`)
	compressor, _ := flate.NewWriter(io.Discard, flate.DefaultCompression)

	measure("json", func() {
		b, _ := json.Marshal(message)
		_ = json.Unmarshal(b, new(descriptorpb.FileDescriptorProto))
	})
	measure("protobuf", func() {
		b, _ := proto.Marshal(message)
		_ = proto.Unmarshal(b, new(descriptorpb.FileDescriptorProto))
	})
	measure("sort", func() { slices.Sort(slices.Clone(numbers)) })
	measure("flate", func() {
		compressor.Reset(io.Discard)
		_, _ = io.Copy(compressor, bytes.NewReader(text))
		_ = compressor.Close()
	})
	measure("regexp", func() { sink += len(word.FindAllIndex(text, -1)) })
	measure("dot", func() { sink += dot(numbers, numbers) })
	measure("fib", func() { sink += fib(22) })
}

func measure(name string, work func()) {
	best := time.Hour
	for end := time.Now().Add(time.Second); time.Now().Before(end); {
		start := time.Now()
		for range 10 {
			work()
		}
		best = min(best, time.Since(start)/10)
	}
	fmt.Println(name, best.Nanoseconds())
}

func dot(a, b []int) (sum int) {
	for i, x := range a {
		sum += x * b[i]
	}
	return sum
}

func fib(n int) int {
	if n < 2 {
		return n
	}
	return fib(n-1) + fib(n-2)
}
