package live

import (
	"testing"

	"reprise.dev/reprise/internal/shim/tag"
)

// relayTo has a driver send a tag to another, which takes it by a clock that is some µs ahead.
func (b bench) relayTo(reader bench, ahead int64) {
	b.sendTag(&tag.Message{Kind: tag.Unsent}, b.address(loopbackIP, 0), uint64(reader.channel.port))
	host().ClockOffset += ahead
	reader.awaitMessage()
	reader.receiveTags()
	host().ClockOffset -= ahead
}

func (b bench) another() bench {
	other := bench{new(driver), b.t}
	other.clock.read()
	other.openSocket()
	return other
}

// A cause takes two steps on a host whose clock is 40 s behind, and then goes to one that is a second behind.
func TestATimeThatIsTooFarAheadToFollowIsPassedOn(t *testing.T) {
	first := newBench(t)
	first.openSocket()
	second, reader := first.another(), first.another()
	cause := first.present() + 40e6
	first.follow(&tag.Sender{Process: 7}, &tag.Tag{Time: cause})
	first.relayTo(second, 0)
	second.clock.read()
	second.relayTo(reader, 39e6)
	if first.log.time >= cause || second.log.time >= cause || reader.log.time <= cause {
		t.Errorf("the cause is at %d, and the clocks are at %d, %d and %d", cause, first.log.time, second.log.time, reader.log.time)
	}
}
