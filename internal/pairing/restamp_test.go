package pairing

import (
	"slices"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

const second = 1_000_000

// logOf numbers records from first, after a checkpoint at a time on a clock that all logs share.
func logOf(process, first uint64, begins int64, records ...*abi.Record) Log {
	records = slices.Insert(records, 0, &abi.Record{Kind: abi.Checkpoint, Stream: 1, Time: begins, Mono: begins})
	for i, r := range records {
		r.Seq = first + uint64(i)
	}
	return Log{Process: process, Host: "host", Records: slices.Values(records)}
}

func printed(time, mono int64) *abi.Record {
	return &abi.Record{Kind: abi.Output, Time: time, Mono: mono}
}

func signalled(time, mono int64) *abi.Record {
	return &abi.Record{Kind: abi.Signal, Time: time, Mono: mono}
}

func raisedTo(f Findings, seq uint64) (time int64) {
	for _, r := range f.Raises {
		if r.Seq <= seq {
			time = r.Time
		}
	}
	return time
}

// A process reads the clock, is paused, and then stamps its event after all that its agent has promised.
func TestAnEventStampedAfterAPauseDoesNotRaiseWhatHappenedMeanwhile(t *testing.T) {
	other := logOf(2, 1, second, signalled(4*second, 4*second))
	for _, event := range []func(time, mono int64) *abi.Record{printed, signalled} {
		paused := logOf(1, 1, second, event(6*second, 2*second), printed(7*second, 7*second))
		if found := Find([]Log{paused, other}, StartAt(0), 10*second); len(found[1].Raises) > 0 {
			t.Errorf("an event during the pause is raised: %v", found[1].Raises)
		}
	}
	stepped := logOf(1, 1, second, printed(6*second, 2*second), signalled(6*second+8, 2*second+8))
	if got := raisedTo(Find([]Log{stepped, other}, StartAt(0), 10*second)[1], 2); got <= 6*second {
		t.Errorf("the host's clock was stepped with no pause, and a later event is raised only to %d", got)
	}
}

// Process 2 rises by 3 ms, and then writes to 3, whose log begins only later. That passes the message on to 4.
func TestARaisePassesThroughAProcessWhoseLogBeginsLater(t *testing.T) {
	const at, raised = 2 * second, 2*second + 3000
	found := Find([]Log{
		logOf(1, 1, second, printed(raised, at)),
		logOf(2, 1, second, signalled(at+100, at+100), &abi.Record{Kind: abi.Write, Flags: abi.Tagged, Conn: 7, Peer: 3, Time: at + 200, Mono: at + 200}),
		logOf(3, 50, at+900),
		logOf(4, 1, second, &abi.Record{Kind: abi.Read, Flags: abi.Tagged, Conn: 8, Peer: 3, Sent: 40, Time: at + 500, Mono: at + 500}),
	}, StartAt(10*second), 20*second)
	cause := raisedTo(found[1], 3)
	if checkpoint, read := raisedTo(found[2], 50), raisedTo(found[3], 2); cause <= raised || checkpoint <= cause || read <= cause {
		t.Errorf("the write is at %d, its reader's checkpoint at %d, and the read that follows from it at %d", cause, checkpoint, read)
	}
}

// A tag lifts a read's stamp, and the answer goes to an outside client. That calls another process before the first has read the clock again.
func TestAStampThatATagLiftedIsNotTakenForAPause(t *testing.T) {
	const at, lifted = 2 * second, 2*second + 50_000
	found := Find([]Log{
		logOf(1, 1, second,
			&abi.Record{Kind: abi.Read, Flags: abi.Tagged, Conn: 7, Peer: 3, Sent: 40, Time: lifted, Mono: at},
			&abi.Record{Kind: abi.Write, Conn: 8, Result: 1, Time: lifted + 1, Mono: at + 300}),
		logOf(2, 1, second, &abi.Record{Kind: abi.Read, Conn: 9, Result: 1, Time: at + 200, Mono: at + 200}),
	}, StartAt(0), 10*second)
	if got := raisedTo(found[1], 2); got <= lifted {
		t.Errorf("the read is at %d, and its effect is raised to %d", lifted, got)
	}
}

// The answer has left, and its writer is held up for 30 ms before it reads the clock.
func TestAWriterThatIsHeldUpDoesNotLookPaused(t *testing.T) {
	const at, lifted = 2 * second, 2*second + 50_000
	logs := []Log{
		logOf(1, 1, second,
			&abi.Record{Kind: abi.Read, Flags: abi.Tagged, Conn: 7, Peer: 3, Sent: 40, Time: lifted, Mono: at},
			&abi.Record{Kind: abi.Write, Conn: 8, Result: 1, Time: lifted + 1, Mono: at + 30_000}),
		logOf(2, 1, second, &abi.Record{Kind: abi.Read, Conn: 9, Result: 1, Time: at + 200, Mono: at + 200}),
	}
	for _, l := range logs {
		slices.Collect(l.Records)[0].Offset = abi.StampsFollowReadings
	}
	if got := raisedTo(Find(logs, StartAt(0), 10*second)[1], 2); got <= lifted {
		t.Errorf("the read is at %d, and its effect is raised to %d", lifted, got)
	}
}

// relayed is a read of what process 3 wrote before its log begins.
func relayed(time, mono int64) *abi.Record {
	return &abi.Record{Kind: abi.Read, Flags: abi.Tagged, Conn: 8, Peer: 3, Sent: 40, Time: time, Mono: mono}
}

func toRelay(time, mono int64) *abi.Record {
	return &abi.Record{Kind: abi.Write, Flags: abi.Tagged, Conn: 7, Peer: 3, Time: time, Mono: mono}
}

// exact finds the order of logs whose stamps follow their readings, in the run-up of a window.
func exact(logs ...Log) []Findings {
	for _, l := range logs {
		slices.Collect(l.Records)[0].Offset = abi.StampsFollowReadings
	}
	return Find(logs, StartAt(10*second), 20*second)
}

// A raise passes through the late log of 3 to 4. That prints, and 5 hears of it with an earlier stamp than the read's.
func TestARaisePassesThroughALateLogThoughAnEffectHasAnEarlierStamp(t *testing.T) {
	const at = 2 * second
	found := exact(
		logOf(1, 1, second, printed(at+50_000, at)),
		logOf(2, 1, second, signalled(at+100, at+100), toRelay(at+200, at+200)),
		logOf(3, 50, at+9000),
		logOf(4, 1, second, relayed(at+5000, at+500), printed(at+5001, at+600)),
		logOf(5, 1, second, signalled(at+700, at+700)))
	if cause, read, later := raisedTo(found[1], 3), raisedTo(found[3], 2), raisedTo(found[4], 2); cause <= at+50_000 || read <= cause || later <= read {
		t.Errorf("the write is at %d, the read that follows from it at %d, and that one's effect at %d", cause, read, later)
	}
}

// The raise passes through the late log to 4, through the outside to 5, and through that log again to 6.
// The stamps alone cannot tell that from 6 having led to 4.
func TestARaisePassesThroughALateLogTwice(t *testing.T) {
	const at = 2 * second
	found := exact(
		logOf(1, 1, second, printed(at+50_000, at)),
		logOf(2, 1, second, signalled(at+100, at+100), toRelay(at+200, at+200)),
		logOf(3, 50, at+9000),
		logOf(4, 1, second, relayed(at+5000, at+500), printed(at+5001, at+600)),
		logOf(5, 1, second, signalled(at+700, at+700), toRelay(at+800, at+800)),
		logOf(6, 1, second, relayed(at+900, at+900)))
	for writer, reader := range map[int]int{1: 3, 4: 5} {
		if cause, read := raisedTo(found[writer], 3), raisedTo(found[reader], 2); cause <= at+50_000 || read <= cause {
			t.Errorf("the write of %d is at %d, and the read that follows from it at %d", writer+1, cause, read)
		}
	}
}

// The checkpoint of 4 rises. It then writes to the late log, which passes that on to 5. The two must not rise to one stamp.
func TestARaisedCheckpointPassesThroughALateLog(t *testing.T) {
	const at = 2 * second
	found := exact(
		logOf(1, 1, second, printed(at+50_000, at)),
		logOf(2, 1, second, signalled(at+100, at+100), toRelay(at+200, at+200)),
		logOf(3, 50, at+9000),
		logOf(4, 30, at+500, toRelay(at+600, at+600)),
		logOf(5, 1, second, relayed(at+700, at+700)))
	if cause, read := raisedTo(found[3], 31), raisedTo(found[4], 2); cause <= at+50_000 || read <= cause {
		t.Errorf("the write is at %d, and the read that follows from it at %d", cause, read)
	}
}

// Process 3 delivers what it read before its log begins. The sender hears of that, with an earlier stamp than the delivery's.
func TestADeliveryRisesWithItsSendThoughAnEffectHasAnEarlierStamp(t *testing.T) {
	const at = 2 * second
	found := exact(
		logOf(1, 1, second, printed(at+50_000, at)),
		logOf(2, 1, second, signalled(at+100, at+100), toRelay(at+200, at+200), signalled(at+700, at+700)),
		logOf(3, 50, at+50, &abi.Record{Kind: abi.Deliver, Conn: 7, Peer: 2, Time: at + 5000, Mono: at + 500}, printed(at+5001, at+600)))
	if send, delivery := raisedTo(found[1], 3), raisedTo(found[2], 51); send <= at+50_000 || delivery <= send {
		t.Errorf("the send is at %d, and its delivery at %d", send, delivery)
	}
}

// Process 1's stamps lead by 50 ms, and nothing in the logs needs a raise. Before its log begins, 3 is between 1 and the outside.
func TestACausePassesThroughTheOutsideAndALateLog(t *testing.T) {
	const at, cause = 2 * second, 2*second + 50_000
	for name, events := range map[string][2]*abi.Record{
		"the outside first":  {printed(cause, at), relayed(at+500, at+500)},
		"the late log first": {toRelay(cause, at), signalled(at+500, at+500)},
	} {
		found := exact(logOf(1, 1, second, events[0]), logOf(2, 1, second, events[1]), logOf(3, 50, cause+100))
		if effect := raisedTo(found[1], 2); effect <= cause {
			t.Errorf("%s: the cause is at %d, and its effect at %d", name, cause, effect)
		}
	}
	found := exact(logOf(1, 1, second, printed(cause, at)), logOf(3, 50, at+500))
	if checkpoint := raisedTo(found[1], 50); checkpoint <= cause {
		t.Errorf("the cause is at %d, and the checkpoint that may follow from it at %d", cause, checkpoint)
	}
}
