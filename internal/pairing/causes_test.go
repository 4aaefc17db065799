package pairing

import (
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

var seeds = flag.Uint64("seeds", 1000, "how many run-ups are invented")

// A modelEvent is one of an invented run-up, with its vector clock.
type modelEvent struct {
	abi.Record
	process int
	knows   [modelProcesses]uint64
}

const modelProcesses = 5

// inventRunUp returns the logged events of processes on one clock, whose stamps are skewed and whose logs begin at different times.
// They pass causes by tags, and through the outside.
func inventRunUp(dice *rand.Rand) (logged [modelProcesses][]*modelEvent) {
	var last [modelProcesses]modelEvent
	var skews, begins [modelProcesses]int64
	const steps = 40
	for i := range skews {
		skews[i], begins[i], last[i].Seq = dice.Int64N(1+[]int64{10, 300, 5000}[dice.IntN(3)]), dice.Int64N(steps)*dice.Int64N(2), 10
	}
	now := int64(second)
	do := func(p int, r abi.Record, cause *modelEvent) *modelEvent {
		now += abi.ClockGrain * (1 + dice.Int64N(10))
		e := &modelEvent{r, p, last[p].knows}
		e.Seq, e.Mono, e.Time = last[p].Seq+1, now, max(last[p].Time, now+skews[p])
		for i := 0; cause != nil && i < modelProcesses; i++ {
			e.knows[i] = max(e.knows[i], cause.knows[i])
		}
		if r.Flags&abi.Tagged != 0 && cause != nil {
			e.Time = max(e.Time, cause.Time+1)
		}
		if e.knows[p] = e.Seq; logged[p] != nil || r.Kind == abi.Checkpoint {
			logged[p] = append(logged[p], e)
		}
		last[p] = *e
		return e
	}
	var flying []func()
	for step := range int64(steps) {
		for p := range begins {
			if begins[p] == step {
				do(p, abi.Record{Kind: abi.Checkpoint, Stream: 1, Offset: abi.StampsFollowReadings}, nil)
			}
		}
		if from, to := dice.IntN(modelProcesses), dice.IntN(modelProcesses); from != to && dice.IntN(2) == 0 {
			sent := do(from, abi.Record{Kind: abi.Write, Flags: abi.Tagged, Conn: 7, Peer: uint64(to + 1)}, nil)
			flying = append(flying, func() {
				do(to, abi.Record{Kind: abi.Read, Flags: abi.Tagged, Conn: 7, Peer: uint64(from + 1), Sent: sent.Seq}, sent)
			})
		} else if from != to {
			sent := do(from, abi.Record{Kind: abi.Output}, nil)
			flying = append(flying, func() { do(to, abi.Record{Kind: abi.Signal}, sent) })
		}
		for len(flying) > 0 && dice.IntN(3) > 0 {
			i := dice.IntN(len(flying))
			flying[i]()
			flying = slices.Delete(flying, i, i+1)
		}
	}
	return logged
}

func TestOnOneClockEveryCauseInARunUpIsStampedFirst(t *testing.T) {
	for seed := range *seeds {
		logged := inventRunUp(rand.New(rand.NewPCG(seed, 16)))
		logs := make([]Log, modelProcesses)
		for p, events := range logged {
			logs[p] = Log{Process: uint64(p + 1), Host: "host", Records: func(yield func(*abi.Record) bool) {
				for i := 0; i < len(events) && yield(&events[i].Record); i++ {
				}
			}}
		}
		complete := int64(0)
		for _, events := range logged {
			complete = max(complete, events[0].Time)
		}
		start := []Start{StartAt(complete + MaxSkew), StartAt(complete+MaxSkew).LookingBack(complete, 5000)}[seed%2]
		found, all := Find(logs, start, 20*second), slices.Concat(logged[:]...)
		stamp := func(e *modelEvent) int64 { return max(e.Time, raisedTo(found[e.process], e.Seq)) }
		for _, effect := range all {
			for _, cause := range all {
				if cause.process != effect.process && effect.knows[cause.process] >= cause.Seq && stamp(cause) >= stamp(effect) {
					t.Fatalf("seed %d: %d.%d is stamped %d µs after its effect, %d.%d", seed, cause.process+1, cause.Seq, stamp(cause)-stamp(effect), effect.process+1, effect.Seq)
				}
			}
		}
	}
}

// The server's first connection is found only by a probe, since its reads divide the write. Its second is found before that, by its number.
func TestTheReadsOfAConnectionThatOnlyAProbeFindsAreRaisedInTurn(t *testing.T) {
	const first, later = "a request that no other equals", "another, on a connection with a number"
	wrote := func(time int64, fd int32, text string) []*abi.Record {
		return []*abi.Record{
			{Kind: abi.Syscall, Op: sysConnect, FD: fd, Conn: uint64(fd), Time: second},
			{Kind: abi.Write, Op: sysWrite, FD: fd, Conn: uint64(fd), Time: time, Result: int64(len(text)), Digest: abi.Checksum([]byte(text))},
		}
	}
	accepted := func(fd int32, conn uint64) *abi.Record {
		return &abi.Record{Kind: abi.Syscall, Op: sysAccept4, Result: int64(fd), Conn: conn, Time: second + 10}
	}
	read := func(time int64, fd int32, conn uint64, text string) *abi.Record {
		data := append(binary.LittleEndian.AppendUint32(nil, uint32(len(text))), text...)
		return &abi.Record{Kind: abi.Read, Op: sysRead, Flags: abi.Kept, FD: fd, Conn: conn, Time: time, Result: int64(len(text)), Data: data}
	}
	logs := []Log{
		logOf(1, 1, second, accepted(5, 99), accepted(6, 4), read(second+20, 5, 99, first[:7]), read(second+30, 5, 99, first[7:]), read(second+40, 6, 4, later)),
		logOf(2, 1, second, wrote(second+1000, 3, first)...),
		logOf(3, 1, second, wrote(second+2000, 4, later)...),
	}
	for _, l := range logs {
		slices.Collect(l.Records)[0].Stream = 0 // no clock orders them
	}
	want := []Raise{{4, second + 1001}, {6, second + 2001}}
	if got := Find(logs, StartAt(0), 10*second)[0].Raises; !slices.Equal(got, want) {
		t.Errorf("the server's raises are %v, and not %v", got, want)
	}
}

// Process 2 takes the output of 1, whose stamps are ahead, in events that the window lacks. Its log then begins, or goes on.
func TestACheckpointAfterLackingEventsFollowsWhatTheyMayHaveRead(t *testing.T) {
	const at, ahead = 12 * second, 95_000
	for name, earlier := range map[string][]*abi.Record{"begins": nil, "goes on": {{Kind: abi.Checkpoint, Seq: 1, Stream: 1, Time: second, Mono: second}}} {
		reader := logOf(2, 500, at+100, printed(at+200, at+200))
		reader.Records = slices.Values(append(earlier, slices.Collect(reader.Records)...))
		logs := []Log{logOf(1, 1, second, printed(at+ahead, at)), reader}
		for i := range logs {
			logs[i].Absent = func(process uint64, _ int64) bool { return process == 2 }
			slices.Collect(logs[i].Records)[0].Offset = abi.StampsFollowReadings
		}
		if got := raisedTo(Find(logs, StartAt(10*second), 20*second)[1], 500); got <= at+ahead {
			t.Errorf("where its log %s, the checkpoint is raised to %d", name, got)
		}
	}
}
