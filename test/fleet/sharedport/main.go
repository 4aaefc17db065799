// Sharedport serves HTTP on a port with SO_REUSEPORT, or calls it and prints each status.
package main

import (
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
	role, address := os.Args[1], os.Args[2]
	if role == "server" {
		config := net.ListenConfig{Control: sharePort}
		listener, err := config.Listen(context.Background(), "tcp", address)
		if err != nil {
			log.Fatal(err)
		}
		log.Fatal(http.Serve(listener, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})))
	}
	for range time.Tick(100 * time.Millisecond) {
		if response, err := http.Get("http://" + address); err == nil {
			fmt.Println(response.StatusCode)
			response.Body.Close()
		}
	}
}

func sharePort(_, _ string, c syscall.RawConn) error {
	const reusePort = 15
	return c.Control(func(fd uintptr) {
		if err := syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, reusePort, 1); err != nil {
			log.Fatal(err)
		}
	})
}
