// Spare calls itself. When a call times out, it says so over two connections that are otherwise idle:
// one that carried a greeting at the start, and one that has carried nothing. With the argument listen, it is their other end.
package main

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"time"

	. "example.com/programs/program"
)

func listen() {
	for listener := Listen(); ; {
		c := Must(listener.Accept())
		go func() {
			for lines := bufio.NewScanner(c); lines.Scan(); {
				fmt.Println("heard", lines.Text())
			}
		}()
	}
}

func main() {
	if os.Args[len(os.Args)-1] == "listen" {
		listen()
	}
	greeted, unused := Must(net.Dial("tcp", Address())), Must(net.Dial("tcp", Address()))
	Must(io.WriteString(greeted, "hello\n"))

	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	client := http.Client{Timeout: 200 * time.Millisecond}
	for n := 0; ; n++ {
		time.Sleep(30 * time.Millisecond)
		if reply, err := client.Get(fmt.Sprint(server.URL, "/", n)); err == nil {
			Check(reply.Body.Close())
		} else {
			Must(fmt.Fprintf(greeted, "greeted /%d\n", n))
			Must(fmt.Fprintf(unused, "unused /%d\n", n))
		}
		fmt.Println("called", n)
	}
}
