package agent

import (
	"bytes"
	"cmp"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostdir"
	"reprise.dev/reprise/internal/recorder/client"
)

// A host that is new, has left or was removed may reach its services' peers and no recorder. No seal awaits it. So
// while it runs services and has yet to join, its agent sends a start notice to the machines that it has
// traffic with, at the first companion port, and to its own machine at a Unix socket. An agent there passes the
// notice on to the recorders, which check the host's signature. The datagram is encrypted under a key that
// every agent of the fleet has:
//
//	nonce | sealed(cluster | 0 | start notice)

const (
	// relayEvery spaces the rounds of datagrams, of which there are at most mostRelays in each.
	relayEvery = 250 * time.Millisecond
	mostRelays = 128
	// relayAgain is how long an agent ignores a notice that it has passed on, and relayRetry one that it could not.
	relayAgain, relayRetry = 5 * time.Second, time.Second
	// mostRelaying bounds the notices that are being passed on at once.
	mostRelaying = 64
)

// relaysFar reports whether there are other machines, and a port to spare.
func (a *agent) relaysFar() bool {
	return timeToSpread(a.Config) != 0 && a.Config.CompanionPorts.First < a.Config.CompanionPorts.Last
}

// relaySocket is the abstract name at which one of the fleet's agents on a machine takes notices.
func (a *agent) relaySocket() string {
	fleetKey, _ := a.Config.Keys.FleetKey() // relayCipher reports a failure
	name := sha256.Sum256(append(fleetKey[:], "relay socket"...))
	return "@reprise-relay-" + hex.EncodeToString(name[:8])
}

