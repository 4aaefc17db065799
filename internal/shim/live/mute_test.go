package live

import (
	"math/rand/v2"
	"testing"
)

// However the reads come, the driver sleeps for no longer than a period with its channel muted, and never on all cores.
func TestAMutedChannelIsSoonHeardAgain(t *testing.T) {
	b, random := newBench(t), rand.New(rand.NewPCG(3, 4))
	b.poller.epoll = -1
	c, muted := &b.channel, 0
	for lastRead, i := int64(0), 0; i < 20_000; i++ {
		sleep := min(random.Int64N(1<<random.IntN(16)), b.untilUnmuted())
		if b.clock.mono += sleep; random.IntN(4) > 0 {
			c.reads, lastRead = c.reads+random.Int64N(4), b.clock.mono
		}
		b.outgrown = random.IntN(200) == 0
		if b.paceChannel(); !c.muted {
			continue
		}
		muted++
		if b.outgrown || b.untilUnmuted() > mutePeriod || b.clock.mono-lastRead > 2*mutePeriod {
			t.Fatalf("it is muted for %d µs more, %d after its last read; on all cores: %v", b.untilUnmuted(), b.clock.mono-lastRead, b.outgrown)
		}
	}
	if muted == 0 {
		t.Error("it was never muted")
	}
}
