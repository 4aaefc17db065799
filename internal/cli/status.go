package cli

import (
	"cmp"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/window"
)

func statusCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "Show the fleet's health, how far it is sealed, and who holds the seal back",
		Args:  cobra.NoArgs,
		RunE: a.withCatalog(func(cmd *cobra.Command, c *catalog.Catalog) error {
			status, err := c.Status(cmd.Context())
			if err != nil {
				return err
			}
			peers, err := c.RecentPeers(cmd.Context(), status)
			if err != nil { // the rest is most needed when something is wrong
				fmt.Fprintln(a.stderr, "reprise: the list of outside peers is incomplete:", err)
			}
			report := reportStatus(status, peers)
			if a.json {
				return a.printJSON(report)
			}
			return a.printStatus(status, report)
		}),
	}
}

type statusReport struct {
	Now           time.Time            `json:"now"`
	SealedThrough time.Time            `json:"sealed_through"` // the year 1 until something is sealed
	WaitingFor    []seal.Wait          `json:"waiting_for"`
	Holes         []catalog.HoleReport `json:"holes"`
	Absent        []string             `json:"absent"`
	Hosts         []string             `json:"hosts"` // those that a seal now awaits
	Outside       []string             `json:"outside_peers"`
	Unknown       []string             `json:"unknown_peers"`
	Clusters      []clusterReport      `json:"clusters"`
	Draining      []catalog.Draining   `json:"draining,omitempty"`
}

type clusterReport struct {
	Name      string           `json:"name"`
	Problem   string           `json:"problem,omitempty"`
	Recorders []recorderReport `json:"recorders"`
	Hosts     []hostReport     `json:"hosts"`
	Archive   *archiveReport   `json:"archive,omitempty"`
}

type archiveReport struct {
	CopiedThrough time.Time    `json:"copied_through"` // the year 1 if nothing is known to be copied
	InUse         bool         `json:"in_use"`         // it is read in place of the recorders
	Gaps          []archiveGap `json:"gaps"`           // what the recorders had deleted or lost before it was copied
	Problem       string       `json:"problem,omitempty"`
}

type archiveGap struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

type recorderReport struct {
	Name        string `json:"name"`
	Group       string `json:"group"`
	State       string `json:"state"` // up, catching up or unreachable
	StoredBytes int64  `json:"stored_bytes"`
	Problem     string `json:"problem,omitempty"`
}

type hostReport struct {
	Name           string    `json:"name"`
	Group          string    `json:"group,omitempty"` // the one that its agent last reported to
	StoredThrough  time.Time `json:"stored_through"`
	Fenced         bool      `json:"fenced"`
	UnshippedBytes int64     `json:"unshipped_bytes"`
	Problem        string    `json:"problem,omitempty"`
}

func reportStatus(s *catalog.Status, peers []seal.Peer) statusReport {
	unsealed := catalog.Report(s.Unsealed)
	r := statusReport{Now: window.Time(s.Now), WaitingFor: unsealed.WaitingFor, Holes: unsealed.Holes, Absent: unsealed.Absent}
	r.Hosts, r.Outside = []string{}, addressesIn(peers, seal.PeerOutside)
	r.Unknown, r.Draining = addressesIn(peers, seal.PeerUnknown), s.Draining
	if s.SealedThrough != 0 {
		r.SealedThrough = window.Time(s.SealedThrough)
	}
	for _, c := range s.Clusters {
		cluster := clusterReport{Name: c.Manifest.Cluster, Hosts: []hostReport{}, Archive: reportArchive(c.Copied)}
		if c.Failure != nil {
			cluster.Problem = c.Failure.Error()
		}
		agents, groups := map[string]*api.AgentHealth{}, map[string]string{}
		for _, h := range c.Recorders {
			cluster.Recorders = append(cluster.Recorders, reportRecorder(h))
			for _, agent := range h.GetAgents() {
				if agent.Time >= agents[agent.Host].GetTime() {
					agents[agent.Host], groups[agent.Host] = agent, h.Group
				}
			}
		}
		for _, m := range c.Manifest.Roster.Members {
			if latest, _ := c.Manifest.Roster.Latest(m.Host); latest == m && c.Manifest.Removal(m).After == 0 {
				r.Hosts = append(r.Hosts, m.Host)
				cluster.Hosts = append(cluster.Hosts, hostReport{
					Name: m.Host, Group: groups[m.Host], StoredThrough: window.Time(c.Manifest.StoredThrough(m.Host)), Fenced: m.Until != 0,
					UnshippedBytes: agents[m.Host].GetUnshippedBytes(), Problem: agents[m.Host].GetProblem(),
				})
			}
		}
		r.Clusters = append(r.Clusters, cluster)
	}
	return r
}

