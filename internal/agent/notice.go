package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strconv"
	"sync"
	"time"

	"reprise.dev/reprise/internal/hostdir"
	"reprise.dev/reprise/internal/recorder/client"
	"reprise.dev/reprise/internal/shim/abi"
)

// A departure keeps a join that ends late from removing the start notice of the farewell that followed it.
type departure struct {
	mu    sync.Mutex
	begun bool
}

// leaveStartNotice makes sure that the recorders hear of any service that starts after a farewell.
func (a *agent) leaveStartNotice(ctx context.Context, farewell int64) error {
	a.departure.mu.Lock()
	defer a.departure.mu.Unlock()
	a.departure.begun = true
	if a.Config.Network != nil { // a simulation has no sockets
		return nil
	}
	secure, err := a.Config.Keys.AgentTLS(a.Host)
	if err != nil {
		return err
	}
	message, err := client.StartNotice(secure, a.Cluster, farewell)
	if err != nil {
		return err
	}
	recorders, lookUpErr := a.recorderAddresses(ctx, a.Cluster)
	err = hostdir.PutStartNotice(a.HostDir, recorders, message)
	if err != nil || len(recorders) == 0 || hostdir.HasStarted(a.HostDir) { // no service will send it, so the host must not leave
		err = errors.Join(err, sendStartNotice(ctx, recorders, message))
	}
	return errors.Join(lookUpErr, err)
}

// dropStartNotice is for when the host is on the roster again.
func (a *agent) dropStartNotice() {
	a.departure.mu.Lock()
	defer a.departure.mu.Unlock()
	if !a.departure.begun {
		a.troubles.note("removing the start notice", hostdir.RemoveStartNotice(a.HostDir))
	}
}

// recorderAddresses looks up a cluster's recorders, which a starting service cannot do.
func (a *agent) recorderAddresses(ctx context.Context, name string) (addresses []netip.AddrPort, failures error) {
	cluster, _, err := a.Config.Cluster(name)
	if err != nil {
		return nil, err
	}
	for _, r := range cluster.Recorders {
		host, port, _ := net.SplitHostPort(r.AddressFrom(a.Cluster)) // the config was checked
		number, portErr := strconv.ParseUint(port, 10, 16)
		ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
		if err := errors.Join(portErr, err); err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		addresses = append(addresses, netip.AddrPortFrom(ips[0].Unmap(), uint16(number)))
	}
	return addresses, failures
}

var errNoAnswer = errors.New("no recorder answers")

// sendStartNotice does what a starting service would, but asks one recorder at a time.
func sendStartNotice(ctx context.Context, recorders []netip.AddrPort, message []byte) error {
	const toConnect, toAnswer = time.Second, 4 * time.Second
	dialer := net.Dialer{Timeout: toConnect}
	failure := errNoAnswer
	for _, address := range recorders {
		conn, err := dialer.DialContext(ctx, "tcp", address.String())
		if err != nil {
			continue
		}
		var answer [1]byte
		_ = conn.SetDeadline(time.Now().Add(toAnswer)) // any failure leaves no answer
		_, _ = conn.Write(message)
		_, _ = io.ReadFull(conn, answer[:])
		_ = conn.Close()
		if answer[0] == abi.StartNoticeTaken {
			return nil
		} else if answer[0] != 0 {
			failure = errors.New("the notice was refused")
		}
	}
	return fmt.Errorf("no recorder could be told that the host must stay on the roster: %w", failure)
}
