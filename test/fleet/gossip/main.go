// Gossip sends datagrams to random peers, and keeps a vector clock of its own. Each line that it
// prints is one event and its clock, which owes nothing to Reprise.
//
//	gossip INDEX ADDRESS...
package main

import (
	"encoding/json"
	"log"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"strconv"
	"time"
)

func main() {
	me, addresses := must(strconv.Atoi(os.Args[1])), os.Args[2:]
	conn := must(net.ListenPacket("udp", addresses[me])).(*net.UDPConn)
	clock, heard, buffer := make([]int, len(addresses)), []int{}, make([]byte, 1024)
	tick := func() []byte {
		clock[me]++
		line := append(must(json.Marshal(clock)), '\n')
		must(os.Stdout.Write(line))
		return line
	}
	for next := time.Now(); ; {
		must(0, conn.SetReadDeadline(next))
		if n, err := conn.Read(buffer); err == nil {
			must(0, json.Unmarshal(buffer[:n], &heard))
			for i := range clock {
				clock[i] = max(clock[i], heard[i])
			}
			tick()
		} else {
			must(conn.WriteToUDPAddrPort(tick(), netip.MustParseAddrPort(addresses[rand.N(len(addresses))])))
			next = time.Now().Add(rand.N(100 * time.Millisecond))
		}
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
