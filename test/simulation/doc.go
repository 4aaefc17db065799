// Package simulation runs whole fleets in virtual time, one for each seed, under faults that the
// seed chooses, and holds what they seal against what really happened.
//
//	real         agents, recorders and their index, fleet time, manifests, sealing, pulling, windows
//	simulated    time, the network, the nodes' disks
//	stood in for recorded processes, which package hostdirtest plays; etcd, which is one register
//
// Run it like this. journal/simulation.md says how far a seed names a run.
//
//	go test ./test/simulation                              the same seeds on any machine
//	go test ./test/simulation -seeds 50000 -first 10000    a soak
//	go test ./test/simulation -run Story -seed 17 -v       one seed, and its story
//	go test ./test/simulation -run Astray                  longer seeds, in which a host's clock is far out
//	go test ./test/simulation -run Changes                 seeds in which hosts leave, or keys or a cluster's clocks are wrong
//	go test ./test/simulation -run Planted -tags planted   proof that it can fail
package simulation
