package simkernel

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"sort"

	"golang.org/x/net/http2"

	"reprise.dev/reprise/internal/rerun/httpwire"
)

// While a server is down, a proxy fails its calls by itself. While the way to the proxy is cut, they get no answer at all. Either is an
// OUTAGE, of which the recording has the calls that no server got.
// Invariant: a call in a rerun is failed like those only if its server is down and the recording shows what this proxy then does, or if
// the recording has such calls on both sides of it, in an outage that the change cannot have prevented.

// An unpassedCall is a recorded one of HTTP/2 that no recorded server got, and that the proxy failed or that had no answer.
type unpassedCall struct {
	streamID
	sent  *timedFrame
	heard []timedFrame
}

func (c *unpassedCall) route() string { return path.Dir(c.sent.Field(":path")) }

// wasCutOff reports whether the client waited long for the call, and read nothing at all on its connection from then until a time.
func (c *unpassedCall) wasCutOff(until int64) bool {
	gaveUp := func(f timedFrame) bool { return f.Type == http2.FrameRSTStream && f.time < c.sent.time+longWait }
	// What was on its way as the cut began may still be read.
	next := sort.Search(len(c.read), func(i int) bool { return c.read[i].time > c.sent.time+longWait })
	return len(c.heard) == 0 && !slices.ContainsFunc(c.writtenOf[c.id], gaveUp) && (next == len(c.read) || c.read[next].time > until)
}

// A sentCall is a client's recorded one. Unpassed is nil if it got to a server, or may have.
type sentCall struct {
	time     int64
	unpassed *unpassedCall
}

// outages is a proxy's part in this file.
type outages struct {
	sentBy    map[*process][]sentCall // in order
	unpassed  map[streamID]*unpassedCall
	lostSends map[sendID]bool // of those
	failed    []*unpassedCall // those that it answered, in order
}

// findOutages needs the proxy's channels.
func (x *proxy) findOutages() {
	x.outages = outages{sentBy: map[*process][]sentCall{}, unpassed: map[streamID]*unpassedCall{}, lostSends: map[sendID]bool{}}
	linked := map[streamID]bool{}
	for _, c := range x.calls {
		linked[c.client] = true
	}
	for _, c := range x.ordered {
		p := c.talk.socket.owner
		for _, id := range slices.Sorted(maps.Keys(c.writtenOf)) {
			stream, sent, heard := streamID{c, id}, &c.writtenOf[id][0], c.readOf[id]
			if c.talk.with == nil || sent.Type != http2.FrameHeaders {
				continue
			}
			call := sentCall{time: sent.time}
			if !linked[stream] && (len(heard) == 0 || isProxysFailure(&heard[0].Frame)) {
				call.unpassed = &unpassedCall{stream, sent, heard}
				x.unpassed[stream] = call.unpassed
			}
			if x.sentBy[p] = append(x.sentBy[p], call); call.unpassed != nil && len(heard) > 0 {
				x.failed = append(x.failed, call.unpassed)
			}
		}
		for _, r := range c.talk.script.Requests {
			if x.unpassed[streamID{c, streamOf(r.Place)}] != nil {
				x.lostSends[sendID{uint64(p.Process.ID), r.Seq}] = true
			}
		}
	}
	for _, calls := range x.sentBy {
		slices.SortStableFunc(calls, func(a, b sentCall) int { return cmp.Compare(a.time, b.time) })
	}
	slices.SortStableFunc(x.failed, func(a, b *unpassedCall) int { return cmp.Compare(a.sent.time, b.sent.time) })
}

// isProxysFailure reports whether a reply begins as a proxy's does that cannot reach its server.
func isProxysFailure(f *httpwire.Frame) bool {
	const unavailable = "14"
	return f.Type == http2.FrameHeaders && (f.Field(":status") == "502" || f.Field(":status") == "503" || f.Ends && f.Field("grpc-status") == unavailable)
}

// silenceAt reports whether the recording shows that a client's call at a time gets nowhere. A server that is not rerun may have got such calls.
func (x *proxy) silenceAt(client *process, now int64) bool {
	calls := x.sentBy[client]
	next := sort.Search(len(calls), func(i int) bool { return calls[i].time > now+client.world.Tolerance })
	isSilent := func(c sentCall) bool { return c.unpassed != nil && c.unpassed.wasCutOff(now) }
	if next == 0 || !isSilent(calls[next-1]) || len(client.world.Absent) > 0 {
		return false
	}
	// A server that went silent after the change may have done so because of the very bug.
	mayHaveHung := func(p *process) bool {
		return p != client && !p.dead && client.world.changedAt <= p.SilentFrom && p.SilentFrom <= now
	}
	return (next == len(calls) || isSilent(calls[next])) && !slices.ContainsFunc(x.members, mayHaveHung)
}

// failureAt returns the recorded failure that a call gets, or nil. It gets one if its server is down, or if
// all the client's calls did, from before the change to after this one.
func (x *proxy) failureAt(client *process, route string, now int64, isServerDown bool) *unpassedCall {
	calls := x.sentBy[client]
	next := sort.Search(len(calls), func(i int) bool { return calls[i].time > now })
	fails := func(i int) bool {
		return 0 <= i && i < len(calls) && calls[i].unpassed != nil && len(calls[i].unpassed.heard) > 0 && calls[i].unpassed.route() == route
	}
	for i := next - 1; fails(next) && fails(i); i-- {
		if calls[i].time < client.world.changedAt {
			return calls[next-1].unpassed
		}
	}
	if !isServerDown {
		return nil
	}
	var nearest *unpassedCall
	for _, c := range x.failed {
		if c.route() == route && (nearest == nil || c.sent.time <= now) {
			nearest = c
		}
	}
	return nearest
}

// meetsOutage reports whether a client's new stream gets to no server, and then answers it as the recording shows.
func (c *channel) meetsOutage(f *httpwire.Frame, now int64) bool {
	x, client := c.proxy, c.talk.socket.owner
	failure := x.failureAt(client, path.Dir(f.Field(":path")), now, false)
	if failure == nil && !x.silenceAt(client, now) {
		return false
	}
	c.ends[f.Stream] = &streamEnd{streamID: streamID{c, f.Stream}}
	if failure != nil {
		c.ends[f.Stream].failLike(failure, failure.heard, now, now)
	}
	return true
}

// failLike gives a client's stream, which was opened at a time, the rest of the answer that a recorded call got.
func (e *streamEnd) failLike(recorded *unpassedCall, heard []timedFrame, opened, now int64) {
	e.askedAt = 0
	for _, f := range heard {
		e.send(f.Bytes(e.id), max(opened+f.time-recorded.sent.time, now))
	}
}

// takeOverUnpassed lets such calls that are under way end as they did.
func (x *proxy) takeOverUnpassed(linked map[streamID]bool, now int64) {
	for _, c := range x.ordered {
		for _, id := range slices.Sorted(maps.Keys(c.writtenOf)) {
			call := x.unpassed[streamID{c, id}]
			if call == nil {
				continue
			}
			if linked[call.streamID] = true; len(c.followedOf[id]) > 0 {
				c.ends[id] = &streamEnd{streamID: call.streamID}
				c.ends[id].failLike(call, call.heard[len(c.begunOf(id)):], call.sent.time, now)
			}
		}
	}
}