func reportArchive(c *catalog.Copied) *archiveReport {
	if c == nil {
		return nil
	}
	r := &archiveReport{InUse: c.Needed, Gaps: []archiveGap{}}
	for _, gap := range c.Gaps {
		r.Gaps = append(r.Gaps, archiveGap{window.Time(gap.From), window.Time(gap.To)})
	}
	if c.Through != 0 {
		r.CopiedThrough = window.Time(c.Through)
	}
	if c.Failure != nil {
		r.Problem = c.Failure.Error()
	}
	return r
}

// lag says how far the archive is behind a time.
func (r *archiveReport) lag(now int64) string {
	switch {
	case r == nil:
		return "none"
	case r.Problem != "":
		return "unreadable"
	case r.CopiedThrough.IsZero():
		return "nothing yet"
	case r.InUse:
		return "in use; through " + showTime(r.CopiedThrough.UnixMicro())
	}
	return fmt.Sprint(showLength(now-r.CopiedThrough.UnixMicro()), " behind")
}

// showGaps lists the latest gaps, or returns "" if there are none.
func (r *archiveReport) showGaps() string {
	const most = 5
	var shown []string
	for _, gap := range r.Gaps[max(0, len(r.Gaps)-most):] {
		shown = append(shown, showTime(gap.From.UnixMicro())+" to "+showTime(gap.To.UnixMicro()))
	}
	if len(r.Gaps) > most {
		shown = append(shown, fmt.Sprintf("and %d earlier gaps (--json lists all)", len(r.Gaps)-most))
	}
	if len(shown) == 0 {
		return ""
	}
	return "it lacks " + strings.Join(shown, ", ")
}

func reportRecorder(h client.Health) recorderReport {
	r := recorderReport{Name: h.Recorder, Group: h.Group, State: "up", StoredBytes: h.GetStoredBytes(), Problem: h.GetProblem()}
	if h.HealthResponse == nil {
		r.State = "unreachable"
	} else if !h.Current {
		r.State = "catching up"
	}
	return r
}

func (a *app) printStatus(s *catalog.Status, report statusReport) error {
	if s.SealedThrough == 0 {
		fmt.Fprintln(a.stdout, "Nothing is known to be sealed yet.")
	} else {
		fmt.Fprintf(a.stdout, "Sealed through %s, %v ago.\n", showTime(s.SealedThrough), showLength(s.Now-s.SealedThrough))
	}
	for _, reason := range catalog.Report(s.Unsealed).Reasons(5) {
		fmt.Fprintln(a.stdout, " ", printable(reason))
	}

	fmt.Fprintf(a.stdout, "Hosts covered: %s. Outside peers in the last %v: %s.\n", showSome(report.Hosts), catalog.Lately, printable(showSome(report.Outside)))
	if len(report.Unknown) > 0 {
		fmt.Fprintf(a.stdout, "Unknown peers: %s. Enrol their hosts, or name them with `reprise peers add NAME ADDRESS`.\n", showSome(report.Unknown))
	}
	for _, group := range report.Draining {
		fmt.Fprintln(a.stdout, showDraining(group))
	}

	table := tabwriter.NewWriter(a.stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nCLUSTER\tRECORDERS\tSTORED\tHOSTS\tSLOWEST HOST\tARCHIVE")
	var problems []string
	problem := func(whose, what string) {
		if what != "" {
			problems = append(problems, whose+": "+printableLines(what))
		}
	}
	for _, c := range report.Clusters {
		up, stored, lag, slowest := 0, int64(0), int64(0), "-"
		byGroup := map[string]int64{} // the most that any of its recorders has stored
		for _, r := range c.Recorders {
			if r.State == "up" {
				up++
			} else {
				r.Problem = cmp.Or(r.Problem, r.State)
			}
			stored += max(r.StoredBytes-byGroup[r.Group], 0)
			byGroup[r.Group] = max(byGroup[r.Group], r.StoredBytes)
			problem("recorder "+r.Name, r.Problem)
		}
		for _, h := range c.Hosts {
			if behind := s.Now - h.StoredThrough.UnixMicro(); behind > lag && !h.Fenced {
				lag, slowest = behind, fmt.Sprintf("%s, %v behind", h.Name, showLength(behind))
			}
			problem("host "+h.Name, printable(h.Problem)) // on one line, so that it cannot pass for another's
		}
		fmt.Fprintf(table, "%s\t%d of %d up\t%s\t%d\t%s\t%s\n", c.Name, up, len(c.Recorders), showBytes(stored), len(c.Hosts), slowest, c.Archive.lag(s.Now))
		if c.Archive != nil {
			problem("the archive of "+c.Name, c.Archive.Problem)
			problem("the archive of "+c.Name, c.Archive.showGaps())
		}
	}
	if len(problems) > 0 {
		fmt.Fprintf(table, "\n%s\n", strings.Join(problems, "\n"))
	}
	return table.Flush()
}
