// Sharedport serves HTTP and echoes datagrams on a port with SO_REUSEPORT, or calls that port and prints each outcome.
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"syscall"
	"time"
)

func main() {
	switch role, address := os.Args[1], os.Args[2]; role {
	case "server":
		serve(address, os.Args[3])
	case "client":
		call(address)
	case "manual":
		callByHand(address)
	case "pinger":
		ping(address)
	}
}

// serve opens more sockets than an address has entries, and closes the first.
func serve(address, name string) {
	config := net.ListenConfig{Control: sharePort}
	var listeners []net.Listener
	for range 6 {
		listener, err := config.Listen(context.Background(), "tcp", address)
		check(err)
		listeners = append(listeners, listener)
	}
	check(listeners[0].Close())
	for _, listener := range listeners[1:] {
		go func() {
			check(http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Server", name) })))
		}()
	}
	socket, err := config.ListenPacket(context.Background(), "udp", address)
	check(err)
	fmt.Println("ready")
	for b := make([]byte, 100); ; {
		_, from, err := socket.ReadFrom(b)
		check(err)
		_, err = socket.WriteTo([]byte(name), from)
		check(err)
	}
}

// call makes a connection for each request, so that every server gets some.
func call(address string) {
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	for range time.Tick(20 * time.Millisecond) {
		if response, err := client.Get("http://" + address); err == nil {
			fmt.Printf("%d%s\n", response.StatusCode, response.Header.Get("Server"))
			response.Body.Close()
		}
	}
}

// callByHand is call without net/http's client, so its requests have no tag in their headers.
func callByHand(address string) {
	for range time.Tick(20 * time.Millisecond) {
		c, err := net.Dial("tcp", address)
		if err != nil {
			continue
		}
		fmt.Fprint(c, "GET / HTTP/1.0\r\n\r\n")
		if response, err := http.ReadResponse(bufio.NewReader(c), nil); err == nil {
			fmt.Printf("%d%s\n", response.StatusCode, response.Header.Get("Server"))
			response.Body.Close()
		}
		c.Close()
	}
}

// ping prints who answers each datagram. It does not wait for one answer before it sends the next.
func ping(address string) {
	for range time.Tick(20 * time.Millisecond) {
		c, err := net.Dial("udp", address)
		check(err)
		go func() {
			defer c.Close()
			check(c.SetDeadline(time.Now().Add(time.Second)))
			b := make([]byte, 100)
			_, _ = c.Write([]byte("ping")) // the read fails too
			if n, err := c.Read(b); err == nil {
				fmt.Println(string(b[:n]))
			} else {
				fmt.Println("lost")
			}
		}()
	}
}

func sharePort(_, _ string, c syscall.RawConn) error {
	const reusePort = 15
	return c.Control(func(fd uintptr) { check(syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, reusePort, 1)) })
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