func (a *agent) relayCipher() (cipher.AEAD, error) {
	fleetKey, err := a.Config.Keys.FleetKey()
	if err != nil {
		return nil, err
	}
	key := sha256.Sum256(append(fleetKey[:], "relayed start notices"...))
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// askForRelay does nothing more once the host has joined. Last is its last summary from before this agent started, or
// nil. A host that said no farewell in it is awaited already unless it was removed, so its notice is only against that.
func (a *agent) askForRelay(ctx context.Context, last *format.Summary) {
	var farewell int64
	switch {
	case a.Config.Network != nil:
		return
	case last != nil && last.Farewell:
		farewell = last.Time
	case last != nil:
		farewell = -last.Time
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var datagram []byte
	every(ctx, relayEvery, func() {
		if a.hasJoined.Load() {
			stop()
			return
		}
		since, _ := hostdir.RunningSince(a.HostDir, a.ServiceUsers...) // noteEarly reports a failure
		if since == 0 && (farewell >= 0 || !hostdir.HasServices(a.HostDir)) {
			return
		}
		var err error
		if datagram == nil {
			datagram, err = a.relayDatagram(farewell)
		}
		if err == nil {
			sendLocally(datagram, a.relaySocket())
		}
		if err == nil && a.relaysFar() {
			err = sendToAll(datagram, nearbyPeers(), uint16(a.Config.CompanionPorts.First))
		}
		a.troubles.note("telling other hosts that services run here", err)
	})
}

func (a *agent) relayDatagram(farewell int64) ([]byte, error) {
	secure, err := a.Config.Keys.AgentTLS(a.Host)
	if err != nil {
		return nil, err
	}
	notice, err := client.StartNotice(secure, a.Cluster, farewell)
	if err != nil {
		return nil, err
	}
	return a.sealNotice(notice)
}

func (a *agent) sealNotice(notice []byte) ([]byte, error) {
	aead, err := a.relayCipher()
	if err != nil {
		return nil, err
	}
	return aead.Seal(nil, nil, slices.Concat([]byte(a.Cluster), []byte{0}, notice), nil), nil
}

// sendLocally ignores a failure, since most machines have no other agent.
func sendLocally(datagram []byte, socket string) {
	if conn, err := net.Dial("unixgram", socket); err == nil {
		_ = conn.SetWriteDeadline(time.Now().Add(relayEvery))
		_, _ = conn.Write(datagram)
		_ = conn.Close()
	}
}

func sendToAll(datagram []byte, peers []netip.Addr, port uint16) error {
	conn, err := net.ListenUDP("udp", nil)
	if err != nil {
		return err
	}
	_ = conn.SetWriteDeadline(time.Now().Add(relayEvery)) // it is open
	for _, ip := range peers {
		_, _ = conn.WriteToUDPAddrPort(datagram, netip.AddrPortFrom(ip, port)) // most peers are not the fleet's
	}
	return conn.Close()
}

// nearbyPeers lists some of the machines with which this one has traffic: the far ends of its sockets, and
// its neighbours on a link. Only those on its own networks or at private addresses are listed, so that
// nothing is sent to a service's clients on the internet.
func nearbyPeers() []netip.Addr {
	found := map[netip.Addr]bool{}
	for _, table := range []string{"tcp", "tcp6", "udp", "udp6", "arp"} {
		text, _ := os.ReadFile("/proc/net/" + table) // a machine may lack IPv6
		for line := range strings.Lines(string(text)) {
			found[peerInTable(table, strings.Fields(line))] = true
		}
	}
	networks := []netip.Prefix{netip.MustParsePrefix("100.64.0.0/10")} // shared address space, which clouds use as private
	own, _ := net.InterfaceAddrs()                                     // failing that, private addresses are left
	for _, address := range own {
		if prefix, err := netip.ParsePrefix(address.String()); err == nil {
			networks = append(networks, prefix)
		}
	}
	maps.DeleteFunc(found, func(ip netip.Addr, _ bool) bool {
		return !ip.IsGlobalUnicast() || !ip.IsPrivate() && !slices.ContainsFunc(networks, func(p netip.Prefix) bool { return p.Contains(ip) })
	})
	peers := slices.Collect(maps.Keys(found)) // a map's order varies, so each round takes others
	return peers[:min(len(peers), mostRelays)]
}

// peerInTable returns the remote address on a line of one of the kernel's tables, or the zero value.
func peerInTable(table string, fields []string) (ip netip.Addr) {
	switch {
	case len(fields) < 3:
		return ip
	case table == "arp":
		ip, _ = netip.ParseAddr(fields[0]) // the heading is not one
		return ip
	}
	address, _, _ := strings.Cut(fields[2], ":")
	b, _ := hex.DecodeString(address) // likewise
	for word := range slices.Chunk(b, 4) {
		slices.Reverse(word)
	}
	ip, _ = netip.AddrFromSlice(b)
	return ip.Unmap()
}

// relayNotices passes on other hosts' start notices until ctx ends. Of several agents on a machine, one does.
func (a *agent) relayNotices(ctx context.Context) {
	aead, err := a.relayCipher()
	if a.Config.Network != nil || err != nil { // a simulation has no sockets
		return
	}
	listen := func(network, address string) {
		for ; ctx.Err() == nil; client.Sleep(ctx, time.Second) {
			if conn, err := net.ListenPacket(network, address); err == nil {
				a.relayFrom(ctx, guarded(conn), aead)
			}
		}
	}
	var listeners sync.WaitGroup
	if a.relaysFar() {
		listeners.Go(func() { listen("udp", fmt.Sprint(":", a.Config.CompanionPorts.First)) })
	}
	listen("unixgram", a.relaySocket())
	listeners.Wait()
}

// A localConn is a Unix socket that any user can send to; see hostdir.WithoutLingering.
type localConn struct {
	net.PacketConn
	raw syscall.RawConn
}

func guarded(conn net.PacketConn) net.PacketConn {
	local, ok := conn.(*net.UnixConn)
	if !ok {
		return conn
	}
	raw, err := local.SyscallConn()
	if err != nil || raw.Control(func(fd uintptr) { hostdir.RefuseFiles(int(fd)) }) != nil {
		return conn // it is closed
	}
	return localConn{conn, raw}
}

// ReadFrom gives no address.
func (c localConn) ReadFrom(b []byte) (n int, _ net.Addr, err error) {
	closed := c.raw.Read(func(fd uintptr) bool {
		hostdir.WithoutLingering(func() { n, err = syscall.Read(int(fd), b) })
		return !errors.Is(err, syscall.EAGAIN)
	})
	return max(n, 0), nil, cmp.Or(closed, err)
}

// relayFrom passes on each notice by itself, since anyone who has seen a datagram can send it again. One that
// a stranger made costs one failed decryption. It returns if none of the agent's own recorders answers, so that
// another agent of the machine can take its place.
func (a *agent) relayFrom(ctx context.Context, conn net.PacketConn, aead cipher.AEAD) {
	var relaying sync.WaitGroup
	defer relaying.Wait()
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	var mu sync.Mutex
	ignored := map[[sha256.Size]byte]time.Time{} // until when; the zero time while it is being passed on
	slots := make(chan struct{}, mostRelaying)
	for buffer := make([]byte, 4096); ; {
		n, _, err := conn.ReadFrom(buffer)
		if err != nil {
			return
		}
		plain, err := aead.Open(nil, nil, buffer[:n], nil)
		if err != nil {
			continue
		}
		id := sha256.Sum256(plain)
		mu.Lock()
		maps.DeleteFunc(ignored, func(_ [sha256.Size]byte, until time.Time) bool { return !until.IsZero() && time.Now().After(until) })
		_, repeated := ignored[id]
		if !repeated {
			ignored[id] = time.Time{}
		}
		mu.Unlock()
		if repeated {
			continue
		}
		slots <- struct{}{}
		relaying.Go(func() {
			pause := relayAgain
			cluster, notice, _ := bytes.Cut(plain, []byte{0})
			if err := a.relay(ctx, string(cluster), notice); err != nil {
				if pause = relayRetry; errors.Is(err, errNoAnswer) && string(cluster) == a.Cluster {
					_ = conn.Close() // which ends the loop
				}
			}
			mu.Lock()
			ignored[id] = time.Now().Add(pause)
			mu.Unlock()
			<-slots
		})
	}
}

func (a *agent) relay(ctx context.Context, cluster string, notice []byte) error {
	if cluster == a.Cluster && a.isCutOff() && client.IsRunningNotice(notice) { // in an outage, every host sends these
		return errNoAnswer
	}
	recorders, _ := a.recorderAddresses(ctx, cluster) // any that are found will do
	if len(recorders) == 0 {
		return nil
	}
	err := sendStartNotice(ctx, recorders, notice)
	if err != nil && ctx.Err() == nil {
		a.Log.Warn("cannot pass on another host's start notice", "error", err)
	}
	return err
}
