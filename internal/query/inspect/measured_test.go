package inspect_test

import (
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/query/check"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/shim/abi"
)

// These stories have each process on a machine of its own. If the clocks were measured, each effect must be stored
// after its cause. If not, no order is right for every run that leaves these logs, so none may be claimed.
func TestCausesThatNoTagCarriedBetweenMachines(t *testing.T) {
	for name, story := range map[string]func(*skewed) []occurrence{
		"a client asks two hosts in turn":       func(f *skewed) []occurrence { return askInTurn(f, [2]uint64{7, 8}) },
		"equal datagrams":                       sendEqualDatagrams,
		"equal connections, both translated":    dialEqualConnections,
		"clones whose logs look like one clock": askClones,
		"an absent host relays": func(f *skewed) []occurrence {
			cause, effect := passThroughAnAbsentHost(f, [2]uint64{7, 8})
			return []occurrence{cause, effect}
		},
		"stamps and wall clock are wrong alike": passFromAHostThatIsAhead,
		"a relay comes before its checkpoint":   relayBeforeACheckpoint,
	} {
		t.Run(name, func(t *testing.T) {
			f := newMeasured(t)
			steps := story(f)
			w := f.whole()
			w.wantOrder(steps...)
			w.wantDoubt(steps[0], steps[1])

			f = newSkewed(t)
			steps = story(f)
			f.whole().wantDoubt(steps[0], steps[1])
		})
	}
}

func (f *skewed) startOn(name string, ahead int64, kernel uint64) *member {
	return f.start(name, ahead, abi.Record{Stream: kernel, Offset: abi.StampsFollowReadings})
}

func sendEqualDatagrams(f *skewed) []occurrence {
	c, s := f.startOn("client", second, 7).bind(clientAddress), f.startOn("server", 0, 8).bind(serverAddress)
	c.write("ping")
	s.read("ping", sockaddr(clientAddress))
	return []occurrence{c.write("ping"), s.read("ping", sockaddr(clientAddress))}
}

func dialEqualConnections(f *skewed) (last []occurrence) {
	client, server := f.startOn("client", second, 7), f.startOn("server", 0, 8)
	for _, port := range []string{"1", "2"} {
		last = []occurrence{
			client.dial("10.0.0.1:5000"+port, "10.96.0.1:80").write(longText),
			server.accept(serverAddress, "10.9.9.9:6000"+port).read(longText),
		}
	}
	return last
}

// askClones has a client ask two machines with one boot id in turn. The first's monotonic clock is 3 ms ahead of the second's.
func askClones(f *skewed) []occurrence {
	a, b := f.startOn("a", 3000, 7), f.startOn("b", 0, 7)
	a.Clone, b.Clone = true, true
	a.Uptime += 3000
	first, next := a.accept(serverAddress, "10.7.7.7:1"), b.accept("10.0.0.3:80", "10.7.7.7:2")
	first.read("step")
	cause := a.print()
	first.write("done")
	next.read("step")
	return []occurrence{cause, b.print()}
}

// passFromAHostThatIsAhead has a cause leave a host whose stamps and wall clock are both a second ahead.
func passFromAHostThatIsAhead(f *skewed) []occurrence {
	a, b := f.start("a", second, abi.Record{Stream: 7, Wall: second}), f.startOn("b", 0, 8)
	flock := abi.Record{Kind: abi.Syscall, Op: syscall.SYS_FLOCK, FD: 5, Wall: second}
	released := a.do(flock)
	flock.Wall = 0
	b.do(flock)
	return []occurrence{released, b.print()}
}

