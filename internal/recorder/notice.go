package recorder

import (
	"context"
	"crypto/tls"
	"errors"

	"reprise.dev/reprise/internal/fleettime"
	"reprise.dev/reprise/internal/recorder/client"
	"reprise.dev/reprise/internal/roster"
)

// withStartNotices returns a listener's settings that also take start notices. The handshake goes on only
// once the notice is stored, so its first byte is the answer: a ServerHello's, or else an alert's.
func (r *recorder) withStartNotices(secure *tls.Config) *tls.Config {
	listening, answering := secure.Clone(), secure.Clone()
	answering.NextProtos = nil
	listening.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if !client.IsStartNotice(hello) {
			return nil, nil //nolint:nilnil // this is how package tls is told to change nothing
		}
		host, farewell, err := client.ReadStartNotice(hello, secure.ClientCAs, r.Config.Revoked, r.cluster.Name)
		if err != nil {
			return nil, err
		}
		return answering, r.noteStart(hello.Context(), host, farewell)
	}
	return listening
}

func (r *recorder) noteStart(ctx context.Context, host string, farewell int64) error {
	ctx, cancel := context.WithTimeout(ctx, rosterTimeout)
	defer cancel()
	now, err := r.cluster.AgreedNow(ctx)
	if err != nil {
		return err
	}
	if farewell > now+fleettime.MaxAhead.Microseconds() {
		return errors.New("the farewell is in the future")
	}
	r.Log.Warn("a service is starting on a host whose agent has stopped; start that agent", "host", host)
	_, err = r.awaitChange(ctx, func(ro roster.Roster) roster.Roster { return ro.Started(host, farewell, now) })
	return err
}
