package window

import (
	"strings"
	"unicode"
)

// blankControls replaces the control characters in a manifest's names and labels, which commands print.
// A service chooses its name, and a window may come from anyone.
func (m *Manifest) blankControls() {
	blank(&m.Derived)
	lists := [][]string{m.Absent, m.Hosts, m.Outside, m.Only, m.Clocks.Unmeasured, m.Clocks.Unclosed, m.Clocks.Unlogged}
	for i, in := range m.Inventories {
		blank(&m.Inventories[i].Name)
		for j := range in.Between {
			blank(&in.Between[j].Host, &in.Between[j].Process)
		}
		for j := range in.Unwatched {
			blank(&in.Unwatched[j].Host, &in.Unwatched[j].Process)
		}
		lists = append(lists, in.Hosts, in.Unreplayable)
	}
	for _, list := range lists {
		for i := range list {
			blank(&list[i])
		}
	}
	for _, list := range [][]Doubt{m.Assumed, m.Unanswered} {
		for i := range list {
			blank(&list[i].Process, &list[i].Peer, &list[i].Why)
		}
	}
	for i := range m.Missing {
		blank(&m.Missing[i].Host, &m.Missing[i].Cluster, &m.Missing[i].Process, &m.Missing[i].Cause)
	}
	for i := range m.Clocks.Blind {
		blank(&m.Clocks.Blind[i].Host)
	}
	for i := range m.Holes {
		blank(&m.Holes[i].Process, &m.Holes[i].Cause)
	}
	for _, p := range m.Processes {
		if p != nil { // it is refused later
			blank(&p.Name, &p.Service, &p.Host, &p.Cluster)
		}
	}
}

// blank writes a space for each byte of a control character, so that the ids of events do not change.
func blank(texts ...*string) {
	for _, text := range texts {
		if !strings.ContainsFunc(*text, unicode.IsControl) {
			continue
		}
		var out strings.Builder
		for _, r := range *text {
			if unicode.IsControl(r) {
				out.WriteString(strings.Repeat(" ", len(string(r))))
			} else {
				out.WriteRune(r)
			}
		}
		*text = out.String()
	}
}
