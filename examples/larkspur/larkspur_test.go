package larkspur_test

import (
	"bytes"
	"compress/flate"
	"context"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"larkspur.example/larkspur/internal/freight"
	"larkspur.example/larkspur/internal/load"
	"larkspur.example/larkspur/internal/node"
	"larkspur.example/larkspur/internal/paper"
	"larkspur.example/larkspur/internal/topology"
)

func (f *fleet) book(region, shipment, order string) *freight.BookReply {
	f.t.Helper()
	gateway := node.DialJSON([]string{f.process("gateway-" + region + "-1").Flag("-listen")})[0]
	request := &freight.BookRequest{
		Shipment:  &freight.Shipment{Id: shipment, Lane: "USLAX-NLRTM", Kilograms: 100},
		Order:     order,
		Paperwork: paper.Write(shipment),
	}
	var reply freight.BookReply
	if err := gateway.Post(f.t.Context(), "/book", request, &reply); err != nil {
		f.t.Fatalf("%s: %v", order, err)
	}
	return &reply
}

// holdNotices puts a gate on the way from booking in us to booking in eu, and returns what opens it.
func (f *fleet) holdNotices() (release func()) {
	gate, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { gate.Close() })
	eu, command := f.process("booking-eu-1").Flag("-listen"), f.process("booking-us-1").Command
	i := slices.Index(command, "-regions") + 1
	command[i] = strings.Replace(command[i], eu, gate.Addr().String(), 1)
	return func() {
		go func() {
			for {
				in, err := gate.Accept()
				if err != nil {
					return
				}
				if out, err := net.Dial("tcp", eu); err == nil {
					go func() { _, _ = io.Copy(out, in); out.Close() }()
					go func() { _, _ = io.Copy(in, out); in.Close() }()
				}
			}
		}()
	}
}

func TestALateNoticeDoubleBooks(t *testing.T) {
	f := newFleet(t, 12)
	release := f.holdNotices()
	heard := make(chan string, 16)
	f.observe = func(p topology.Process, m proto.Message, _ bool) {
		if notice, ok := m.(*freight.Notice); ok && p.Name == "booking-eu-1" {
			heard <- notice.Shipment
		}
	}
	f.startAll()

	if !f.book("us", "LATE", "first").Confirmed || !f.book("eu", "LATE", "rival").Confirmed {
		t.Fatal("with the notice held up, both regions should confirm")
	}
	f.await("the ledger to notice", func() bool { return f.printed(`"DOUBLE BOOKING" shipment=LATE`) })
	release()
	f.await("eu to notice", func() bool { return f.printed("shipment=LATE from=booking-us-1 late_by=") })

	if !f.book("us", "TIMELY", "first").Confirmed {
		t.Fatal("the first order was refused")
	}
	for <-heard != "TIMELY" {
	}
	if reply := f.book("eu", "TIMELY", "rival"); reply.Confirmed || reply.Holder != "first" || reply.KnownForMs <= 0 {
		t.Fatalf("with the notice in time, the rival got %v", reply)
	}
	if !f.book("us", "TIMELY", "first").Confirmed || f.printed(`"DOUBLE BOOKING" shipment=TIMELY`) {
		t.Fatal("repeating an order should change nothing")
	}
}

func TestServicesOutliveTheirPeers(t *testing.T) {
	f := newFleet(t, 12)
	f.startAll()
	for _, p := range f.Processes {
		f.stops[p.Name]()
		f.start(p)
		for _, region := range []string{"us", "eu", "ap"} {
			shipment := "AFTER-" + p.Name + "-" + region
			if !f.book(region, shipment, "order-"+shipment).Confirmed {
				t.Fatalf("%s was refused", shipment)
			}
			f.await("the bill for "+shipment, func() bool { return f.printed("billed shipment=%s ", shipment) })
		}
	}
}

func TestTrafficHasItsStatedShape(t *testing.T) {
	const enough = 20_000
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
	defer stop()
	var (
		mu    sync.Mutex
		sizes []int
		// One process's traffic, since a payload passed along would flatter a whole fleet's.
		sample bytes.Buffer
	)
	f := newFleet(t, 36)
	f.observe = func(p topology.Process, m proto.Message, retried bool) {
		if retried { // how many there are depends on the machine
			return
		}
		encoded, _ := proto.Marshal(m)
		mu.Lock()
		defer mu.Unlock()
		if sizes = append(sizes, len(encoded)); len(sizes) == enough {
			stop()
		}
		if p.Name == "pricing-us-1" {
			sample.Write(encoded)
		}
	}
	f.startAll()
	report, err := load.Run(ctx, load.Options{Gateways: f.Gateways(), Rate: 150, Contested: 0.15, Seed: 1})
	if err != nil || report.Wrong > 0 || report.Errors > 0 {
		t.Fatalf("%v: %+v", err, report)
	}

	mu.Lock()
	defer mu.Unlock()
	slices.Sort(sizes)
	total, messages := 0, float64(len(sizes))
	for _, size := range sizes {
		total += size
	}
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.DefaultCompression)
	_, _ = w.Write(sample.Bytes())
	w.Close()
	arrivals := float64(report.Requests - report.Contested)
	for _, figure := range []struct {
		name           string
		got, low, high float64
	}{
		{"smallest message", float64(sizes[0]), 100, 150},
		{"median message", float64(sizes[len(sizes)/2]), 900, 1150},
		{"mean message", float64(total) / messages, 1800, 2250},
		{"largest message", float64(sizes[len(sizes)-1]), 40_000, 101_000},
		{"compression", float64(sample.Len()) / float64(packed.Len()), 2.7, 3.4},
		{"percent from outside", 100 * float64(report.Requests) / messages, 4.5, 5.5},
		{"messages a second for each process", load.RatePerProcess * messages / arrivals, 70, 80},
	} {
		t.Logf("%s: %.2f", figure.name, figure.got)
		if figure.got < figure.low || figure.got > figure.high {
			t.Errorf("%s is not between %v and %v", figure.name, figure.low, figure.high)
		}
	}
}
