package main

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"runtime/trace"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	. "example.com/programs/program"
)

func init() {
	probes["churn"] = churn
	probes["traces"] = traceOften
}

// traceOften says whether the runtime's own memory, which in a recorded process lies in the terabyte from BASE on, keeps moving up.
func traceOften() {
	base := Must(strconv.ParseUint(os.Getenv("BASE"), 10, 64))
	var first, last uint64
	for i := range 60 {
		Check(trace.Start(io.Discard))
		for line := range strings.Lines(string(Must(os.ReadFile("/proc/self/maps")))) {
			var start, end uint64
			if Must(fmt.Sscanf(line, "%x-%x", &start, &end)); start-base < 1<<40 {
				last = end
			}
		}
		if trace.Stop(); i == 10 {
			first = last
		}
	}
	say("it moved up:", last > first+4<<20)
	pause()
}

// churn opens, uses and closes things of every kind that the shim keeps something for. It says what that has left behind.
func churn() {
	const warmUp, rounds = 30, 300
	server := httptest.NewServer(http.NotFoundHandler())
	store := Must(net.Listen("tcp", "127.0.0.1:0"))
	session := Must(net.Dial("tcp", store.Addr().String()))
	go io.Copy(io.Discard, Must(store.Accept())) //nolint:errcheck // it lasts as long as the process
	Must(session.Write([]byte("\x00\x00\x00\x09\x00\x03\x00\x00\x00")))

	var files, mappings, heap int
	for i := range warmUp + rounds {
		if i == warmUp {
			files, mappings, heap = holdings()
		}
		callOnce(fmt.Sprint(server.URL, "/", i))
		sendOneDatagram()
		mapOnce(fmt.Sprint("table-", i), unix.PROT_READ, unix.MAP_SHARED)
		mapOnce(fmt.Sprint("log-", i), readWrite, unix.MAP_SHARED)
		mapOnce(fmt.Sprint("patch-", i), readWrite, unix.MAP_PRIVATE)
		Must(session.Write(postgresMessage('P', fmt.Sprintf("s%d\x00select %8000d\x00\x00\x00", i, i))))
		Must(session.Write(postgresMessage('Q', "DISCARD ALL\x00")))
	}
	filesNow, mappingsNow, heapNow := holdings()
	Assert(filesNow-files < rounds/3 && mappingsNow-mappings < rounds/3 && heapNow-heap < rounds*4000,
		"%d rounds left %d descriptors, %d mappings and %d bytes", rounds, filesNow-files, mappingsNow-mappings, heapNow-heap)
	Check(session.Close())
}

func holdings() (files, mappings, heap int) {
	runtime.GC()
	runtime.GC() // a pool keeps its objects through one
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return len(Must(os.ReadDir("/proc/self/fd"))), bytes.Count(Must(os.ReadFile("/proc/self/maps")), []byte("\n")), int(m.HeapAlloc)
}

func callOnce(url string) {
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	reply := Must(client.Get(url))
	Must(io.Copy(io.Discard, reply.Body))
	Check(reply.Body.Close())
}

func sendOneDatagram() {
	server := Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer server.Close()
	client := Must(net.Dial("udp", server.LocalAddr().String()))
	defer client.Close()
	Must(client.Write([]byte("x")))
	Must(server.Read(make([]byte, 1)))
}

func mapOnce(name string, prot, kind int) {
	f := Must(os.Create(name))
	Check(f.Truncate(8 * page))
	table := touched(Must(unix.Mmap(int(f.Fd()), 0, 8*page, prot, kind)))
	Check(f.Close())
	if prot == readWrite {
		table[2*page], table[5*page] = 1, 2
	}
	Check(unix.Munmap(table))
	Check(os.Remove(name))
}

func postgresMessage(kind byte, body string) []byte {
	size := 4 + len(body)
	return append([]byte{kind, 0, 0, byte(size >> 8), byte(size)}, body...)
}
