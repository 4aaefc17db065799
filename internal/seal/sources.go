package seal

import "reprise.dev/reprise/internal/format"

// AwaitedLog is the Wait.For of summaries that the evidence lacks.
const AwaitedLog = "its log"

// AwaitedManifest is the Wait.For of time that a cluster's manifest does not reach.
const AwaitedManifest = "its manifest"

// A roster speaks for all time up to its cut, even if its recorders were emptied since. Only the reader
// can know that the evidence lacks some hosts altogether, and it says so by these methods, before it calls Only.

// AwaitSource keeps some time open for every process, since a source that may know more hosts of it was not read.
func (v *Verdict) AwaitSource(times Stretches, source Wait) {
	for _, s := range times {
		v.block(s.From, s.To, obstacle{state: Open, wait: source, reach: reachAll})
	}
}

// LoseHosts breaks some time for every process, since it is no longer known which hosts a cluster had then.
func (v *Verdict) LoseHosts(s Stretch, cluster, cause string) {
	v.block(s.From, s.To, obstacle{state: Broken, reach: reachAll, hole: Hole{
		Process: format.Process{Host: cluster, Cluster: cluster},
		Hole:    format.Hole{From: s.From, To: s.To, Cause: cause},
	}})
}
