package main

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"runtime"
	"runtime/trace"
	"strconv"
	"strings"
	"time"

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

// churn opens, uses and closes things of every kind that the shim keeps something for, and fails if that leaves anything behind.
// CHURN_FOR, a duration, makes it go on for that long, at ten rounds a second, and say what it holds as it goes.
func churn() {
	const warmUp, rounds = 30, 300
	round := churner()
	for i := range warmUp {
		round(i)
	}
	before := holdings()
	for i := range rounds {
		round(warmUp + i)
	}
	after := holdings()
	Assert(after.files-before.files < rounds/3 && after.mappings-before.mappings < rounds/3 && after.heap-before.heap < rounds*1000,
		"%d rounds went from %+v to %+v", rounds, before, after)

	length, _ := time.ParseDuration(os.Getenv("CHURN_FOR")) // none, if it is not set
	for i, began := warmUp+rounds, time.Now(); time.Since(began) < length; i++ {
		round(i)
		time.Sleep(100 * time.Millisecond)
		if i%rounds == 0 {
			fmt.Printf("%v %+v\n", time.Since(began).Round(time.Second), holdings())
		}
	}
}

// churner returns a function that makes one round.
func churner() func(int) {
	plain, secure := httptest.NewServer(http.NotFoundHandler()), httptest.NewUnstartedServer(http.NotFoundHandler())
	secure.EnableHTTP2 = true
	secure.StartTLS()
	store := Must(net.Listen("tcp", "127.0.0.1:0"))
	session := Must(net.Dial("tcp", store.Addr().String()))
	go io.Copy(io.Discard, Must(store.Accept())) //nolint:errcheck // it lasts as long as the process
	Must(session.Write([]byte("\x00\x00\x00\x09\x00\x03\x00\x00\x00")))
	return func(i int) {
		callOnce(plain, i)
		callOnce(secure, i)
		sendOneDatagram()
		listenOnce("tcp", "127.0.0.1:0")
		listenOnce("unix", fmt.Sprint("socket-", i))
		pipeOnce()
		mapOnce(fmt.Sprint("table-", i), unix.PROT_READ, unix.MAP_SHARED)
		mapOnce(fmt.Sprint("log-", i), readWrite, unix.MAP_SHARED)
		mapOnce(fmt.Sprint("patch-", i), readWrite, unix.MAP_PRIVATE)
		Check(unix.Munmap(readPages(Must(unix.Mmap(-1, 0, 8*page, readWrite, unix.MAP_PRIVATE|unix.MAP_ANON)))))
		Must(session.Write(postgresMessage('P', fmt.Sprintf("s%d\x00select %8000d\x00\x00\x00", i, i))))
		Must(session.Write(postgresMessage('Q', "DISCARD ALL\x00")))
		if i%10 == 0 {
			Check(exec.Command("/bin/true").Run())
		}
	}
}

// held is what the process holds. The sizes are in bytes: of Go's live heap, and of all private memory, which has the driver's.
type held struct{ files, mappings, threads, heap, private int }

func holdings() held {
	runtime.GC()
	runtime.GC() // a pool keeps its objects through one
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	h := held{heap: int(m.HeapAlloc)}
	h.files, h.threads = len(Must(os.ReadDir("/proc/self/fd"))), len(Must(os.ReadDir("/proc/self/task")))
	h.mappings = bytes.Count(Must(os.ReadFile("/proc/self/maps")), []byte("\n"))
	_, status, _ := strings.Cut(string(Must(os.ReadFile("/proc/self/status"))), "RssAnon:")
	Must(fmt.Sscan(status, &h.private))
	h.private <<= 10
	return h
}

func callOnce(server *httptest.Server, i int) {
	reply := Must(server.Client().Get(fmt.Sprint(server.URL, "/", i)))
	Must(io.Copy(io.Discard, reply.Body))
	Check(reply.Body.Close())
	server.Client().CloseIdleConnections()
}

func listenOnce(network, address string) {
	listener := Must(net.Listen(network, address))
	defer listener.Close()
	client := Must(net.Dial(network, listener.Addr().String()))
	defer client.Close()
	server := Must(listener.Accept())
	defer server.Close()
	Must(client.Write([]byte("x")))
	Must(server.Read(make([]byte, 1)))
}

func pipeOnce() {
	r, w, err := os.Pipe()
	Check(err)
	defer r.Close()
	defer w.Close()
	Must(w.WriteString("x"))
	Must(r.Read(make([]byte, 1)))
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
	table := readPages(Must(unix.Mmap(int(f.Fd()), 0, 8*page, prot, kind)))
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

// readPages is touched, less the list that grows.
func readPages(b []byte) []byte {
	crc32.ChecksumIEEE(b)
	return b
}
