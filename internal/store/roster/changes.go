package roster

// Changes returns what r adds to an earlier roster. Merging it with that one, or any later one, gives all that r knows.
// It says nothing of what r has forgotten.
func (r Roster) Changes(earlier Roster) Roster {
	return Roster{
		Through: r.Through, Archived: r.Archived,
		Members:      added(r.Members, earlier.Members),
		Incarnations: added(r.Incarnations, earlier.Incarnations),
		Removals:     added(r.Removals, earlier.Removals),
		Declarations: added(r.Declarations, earlier.Declarations),
		Addresses:    added(r.Addresses, earlier.Addresses),
		PeerNames:    added(r.PeerNames, earlier.PeerNames),
	}
}

// added returns the entries of a list that an earlier list lacks, or has in another state.
func added[S ~[]E, E comparable](list, earlier S) (news S) {
	known := make(map[E]bool, len(earlier))
	for _, e := range earlier {
		known[e] = true
	}
	for _, e := range list {
		if !known[e] {
			news = append(news, e)
		}
	}
	return news
}
