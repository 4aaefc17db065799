package main

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A sender posts 512 bytes to the echo service again and again. Go's own client costs more than that service does, and is
// late by milliseconds under load. So this one spins on a thread of its own, and uses epoll directly.
type sender struct {
	to    unix.SockaddrInet4
	epoll int
	conns []*senderConn
	idle  []*senderConn
}

type senderConn struct {
	fd        int
	body      []byte
	requests  [2][]byte // that only echoes; and that computes
	due       time.Time // of the request that is under way
	reply     []byte
	connected bool
}

// A load is what is sent for some time. Arrivals are Poisson, and latency counts from when each was due.
type load struct {
	length    time.Duration
	rate      float64 // requests a second; if 0, each connection sends its next as soon as it has a reply
	computing float64 // the share of them that compute
	dials     bool    // each has a new connection, which stays open
}

// newSender returns once each connection has had a reply. The caller must call close, even after an error.
func newSender(address netip.AddrPort, connections int) (s *sender, err error) {
	s = &sender{to: unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}}
	if s.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return s, err
	}
	for len(s.conns) < connections && err == nil {
		_, err = s.send(load{length: 20 * time.Millisecond, rate: 1000, dials: true})
	}
	return s, err
}

func (s *sender) close() {
	for _, c := range s.conns {
		_ = unix.Close(c.fd) // every reply has been read
	}
	_ = unix.Close(s.epoll) // it holds no data
}

func (s *sender) dial() (*senderConn, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	c := &senderConn{fd: fd, body: make([]byte, 512), reply: make([]byte, 0, 1024)}
	for i := range c.body {
		c.body[i] = byte('a' + rand.IntN(26))
	}
	for i, path := range []string{"/echo", "/compute"} {
		c.requests[i] = fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: echo\r\nContent-Type: text/plain\r\nContent-Length: %d\r\n\r\n%s", path, len(c.body), c.body)
	}
	s.conns = append(s.conns, c)
	if err := unix.Connect(fd, &s.to); err != nil && err != unix.EINPROGRESS {
		return nil, err
	}
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLET, Fd: int32(len(s.conns) - 1)}
	return c, unix.EpollCtl(s.epoll, unix.EPOLL_CTL_ADD, fd, &event)
}

// send returns the latency of each request in ms, once all have been answered.
func (s *sender) send(l load) ([]float64, error) {
	const patience, perTurn = 30 * time.Second, 32
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	took := make([]float64, 0, int(max(l.rate, 1e5)*l.length.Seconds()*1.1))
	next, sent := time.Now(), 0
	end := next.Add(l.length)
	for events := make([]unix.EpollEvent, 64); next.Before(end) || len(took) < sent; {
		now := time.Now()
		if l.rate == 0 {
			next = now
		}
		for i := 0; i < perTurn && next.Before(end) && !next.After(now) && (l.dials || len(s.idle) > 0); i++ {
			if err := s.begin(l, next); err != nil {
				return nil, err
			}
			sent++
			if l.rate != 0 {
				next = next.Add(time.Duration(rand.ExpFloat64() / l.rate * float64(time.Second)))
			}
		}
		n, err := unix.EpollWait(s.epoll, events, 0)
		if err != nil && err != unix.EINTR || now.Sub(end) > patience {
			return nil, errors.Join(fmt.Errorf("%d requests got no answer", sent-len(took)), err)
		}
		for _, e := range events[:max(n, 0)] {
			c := s.conns[e.Fd]
			if answered, err := c.advance(e.Events); err != nil {
				return nil, err
			} else if answered {
				took, s.idle = append(took, time.Since(c.due).Seconds()*1000), append(s.idle, c)
			}
		}
	}
	return took, nil
}

func (s *sender) begin(l load, due time.Time) error {
	if l.dials {
		c, err := s.dial()
		if err == nil {
			c.due = due
		}
		return err
	}
	c, kind := s.idle[len(s.idle)-1], 0
	s.idle, c.due = s.idle[:len(s.idle)-1], due
	if rand.Float64() < l.computing {
		kind = 1
	}
	_, err := unix.Write(c.fd, c.requests[kind])
	return err
}

// advance acts on a connection's events, and reports whether its reply is whole. A wrong one is an error.
func (c *senderConn) advance(events uint32) (answered bool, err error) {
	if !c.connected {
		c.connected = true
		_, err = unix.Write(c.fd, c.requests[0])
		return false, err
	}
	if events&unix.EPOLLIN == 0 {
		return false, nil
	}
	n, err := unix.Read(c.fd, c.reply[len(c.reply):cap(c.reply)])
	if err == unix.EAGAIN {
		return false, nil
	} else if n <= 0 {
		return false, errors.Join(errors.New("a connection ended"), err)
	}
	c.reply = c.reply[:len(c.reply)+n]
	_, body, _ := bytes.Cut(c.reply, []byte("\r\n\r\n"))
	if len(body) < len(c.body) {
		return false, nil
	}
	if !bytes.Equal(body, c.body) {
		return false, fmt.Errorf("the echo was %q", c.reply)
	}
	c.reply = c.reply[:0]
	return true, nil
}

func percentiles(took []float64) latency {
	slices.Sort(took)
	n := len(took)
	return latency{P50: took[n/2], P99: took[n*99/100], P999: took[n*999/1000], Max: took[n-1]}
}
