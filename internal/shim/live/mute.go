package live

import "reprise.dev/reprise/internal/shim/kernel"

// A tag comes just before its bytes, and would wake their reader for nothing. On a shared core that costs two changes
// of process. So while tagged reads are frequent, the channel wakes nobody: each of those reads takes what is queued there.
// The invariant is that no message waits in the channel for longer than mutePeriod.
const (
	mutePeriod = 10_000 // µs
	muteReads  = 20     // in one period, to mute the next
	muteLook   = 1000   // µs; a process that is awake looks in the channel at least so often
)

type muting struct {
	muted    bool
	reads    int64 // in this period
	until    int64 // its end, by the monotonic clock
	lookedAt int64
}

// paceChannel is part of each poll.
func (d *netLayer) paceChannel() {
	c, now := &d.channel, d.clock.mono
	if c.muted && now-c.lookedAt >= muteLook {
		d.receiveTags()
	}
	if now < c.until && !d.outgrown {
		return
	}
	mute := c.reads >= muteReads && now < c.until+mutePeriod && !d.outgrown
	c.reads, c.until = 0, now+mutePeriod
	if mute == c.muted {
		return
	}
	event := kernel.EpollEvent{Events: kernel.PollIn, Source: fromChannel}
	if c.muted = mute; mute {
		event.Events = 0
	}
	d.poller.modify(c.fd, event)
}

// untilUnmuted is how long the driver may sleep for the channel's sake, in µs.
func (d *netLayer) untilUnmuted() int64 {
	if d.channel.muted {
		return d.channel.until - d.clock.mono
	}
	return forever
}
