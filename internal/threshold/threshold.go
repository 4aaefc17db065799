// Package threshold has the sizes at which Reprise changes how it works.
//
// Beyond each of them runs code that a fleet of twelve processes never reaches, so no ordinary test would. A build with
// the tag "tiny" shrinks them all, and its answers must be those of the usual build, or say what they leave out.
package threshold

import "time"

// Sizes are the thresholds.
type Sizes struct {
	// LargeFleet is the number of hosts from which one recorder seals the present all the time, and commands leave recent time to the recorders.
	LargeFleet int
	// ShortestPlanned is the shortest epoch whose plans are stored. With a shorter one, planning all the time would cost the
	// recorders more than it saves.
	ShortestPlanned time.Duration
	// FewSummaries is how many a command reads itself. They are about 10 MB, and take less time than a worker's first answer.
	FewSummaries int64
	// SummariesPerPage is about how many a task judges, unless one epoch has more.
	SummariesPerPage int64
	// MostToClose is how many summaries a recorder reads to close a cut. With more it makes no plan, but only an overview.
	MostToClose int64
	// MostOnRecorder is how many summaries of an unusual run-up a recorder reads. They take about 3 GB.
	MostOnRecorder int64
	// FewHosts is how many hosts' later summaries are asked for by name, whatever the fleet's size.
	FewHosts int

	// LargeWindow is the size, in seconds of one process, from which a window is not fetched whole for a narrow question.
	// It is about 2 GB. A smaller one is quicker to fetch once, and keep for the next question.
	LargeWindow int64
	// MostOnOneMachine is how much of a large window one question may fetch and replay there, in seconds of one process. It is about
	// 40 GB, and half an hour of eight cores. Beyond it the question is refused, so no build shrinks it.
	MostOnOneMachine int64
	// MostOrdered is the size from which a check takes a window as recorded, in the same unit. Ordering it would take over five minutes.
	// That check proves less, so no build shrinks it.
	MostOrdered int64
	// FewestDealt is the size, in events, from which a pull has workers order a window. A smaller one takes a second or two here.
	FewestDealt uint64
	// LeastChecked is how many events a stretch of a check has at least, if its epochs are short. It is a few seconds of work.
	LeastChecked uint64
	// MostPartsOfStub is how many parts of logs the plan of a stub may list. Each takes some hundreds of bytes.
	MostPartsOfStub int

	// SpareEvents is how many events a search replays for no more reason than that it is cheap.
	SpareEvents uint64
	// SparePerCore is how many events of silent hosts and their senders a search replays for each core that it has. That is about 10 s.
	SparePerCore uint64
	// FewUnscanned is how many events of unscanned suspects a window takes without waiting to learn whether it needs them.
	FewUnscanned uint64
	// MostReplayed is how many events a window may have for it to be replayed because its hosts could not scan. That is about an hour of CPU.
	MostReplayed uint64
	// MostPlanned is how many events the time of a search may have for all of it to be planned, once the hosts have found nothing there.
	MostPlanned uint64
	// MostTraced is how many of a history's hits have their requests traced.
	MostTraced int
	// MostPairs is how many pairs of a history's deliveries are tried for races. Beyond it, only the nearest are.
	MostPairs int

	// FewestSpared is the least number of processes that a scope must leave out, to be worth having.
	FewestSpared int
	// ManyEvents in a window make a scope worth having however few processes it leaves out.
	ManyEvents uint64
	// ManyRequests is more than the search for a cause can try at once.
	ManyRequests int

	// SmallCluster is the most hosts that post a receipt for every change of their flows.
	SmallCluster int
	// LargeRoster is the encoded size from which a roster forgets hosts: some hundreds of them.
	LargeRoster int
	// LargestPlain is just under the 1.5 MiB that etcd takes in one request. A larger value is compressed.
	LargestPlain int
}
