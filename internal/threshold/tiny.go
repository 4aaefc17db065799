//go:build tiny

package threshold

import "time"

// Of makes a test's fleet of twelve processes on three hosts as large, for each size, as one of 2,400 is in the usual build.
var Of = Sizes{
	LargeFleet:       1,
	ShortestPlanned:  time.Second,
	FewSummaries:     5,
	SummariesPerPage: 30,
	MostToClose:      400,
	MostOnRecorder:   1500,
	FewHosts:         1,

	LargeWindow:      1,
	MostOnOneMachine: 500_000,
	MostOrdered:      1_000_000,
	FewestDealt:      1,
	LeastChecked:     1,
	MostPartsOfStub:  1,

	SpareEvents:  1000,
	SparePerCore: 100,
	FewUnscanned: 1,
	MostReplayed: 20_000,
	MostPlanned:  100_000,
	MostTraced:   500,
	MostPairs:    10,

	FewestSpared: 1,
	ManyEvents:   1,
	ManyRequests: 2,

	SmallCluster: 0,
	LargeRoster:  1,
	LargestPlain: 1,
}
