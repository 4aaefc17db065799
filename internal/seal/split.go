package seal

// Clusters whose recorders cannot reach each other may come to disagree about the time, while their processes still talk.
// No cut of that time is closed until the recorders exchange again, and a cluster notes the split when it next sights
// the other. The exchange may be stored first.
//
// Invariant: a split is noted before any of its time is sealed, so it withdraws no seal.

// blockUnsighted blocks the time that a cluster's next manifest may show to be a split: it has not sighted another for
// long, and that one's cut is far ahead of its own.
func (v *Verdict) blockUnsighted(manifests []Manifest) {
	for _, m := range manifests {
		for _, other := range manifests {
			last := m.Others[other.Cluster].Through
			if last == 0 || other.Roster.Through-m.Roster.Through <= splitLead || Sight(manifests, m.Cluster).IsFenced() {
				continue
			}
			for _, s := range v.evidence.Sealed.Around(last+splitLead+1, m.Roster.Through) {
				v.block(s.From, s.To, obstacle{state: Open, reach: reachCut, wait: Wait{Cluster: m.Cluster, For: AwaitedManifest}})
			}
		}
	}
}
