package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"strings"

	. "example.com/programs/program"
)

// usesPorts opens and closes sockets as its input says, and prints each line once it is done.
func usesPorts(context.Context) {
	open := map[string]io.Closer{}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); fmt.Println(lines.Text()) {
		switch verb, rest, _ := strings.Cut(lines.Text(), " "); verb {
		case "close":
			_ = open[rest].Close()
		case "listen":
			open[verb] = Must(net.Listen("tcp", rest))
		case "bind":
			open[verb] = Must(net.ListenPacket("udp", rest))
		case "accept":
			open[verb] = Must(open["listen"].(net.Listener).Accept())
		case "copy":
			open[verb] = Must(open["listen"].(*net.TCPListener).File())
		case "tcp", "udp":
			open[verb] = Must(net.Dial(verb, rest))
		}
	}
}
