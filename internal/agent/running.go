package agent

import (
	"context"
	"errors"
	"time"

	"reprise.dev/reprise/internal/hostdir"
	"reprise.dev/reprise/internal/recorder/client"
)

// A host that is cut off from its recorders may be removed for its silence, or taken as replaced by another
// machine of its name. So while it runs services, its agent says so in running notices, which go the way of
// start notices; see relay.go.

const (
	// cutOffAfter is how long no report must have been taken before running notices are sent.
	cutOffAfter = 2 * reportEvery
	// runningEvery spaces the notices, each of which goes to at most runningRelays machines. It is well
	// within client.NoticeLife, so that an operator cannot remove the host between two.
	runningEvery  = 2 * time.Second
	runningRelays = 8
)

// isCutOff reports whether no quorum of recorders has lately taken the agent's report.
func (a *agent) isCutOff() bool {
	last := a.reported.Load()
	return last != nil && time.Since(*last) > cutOffAfter
}

func (a *agent) noteReported() {
	now := time.Now()
	a.reported.Store(&now)
}

// sayStillRunning sends running notices until ctx ends.
func (a *agent) sayStillRunning(ctx context.Context) {
	if a.Config.Network != nil { // a simulation has no sockets
		return
	}
	every(ctx, runningEvery, func() {
		var err error
		if a.isCutOff() && hostdir.HasServices(a.HostDir) {
			err = a.sendRunningNotice()
		}
		a.troubles.note("telling other hosts that services still run here", err)
	})
}

func (a *agent) sendRunningNotice() error {
	secure, err := a.Config.Keys.AgentTLS(a.Host)
	if err != nil {
		return err
	}
	notice, err := client.RunningNotice(secure, a.Cluster, a.incarnation, a.clock.Now())
	if err != nil {
		return err
	}
	datagram, err := a.sealNotice(notice)
	if err != nil {
		return err
	}
	if sendLocally(datagram, a.relaySocket()); !a.relaysFar() {
		return nil
	}
	peers := nearbyPeers()
	return sendToAll(datagram, peers[:min(len(peers), runningRelays)], uint16(a.Config.CompanionPorts.First))
}

// leaveStandingNotice writes the notice that services send while the agent is down. It is written again now
// and then, in case the recorders' addresses change.
func (a *agent) leaveStandingNotice(ctx context.Context) {
	const again = 10 * time.Minute
	for a.Config.Network == nil && ctx.Err() == nil { // a simulation has no sockets
		err := a.writeStandingNotice(ctx)
		if ctx.Err() != nil {
			return
		}
		if a.troubles.note("leaving a notice for services to send while the agent is down", err); err != nil {
			client.Sleep(ctx, runningEvery)
		} else {
			client.Sleep(ctx, again)
		}
	}
}

func (a *agent) writeStandingNotice(ctx context.Context) error {
	secure, err := a.Config.Keys.AgentTLS(a.Host)
	if err != nil {
		return err
	}
	notice, dateAt, err := client.StandingNotice(secure, a.Cluster, a.incarnation)
	if err != nil {
		return err
	}
	recorders, err := a.recorderAddresses(ctx, a.Cluster)
	if len(recorders) == 0 {
		return errors.Join(errors.New("no recorder's address is known"), err)
	}
	return hostdir.PutStandingNotice(a.HostDir, recorders, notice, dateAt, a.incarnation)
}
