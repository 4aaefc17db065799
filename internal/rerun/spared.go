package rerun

import (
	"context"
	"slices"

	"reprise.dev/reprise/internal/links"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/faultmatch"
	"reprise.dev/reprise/internal/window"
)

// findSpared notes, for each life, the first recorded input that a fault would reach if a tag had named its sender.
func findSpared(ctx context.Context, w *window.Window, lives []*baseline.Life, rules []abi.Rule, until int64) error {
	rules = slices.DeleteFunc(slices.Clone(rules), func(r abi.Rule) bool { return !faultmatch.NamesSender(&r) })
	if len(rules) == 0 {
		return nil
	}
	table := links.New(w)
	return parallel.Each(ctx, lives, func(l *baseline.Life) error {
		own := slices.DeleteFunc(slices.Clone(rules), func(r abi.Rule) bool { return !faultmatch.Concerns(&r, simkernel.PartyOf(l.Process)) })
		for _, s := range l.Segments {
			c := w.Records(s)
			for len(own) > 0 && c.Next() && c.Record.Time <= until {
				r := &c.Record
				if r.Kind != abi.Read && r.Kind != abi.Deliver || l.AsLinked(r).Peer != 0 {
					continue
				}
				if i := slices.IndexFunc(own, func(rule abi.Rule) bool { return spares(&rule, w, table, s, r) }); i >= 0 {
					l.Spared = &baseline.Spared{Fault: own[i].ID, Seq: r.Seq, Time: r.Time}
					return nil
				}
			}
			if err := c.Err(); err != nil {
				return err
			}
		}
		return nil
	})
}

// spares reports whether a rule passes over an input with no tag, which a recorded process that the rule names may have sent.
func spares(rule *abi.Rule, w *window.Window, table *links.Table, s *window.Segment, r *abi.Record) bool {
	isMessage := r.Kind == abi.Deliver
	form := faultmatch.FormOf(r, !isMessage && r.Conn == 0)
	if r.Time < rule.Start || r.Time >= rule.Until || form == faultmatch.Carried { // its messages may have headers
		return false
	}
	var method []byte
	if isMessage {
		method = r.Data
	}
	to := simkernel.PartyOf(s.Process)
	covers := func(from *faultmatch.Party) bool {
		from.ByHeader = isMessage
		return faultmatch.Covers(rule, form, from, to, method)
	}
	if covers(&faultmatch.Party{Name: abi.NameOf(faultmatch.Outside)}) {
		return false
	}
	sender, recorded := table.Peer(s, r)
	return recorded && slices.ContainsFunc(w.Processes, func(p *window.Process) bool {
		return (p.ID == sender || sender == 0 && p != s.Process) && covers(simkernel.PartyOf(p))
	})
}
