package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"strings"
	"time"

	. "example.com/programs/program"
)

// packets passes packets that are large, that queue, that do not fit their reads, and that are empty.
func packets() {
	b := make([]byte, 256<<10)
	for _, network := range []string{"unix", "unixpacket"} {
		client, server := pair(network)
		write(client, "who")
		n, _, flags, from, err := server.(*net.UnixConn).ReadMsgUnix(b, nil)
		fmt.Println(n, flags, from, err)
	}
	for _, odd := range []string{"", "too long", strings.Repeat("x", 150<<10)} {
		client, server := pair("unixpacket")
		for _, room := range []int{3, len(b)} {
			write(client, "one")
			write(client, odd)
			write(client, "whole")
			for _, size := range []int{3, room} {
				n, err := server.Read(b[:size])
				fmt.Printf("read %.20q %d %v\n", b[:n], n, err)
			}
			read(server)
		}
	}
}

// packetServer prints the two packets of each connection, and echoes the first.
func packetServer(ctx context.Context) {
	l := listen("unixpacket")
	defer Listen().Close() // which starts the client
	context.AfterFunc(ctx, func() { os.Exit(0) })
	for b := make([]byte, 128<<10); ; {
		c := Must(l.Accept())
		first := string(b[:Must(c.Read(b))])
		fmt.Println(first, Must(c.Read(b)))
		Must(c.Write([]byte(first)))
		Check(c.Close())
	}
}

func packetClient(context.Context) {
	for i := range 30 {
		c := Must(net.Dial("unixpacket", "socket"))
		Must(fmt.Fprint(c, "call ", i))
		Must(c.Write(make([]byte, 100_000)))
		read(c)
		Check(c.Close())
		time.Sleep(10 * time.Millisecond)
	}
}