// relayBeforeACheckpoint has a cause pass through a process before the window holds its log.
func relayBeforeACheckpoint(f *skewed) []occurrence {
	first, relay, last := f.startOn("first", 5000, 7), f.startOn("relay", 0, 8), f.startOn("last", 0, 9)
	began := map[format.ProcessID]uint64{}
	checkpoint := func(m *member, kernel uint64) {
		began[m.ID] = m.print().Seq + 1
		m.CheckpointWith(2, abi.Record{Time: f.now + m.ahead, Mono: f.now + m.Uptime, Stream: kernel, Offset: abi.StampsFollowReadings})
	}
	f.holds = func(id format.ProcessID, segment uint64) bool { return segment >= began[id] }
	checkpoint(first, 7)
	checkpoint(last, 9)
	cause := first.dial("10.0.0.1:50001", "10.0.0.2:80").write("asked")
	relay.accept("10.0.0.2:80", "10.0.0.1:50001").read("asked")
	relay.dial("10.0.0.2:50002", "10.0.0.3:80").write("passed on")
	effect := last.accept("10.0.0.3:80", "10.0.0.2:50002").read("passed on")
	checkpoint(relay, 8)
	f.now += second
	f.from = f.now
	for _, m := range []*member{first, relay, last} {
		m.print()
	}
	return []occurrence{cause, effect}
}

// The client's stamps are a second ahead, and nothing but the exchanges says so.
func TestADialFarAfterTheCutIsSeenIfTheClocksWereMeasured(t *testing.T) {
	dialFarAfterTheCut(newMeasured(t))
}

func TestADialFarAfterTheCutIsSeenIfAnOlderAgentReportsTheClock(t *testing.T) {
	f := newSkewed(t)
	f.clockError = second
	dialFarAfterTheCut(f)
}

func dialFarAfterTheCut(f *skewed) {
	client, server := f.startOn("client", second, 7), f.startOn("server", 0, 8)
	f.Flush()
	f.now += 2 * second
	cut := f.now + 5000
	client.dial(clientAddress, serverAddress).write("ping")
	early := server.accept(serverAddress, clientAddress).read("ping")
	if lists(f.through(cut).Window, early) {
		f.t.Error("the window has a read, and not its write")
	}
}

// A reader takes a row, and a second later a writer on another machine writes one.
func TestConcurrentIsSaidOnlyIfExchangesProveIt(t *testing.T) {
	for name, c := range map[string]struct {
		measured, cutOff bool
		want             causal.Relation
	}{
		"measured":              {true, false, causal.Concurrent},
		"the reader is cut off": {true, true, causal.Unknown},
		"not measured":          {false, false, causal.Unknown},
	} {
		f := newSkewed(t)
		f.measured = c.measured
		reader, writer := f.startOn("reader", 0, 7), f.startOn("writer", 0, 8)
		wait := func() {
			for range 50 {
				f.now += second / 50
				reader.do(abi.Record{Kind: abi.Timer})
				writer.do(abi.Record{Kind: abi.Timer})
			}
		}
		wait()
		if c.cutOff {
			reader.CutOff = [2]int64{f.now - second/2, f.now + 2*second}
		}
		read := reader.socket().read("row")
		wait()
		written := writer.do(abi.Record{Kind: abi.Timer})
		writer.socket().write("row")
		wait()
		wait()
		reader.do(abi.Record{Kind: abi.Timer})
		w := f.through(f.now - second/2)
		x := must.Get(w.Why(w.event(read), w.event(written)))
		if x.Relation != c.want {
			t.Errorf("%s: got %s, want %s", name, x.Relation, c.want)
		}
		latest := x.Intervals[0].Latest
		if proved := latest != nil && latest.Before(w.event(written).Time); proved != (c.want == causal.Concurrent) {
			t.Errorf("%s: the read's interval ends at %v, and the write is at %v", name, latest, w.event(written).Time)
		}
	}
}

// Two processes on one host each ask a database. Only a way out that is before a way in may be shown.
func TestWhyShowsNoPathThatReturnsBeforeItLeaves(t *testing.T) {
	for _, leavesFirst := range []bool{false, true} {
		f := newSkewed(t)
		a, b := f.startOn("a", 0, 7), f.startOn("b", 0, 7)
		b.Host = a.Host
		cause := a.do(abi.Record{Kind: abi.Timer})
		var left occurrence
		if leavesFirst {
			left = a.socket().write("update")
		}
		returned := b.socket().read("row")
		effect := b.do(abi.Record{Kind: abi.Timer})
		a.socket().write("select")
		a.do(abi.Record{Kind: abi.Timer})

		w := f.whole()
		switch x := must.Get(w.Why(w.event(cause), w.event(effect))); {
		case x.Relation != causal.Unknown:
			t.Errorf("got %s", x.Relation)
		case !leavesFirst && (x.Left != nil || x.Returned != nil):
			t.Errorf("it shows a path out at %v and in at %v", x.Left, x.Returned)
		case leavesFirst && (x.Left == nil || x.Left.ID != w.event(left).ID || x.Returned.ID != w.event(returned).ID):
			t.Errorf("it shows a path out at %v and in at %v", x.Left, x.Returned)
		}
	}
}

