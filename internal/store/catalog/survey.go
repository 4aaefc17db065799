package catalog

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"time"

	"reprise.dev/reprise/internal/clockbounds"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/threshold"
	"reprise.dev/reprise/internal/window"
)

// pullPage is the most time that a pull judges at once. Two epochs before it are read as well.
const pullPage = 5 * time.Minute

// A survey is what a pull keeps of a span's summaries, which it reads a page at a time.
type survey struct {
	seal.Span
	wanting *seal.Span // the first page that the request does not accept; if there is one, the rest is incomplete

	digest  *window.Digest
	closure seal.Closure
	start   start
	lacks   []string
	gaps    []seal.Gap
	blocks  seal.Blocks
	only    seal.Selection
	peers   *format.PeerTable
	talked  map[netip.Prefix]bool    // every peer in the evidence, and all that those led to
	chunks  map[string][]format.Hash // those that each group's summaries name

	partial bool
	judged  map[format.ProcessID]bool // those that some verdict knew of

	unclosed []hostid.ID
	unstated []hostid.ID               // their inventories have yet to state some of the span
	unbroken bool                      // as Verdict.HasAllPromises says of the last page
	promised map[string]seal.Stretches // by host: the time of the span that its summaries speak for

	// These are set once every page is accepted.
	end          clockbounds.Cut
	planned      *window.Manifest
	onlyOverview bool // the plan may lack the logs that close its cut, and must serve for nothing else
	endOpen      bool // logs that the seal does not await may still come: an unselected host's, or those that only an older agent's word says are needed
}

// survey judges the time from through to. An instant's state does not depend on the span that it is judged in,
// and a window needs the segments that any of its instants need. So the pages' results can be joined.
func (c *Catalog) survey(ctx context.Context, v *view, r Request, from, to int64) (*survey, error) {
	s := &survey{Span: seal.Span{From: from}, digest: window.NewDigest(from, to), closure: seal.Closure{}, chunks: map[string][]format.Hash{}}
	s.only, s.promised, s.onlyOverview = r.Only, map[string]seal.Stretches{}, r.forOverview
	s.partial, s.judged, s.talked = r.Partial, map[format.ProcessID]bool{}, map[netip.Prefix]bool{}
	var added map[*format.Summary]bool // those of the page before
	for done := false; !done; from = s.To + 1 {
		end := from + c.pageLength(v, pullPage) - 1
		if done = end >= to || end >= v.now; done { // there are no summaries of the future
			end = to
		}
		verdict, err := c.evaluate(ctx, v, from, end)
		if err != nil {
			return nil, err
		}
		v.followsCheckpoints = false // a later page begins anywhere
		page := verdict.Span(from, end)
		s.Span = s.Then(page)
		if s.wanting == nil && !r.accepts(page) {
			s.wanting = &page
		}
		if s.wanting != nil {
			continue
		}
		s.closure.Add(verdict.Closure(from, end))
		s.gaps = seal.JoinGaps(append(s.gaps, verdict.Gaps(from, end)...))
		s.blocks = append(s.blocks, verdict.Blocks(from, end)...)
		s.unclosed = append(s.unclosed, verdict.Unclosed(from, end)...)
		s.unbroken = verdict.HasAllPromises(end)
		if from == s.From {
			s.start = startOf(v, verdict, page)
		}
		s.lacks = verdict.Lacks(s.Span)
		s.notePromises(verdict.Summaries(), from, end)
		for _, id := range verdict.Processes() {
			s.judged[id] = true
		}
		unstated, err := c.readStatements(ctx, v, verdict.Summaries(), end, s.digest.AddStatement)
		if err != nil {
			return nil, err
		}
		s.unstated = append(s.unstated, unstated...)

		summaries, before := append(verdict.Summaries(), verdict.OriginSummaries(s.closure)...), added
		if added = nil; !done {
			added = make(map[*format.Summary]bool, len(summaries))
			for _, summary := range summaries {
				added[summary] = true
			}
		}
		summaries = slices.DeleteFunc(summaries, func(summary *format.Summary) bool { return before[summary] })
		s.peers = verdict.PeerTable(from, end).Add(s.peers)
		s.notePeers(summaries)
		s.digest.AddUploads(verdict.LateUploads())
		s.noteChunks(slices.Concat(summaries, verdict.LateUploads()), c.elsewhere)
		if !done {
			s.digest.Add(summaries)
			continue
		}
		// The digest takes the place of the last page's summaries in memory, some hosts at a time.
		if verdict = verdict.Ending(); int64(len(c.parsed)) > threshold.Of.SummariesPerPage {
			c.parsed, c.elsewhere, c.listed = map[client.ID]*format.Summary{}, nil, seal.Stretch{}
		}
		for some := range slices.Chunk(summaries, int(threshold.Of.FewSummaries)) {
			s.digest.Add(some)
			clear(some)
		}
		return s, c.closeEnd(ctx, v, s, verdict)
	}
	return s, nil
}

// notePromises takes in the summaries of a page, of which each host's are in order.
func (s *survey) notePromises(summaries []*format.Summary, from, to int64) {
	for _, summary := range summaries {
		promise, own := seal.Stretch{From: max(from, min(summary.Since+1, summary.Time)), To: min(to, summary.Time)}, s.promised[summary.Host]
		if n := len(own) - 1; promise.From > promise.To {
			continue
		} else if n >= 0 && own[n].To+1 == promise.From {
			own[n].To = promise.To
		} else {
			s.promised[summary.Host] = own.With(promise)
		}
	}
}

func (s *survey) notePeers(summaries []*format.Summary) {
	for _, summary := range summaries {
		for _, p := range summary.Peers {
			s.talked[p.Prefix()] = true
			for _, b := range p.Backends {
				s.talked[b.Address.Prefix] = true
			}
		}
	}
	delete(s.talked, netip.Prefix{})
}

// noteChunks takes in the chunks that some summaries name. Elsewhere is as in a Catalog.
func (s *survey) noteChunks(summaries []*format.Summary, elsewhere map[*format.Summary]string) {
	for _, summary := range summaries {
		group := cmp.Or(elsewhere[summary], summary.Cluster)
		s.chunks[group] = append(s.chunks[group], summary.Chunks()...)
	}
}

func (s *survey) plan(c seal.Closure) *window.Manifest {
	return s.digest.Plan(window.Span{
		From: s.From, To: s.To, Sealed: true, Absent: s.lacks, Missing: reportGaps(s.gaps),
		Only: s.only, Chosen: s.only.Has, Holds: c.Holds, Through: c.Through, Peers: s.peers,
		End: &s.end, Preceding: reportGaps(s.start.gaps),
		// The summaries that close the cut may tell of a process that no verdict knew, and that keeps no time from being sealed.
		MayLack: func(id format.ProcessID) bool { return s.partial || !s.judged[id] },
	})
}
