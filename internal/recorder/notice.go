package recorder

import (
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"time"

	"reprise.dev/reprise/internal/fleettime"
	"reprise.dev/reprise/internal/recorder/api"
	"reprise.dev/reprise/internal/recorder/client"
	"reprise.dev/reprise/internal/roster"
	"reprise.dev/reprise/internal/seal"
)

// withStartNotices returns a listener's settings that also take start notices. The handshake goes on only
// once the notice is stored, so its first byte is the answer: a ServerHello's, or else an alert's.
func (r *recorder) withStartNotices(secure *tls.Config, secret uint64) *tls.Config {
	listening, answering := secure.Clone(), secure.Clone()
	answering.NextProtos = nil
	listening.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if !client.IsNotice(hello) {
			return nil, nil //nolint:nilnil // this is how package tls is told to change nothing
		}
		n, err := client.ReadNotice(hello, secure.ClientCAs, r.Config.Revoked, secret, r.cluster.Name)
		if err != nil {
			return nil, err
		}
		if n.Running {
			return answering, r.noteRunning(hello.Context(), n)
		}
		address, _, _ := net.SplitHostPort(hello.Conn.RemoteAddr().String()) // a TCP address always has both
		return answering, r.noteStart(hello.Context(), n.Host, address, n.Time)
	}
	return listening
}

func (r *recorder) noteStart(ctx context.Context, host, address string, farewell int64) error {
	m, ifRemoved := r.lastManifest(), farewell < 0
	if ifRemoved {
		if farewell = -farewell; m.Roster.Awaits(host) || !m.Roster.Knows(host) {
			return nil
		}
	}
	ctx, cancel := context.WithTimeout(ctx, rosterTimeout)
	defer cancel()
	now, err := r.cluster.AgreedNow(ctx)
	if err != nil {
		return err
	}
	if farewell > now+fleettime.MaxAhead.Microseconds() {
		return errors.New("the farewell is in the future")
	}
	// Anyone who has seen a notice can send it again, so one is void once its agent has been back.
	r.Log.Warn("a service runs on a host whose agent has stopped or cannot reach the recorders; start or reconnect that agent", "host", host)
	_, err = r.awaitChange(ctx, func(ro roster.Roster) roster.Roster {
		switch old, replaced := ro.ReplacedAt(host, address, farewell); {
		case ifRemoved:
			if !ro.Awaits(host) && ro.Knows(host) && m.Stored[host] <= farewell {
				return ro.Started(host, farewell, now)
			}
		case replaced && m.Chains[roster.Key(host, old.ID)] <= farewell:
			return ro.StartedAt(host, address, farewell, now)
		case !replaced && m.Stored[host] <= farewell:
			return ro.Started(host, farewell, now)
		}
		return ro
	})
	return err
}

// noteRunning stores a running or a standing notice. Several hosts pass on each of the first, and each of a host's
// services sends the second, so one that adds less than a second, and no earlier start, is answered at once.
func (r *recorder) noteRunning(ctx context.Context, n client.Notice) error {
	stored, _ := r.running.Load(n.Host)
	last, _ := stored.(client.Notice)
	if last.Incarnation == n.Incarnation && n.Began >= last.Began && n.Time < last.Time+time.Second.Microseconds() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, rosterTimeout)
	defer cancel()
	now, err := r.cluster.AgreedNow(ctx)
	if err != nil {
		return err
	}
	if n.Time > now+fleettime.MaxAhead.Microseconds() {
		return errors.New("the notice is from the future")
	}
	_, err = r.awaitChange(ctx, func(ro roster.Roster) roster.Roster { return ro.StillRuns(n.Host, n.Incarnation, n.Began, n.Time, now) })
	if err != nil {
		return err
	}
	r.running.Store(n.Host, n)
	if n.Time-last.Time > (5 * time.Minute).Microseconds() {
		r.Log.Warn("a service runs on a host whose agent has stopped or cannot reach the recorders; start or reconnect that agent", "host", n.Host)
	}
	return nil
}

// lastManifest returns the last manifest on this disk, or an empty one.
func (r *recorder) lastManifest() (m seal.Manifest) {
	last, err := r.disk.List(&api.ListRequest{Topic: client.TopicManifests, To: math.MaxInt64, Last: 1})
	if err == nil && len(last.Labels) > 0 {
		m, _ = seal.ParseManifest(last.Labels[0].Summary)
	}
	return m
}