// A story passes from the gateway to the booking service. Another story's message takes that way a little sooner,
// and only another story's leads on to the auditor.
func TestWhyKeepsToAStoryAndMarksTheOthers(t *testing.T) {
	f := newSkewed(t)
	gateway, booking, auditor := f.Start("gateway", 1), f.Start("booking", 1), f.Start("auditor", 1)
	asked := gateway.Add(abi.Record{Kind: abi.Timer})
	gateway.Write(booking, "another shipment").Read()
	own := gateway.Write(booking, "this shipment")
	delivered := own.Read()
	report := booking.Write(auditor, "totals")
	reported := report.Read()
	alarm := auditor.Add(abi.Record{Kind: abi.Timer})

	in := inspect.New(f.Window())
	event := func(id format.EventID) inspect.Event { return must.Get(in.Event(id)) }
	story := []inspect.Message{{Event: event(gateway.Event(own.Write.Seq))}, {Event: event(booking.Event(delivered.Seq))}}
	x := must.Get(in.Why(event(gateway.Event(asked.Seq)), event(auditor.Event(alarm.Seq)), story...))
	if len(x.Chain) != 6 || x.Chain[1].ID != story[0].ID || x.Chain[2].ID != story[1].ID {
		t.Fatalf("the chain is %v", x.Chain)
	}
	if len(x.Others) != 2 || x.Others[0] != booking.Event(report.Write.Seq) || x.Others[1] != auditor.Event(reported.Seq) {
		t.Errorf("it marks %v", x.Others)
	}
}

func TestCheckCallsAWindowClosedAndOrderedOnlyAsFarAsThatIsProved(t *testing.T) {
	for measured, want := range map[bool]check.Basis{true: check.Measured, false: check.Unknown} {
		f := newSkewed(t)
		f.measured = measured
		askInTurn(f, [2]uint64{7, 8})
		r := must.Get(check.Window(t.Context(), f.whole().Window, nil))
		if r.Basis != want || r.Closed != measured || r.Paired != 0 || r.Inputs < 6 || measured != (r.Resolution > 0) || measured != (r.Unmeasured == nil) {
			t.Errorf("measured %v: got %+v and %+v", measured, r.Order, r.Counts)
		}
	}
}

// A process at the messages level answers a client, which asks another machine. Later, each only computes.
func TestAProcessAtTheMessagesLevelIsOrderedAndNeverConcurrent(t *testing.T) {
	f := newMeasured(t)
	a, b := f.startOn("a", 3000, 7), f.startOn("b", 0, 8)
	a.do(abi.Record{Kind: abi.Fallback, Flags: abi.AtMessages, Result: 1, Stream: 7, Offset: abi.StampsFollowReadings, Data: pieces([]byte("it is overloaded"))})
	answered := a.do(abi.Record{Kind: abi.Write, Flags: abi.AtMessages | abi.Kept, Op: 1, FD: 5, Conn: 5, Result: 1, Data: []byte("x"), Digest: abi.Checksum([]byte("x"))})
	asked := b.socket().read("step")
	f.now += 5 * second
	call := a.do(abi.Record{Kind: abi.Syscall, Flags: abi.AtMessages, Op: syscall.SYS_GETPID})
	timer := b.do(abi.Record{Kind: abi.Timer})

	w := f.whole()
	w.wantOrder(answered, asked)
	if x := must.Get(w.Why(w.event(call), w.event(timer))); x.Relation != causal.Unknown {
		t.Errorf("why says %s, though the two may share memory", x.Relation)
	}
}
