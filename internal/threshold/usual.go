//go:build !tiny

package threshold

import "time"

// Of is this build's sizes. Nothing changes them.
var Of = Sizes{
	LargeFleet:       50,
	ShortestPlanned:  10 * time.Second,
	FewSummaries:     5000,
	SummariesPerPage: 30_000,
	MostToClose:      60_000,
	MostOnRecorder:   250_000,
	FewHosts:         32,

	LargeWindow:      50_000,
	MostOnOneMachine: 500_000,
	MostOrdered:      1_000_000,
	FewestDealt:      5_000_000,
	LeastChecked:     4 << 20,
	MostPartsOfStub:  10_000,

	SpareEvents:  5_000_000,
	SparePerCore: 500_000,
	FewUnscanned: 500_000,
	MostReplayed: 100_000_000,
	MostPlanned:  500_000_000,
	MostTraced:   500,
	MostPairs:    100_000,

	FewestSpared: 16,
	ManyEvents:   500_000,
	ManyRequests: 12,

	SmallCluster: 8,
	LargeRoster:  256 << 10,
	LargestPlain: 1500 << 10,
}
