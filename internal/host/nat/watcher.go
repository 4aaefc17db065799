package nat

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"sync"

	"github.com/mdlayher/netlink"
	"github.com/ti-mo/conntrack"
	"golang.org/x/sys/unix"
)

// A Watcher keeps a Table of its own network namespace. It needs CAP_NET_ADMIN there, and changes nothing.
// It is safe for concurrent use.
type Watcher struct {
	now func() int64

	mu      sync.Mutex
	table   Table
	events  int   // a netlink socket, or -1
	retry   int64 // when next to try to open it
	warned  bool  // a failure to open it has been returned, and it has not been opened since
	trimmed int64 // the last time that was given to the table's Forget
}

const (
	retryEvery = 10_000_000 // µs
	trimEvery  = 10_000_000 // µs
	// eventBuffer is room for about 50,000 events. The kernel uses it only while they are unread.
	eventBuffer = 32 << 20
)

// NewWatcher returns a Watcher that begins at its first Poll. now reads the fleet's time.
func NewWatcher(now func() int64) *Watcher { return &Watcher{now: now, events: -1} }

// Poll takes the events that are queued, and must be called a few times a second. It returns an error when it has
// missed some, and then begins again. A machine that tracks nothing, or does not let this process ask, is no error.
func (w *Watcher) Poll() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	var err error
	if w.events >= 0 {
		if err = w.drain(); err != nil {
			w.stop()
		}
	}
	if now := w.now(); w.events < 0 && now >= w.retry {
		w.retry = now + retryEvery
		failure := w.start()
		if failure != nil {
			w.stop()
		}
		if !w.warned && !errors.Is(failure, os.ErrPermission) && !errors.Is(failure, os.ErrNotExist) {
			err = errors.Join(err, failure)
		}
		w.warned = failure != nil
	}
	return err
}

// Lookup is the Table's. The kernel queues an entry's event before its first packet leaves, so after a Poll it knows of all earlier traffic.
func (w *Watcher) Lookup(f Flow, since int64, open bool) []Translation {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.table.Lookup(f, since, open)
}

// Forget says that nothing will be asked about traffic before a time.
func (w *Watcher) Forget(before int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if before >= w.trimmed+trimEvery {
		w.trimmed = before
		w.table.Forget(before - 2*stampLead)
	}
}

// Close ends the watch.
func (w *Watcher) Close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stop()
}

func (w *Watcher) stop() {
	if w.events >= 0 {
		unix.Close(w.events)
	}
	w.events = -1
	w.table.Reset(0)
}

// start subscribes before it lists, so that no entry falls between the two. It reads the socket itself, since
// conntrack.Conn.Listen cannot say when it has caught up.
func (w *Watcher) start() error {
	setting, err := os.ReadFile("/proc/sys/net/netfilter/nf_conntrack_events")
	if err != nil {
		return err
	}
	if bytes.HasPrefix(setting, []byte("0")) {
		return os.ErrNotExist
	}
	if w.events, err = unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_NETFILTER); err != nil {
		return err
	}
	for _, option := range []int{unix.SO_RCVBUF, unix.SO_RCVBUFFORCE} {
		_ = unix.SetsockoptInt(w.events, unix.SOL_SOCKET, option, eventBuffer) // a smaller buffer only overflows sooner
	}
	const groups = 1<<(unix.NFNLGRP_CONNTRACK_NEW-1) | 1<<(unix.NFNLGRP_CONNTRACK_DESTROY-1)
	if err := unix.Bind(w.events, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: groups}); err != nil {
		return err
	}
	conn, err := conntrack.Dial(nil)
	if err != nil {
		return err
	}
	defer conn.Close()
	entries, err := conn.Dump(nil)
	if err != nil {
		return fmt.Errorf("listing the tracked connections: %w", err)
	}
	now := w.now() // an entry that ended during the listing may be in neither that nor the events
	w.table.Reset(now)
	for i := range entries {
		if err := w.take(&entries[i], false, now); err != nil {
			return err
		}
	}
	return w.drain()
}

func (w *Watcher) drain() error {
	for buffer := make([]byte, 8192); ; {
		n, err := unix.Read(w.events, buffer)
		if err == unix.EAGAIN {
			return nil
		}
		if err != nil {
			return fmt.Errorf("reading the tracker's events: %w", err)
		}
		var message netlink.Message
		var event conntrack.Event
		if err := errors.Join(message.UnmarshalBinary(buffer[:n]), event.Unmarshal(message)); err != nil || event.Flow == nil {
			return fmt.Errorf("an event of the tracker cannot be decoded: %w", err)
		}
		if err := w.take(event.Flow, event.Type == conntrack.EventDestroy, w.now()); err != nil {
			return err
		}
	}
}

func (w *Watcher) take(e *conntrack.Flow, ended bool, now int64) error {
	asked, reply := e.TupleOrig, e.TupleReply
	if p := asked.Proto.Protocol; p != unix.IPPROTO_TCP && p != unix.IPPROTO_UDP {
		return nil
	}
	f := Flow{
		UDP:  asked.Proto.Protocol == unix.IPPROTO_UDP,
		From: netip.AddrPortFrom(asked.IP.SourceAddress, asked.Proto.SourcePort),
		To:   netip.AddrPortFrom(asked.IP.DestinationAddress, asked.Proto.DestinationPort),
	}
	if ended {
		w.table.End(e.ID, f, now)
	} else if !w.table.Add(e.ID, f, netip.AddrPortFrom(reply.IP.SourceAddress, reply.Proto.SourcePort), now) {
		return fmt.Errorf("the machine has over %d tracked connections", maxEntries)
	}
	return nil
}
