package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	. "example.com/programs/program"
)

// answer replies to each datagram, until ctx is done.
func answer(ctx context.Context, c net.PacketConn, reply func([]byte) []byte) {
	Announce(c.LocalAddr().String())
	context.AfterFunc(ctx, func() { Check(c.Close()) })
	buf := make([]byte, 1<<16)
	for {
		n, from, err := c.ReadFrom(buf)
		if ctx.Err() != nil {
			return
		}
		Check(err)
		_, err = c.WriteTo(reply(buf[:n]), from)
		fmt.Println(from, sum(buf[:n]), err)
	}
}

// ping checks the echoes of datagrams: empty ones, large ones, and ones that its buffer cuts short.
func ping(ctx context.Context, c net.Conn, send func([]byte) (int, error)) {
	defer c.Close()
	buf := make([]byte, 8000)
	Repeat(ctx, func(i int) {
		sent := Noise([]int{0, 1, rand.N(1400), rand.N(1400), 9000}[i%5])
		Assert(Must(send(sent)) == len(sent), "a datagram was sent in part")
		Check(c.SetReadDeadline(time.Now().Add(time.Minute)))
		got := buf[:Must(c.Read(buf))]
		Assert(bytes.Equal(got, sent[:min(len(sent), len(buf))]), "sent %s and got %s", sum(sent), sum(got))
		fmt.Println(c.LocalAddr(), sum(got))
	})
}

func udpServer(ctx context.Context) {
	answer(ctx, Must(net.ListenPacket("udp", "127.0.0.1:0")), bytes.Clone)
}

// udpClient sends by write, by sendto and by sendmsg.
func udpClient(ctx context.Context) {
	server := Must(net.ResolveUDPAddr("udp", Address()))
	Together(3, func(id int) {
		if id == 0 {
			c := Must(net.DialUDP("udp", nil, server))
			ping(ctx, c, c.Write)
			return
		}
		c := Must(net.ListenUDP("udp", &net.UDPAddr{IP: server.IP}))
		ping(ctx, c, func(b []byte) (int, error) {
			if id == 1 {
				return c.WriteToUDP(b, server)
			}
			n, _, err := c.WriteMsgUDP(b, nil, server)
			return n, err
		})
	})
}

func unixgramServer(ctx context.Context) {
	answer(ctx, Must(net.ListenPacket("unixgram", "socket")), bytes.Clone)
}

func unixgramClient(ctx context.Context) {
	Together(3, func(id int) {
		self := &net.UnixAddr{Name: fmt.Sprint("client", id)}
		c := Must(net.DialUnix("unixgram", self, &net.UnixAddr{Name: Address()}))
		ping(ctx, c, c.Write)
		Check(os.Remove(self.Name))
	})
}

// dnsServer gives every name but one a few random addresses.
func dnsServer(ctx context.Context) {
	answer(ctx, Must(net.ListenPacket("udp", "127.0.0.1:0")), func(query []byte) []byte {
		var m dnsmessage.Message
		Check(m.Unpack(query))
		m.Response, m.Authoritative, m.Additionals = true, true, nil
		switch q := m.Questions[0]; {
		case q.Name.String() == "missing.test.":
			m.RCode = dnsmessage.RCodeNameError
		case q.Type == dnsmessage.TypeA:
			for range 3 {
				m.Answers = append(m.Answers, dnsmessage.Resource{
					Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class},
					Body:   &dnsmessage.AResource{A: [4]byte{127, 0, 1, byte(rand.N(256))}},
				})
			}
		}
		return Must(m.Pack())
	})
}

func dnsClient(ctx context.Context) {
	resolver := net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("udp", Address())
	}}
	Load(ctx, func(id, i int) {
		found := Must(resolver.LookupHost(context.Background(), fmt.Sprintf("host%d.test.", i)))
		Assert(len(found) == 3, "found %v", found)
		_, err := resolver.LookupHost(context.Background(), "missing.test.")
		failure, ok := errors.AsType[*net.DNSError](err)
		Assert(ok && failure.IsNotFound, "a missing name gave %v", err)
		fmt.Println(id, found, Must(net.LookupHost("localhost")), len(Must(net.InterfaceAddrs())))
		time.Sleep(10 * time.Millisecond)
	})
}
