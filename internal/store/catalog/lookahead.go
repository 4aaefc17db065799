package catalog

import (
	"context"
	"errors"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
)

// What makes some time whole may be in a summary of minutes later: a stalled host's backlog, the fate of a checkpoint,
// an upload. One reader has it by chance, since it judges a long time, and stores a seal. Another judges a second of that time.
//
// Invariant: a reader goes on for as long as some host's later summaries could change the verdict, so both find the same.
// It keeps only what could, so that its memory does not grow with the fleet times the distance.

// Hosts' later summaries are asked for by name if they are threshold.Of.FewHosts, or one in fewOfAll. For more, the whole fleet's are listed.
const fewOfAll = 4

// A lookAhead says which of the summaries after the judged time are read.
type lookAhead struct {
	near    int64               // all that begin by this time
	hosts   map[hostid.ID]int64 // all of these hosts', each through its time
	uploads int64               // and any with Uploads through this time, for those alone
	few     int                 // how many hosts are asked for by name, at most
}

// isWhole reports whether all of a summary is evidence. l may be nil.
func (l *lookAhead) isWhole(s *format.Summary) bool {
	return l == nil || s.Since <= l.near || s.Time <= l.hosts[s.HostID()]
}

func (l *lookAhead) keeps(s *format.Summary) bool {
	return l.isWhole(s) || len(s.Uploads) > 0 && s.Time <= l.uploads
}

// fleetThrough returns how far every host's summaries must be listed, of those up to an end.
func (l *lookAhead) fleetThrough(end int64) int64 {
	if l == nil || len(l.hosts) > l.few {
		return end
	}
	return min(end, max(l.near, l.uploads))
}

// extend reports whether some lacking summary is stored, and was not read by a listing up to an end. If so, the next has it up to another.
func (l *lookAhead) extend(lack lack, end, next int64) (extended bool) {
	for host, stored := range lack.summaries {
		extended = extended || stored > min(end, max(l.near, l.hosts[host]))
	}
	for _, stored := range lack.uploads {
		extended = extended || stored > min(end, max(l.near, l.uploads))
	}
	if !extended || next <= l.near {
		return extended
	}
	for host := range lack.summaries {
		l.hosts[host] = next
	}
	if len(lack.uploads) > 0 {
		l.uploads = next
	}
	return true
}

// listHosts reads from one group the summaries of the hosts that are followed, from one time through another.
func (c *Catalog) listHosts(ctx context.Context, group *client.Cluster, from, to int64) (_ []found, complete bool, _ error) {
	if from > to {
		return nil, true, nil
	}
	var mu sync.Mutex
	var listing sync.WaitGroup
	var all []found
	var failures error
	complete = true
	for host, through := range c.lookAhead.hosts {
		if host.Cluster != group.Main().Name || through < from {
			continue
		}
		listing.Go(func() {
			entries, whole, err := group.SkimHost(ctx, host.Name, from, min(to, through))
			var list []found
			if err == nil {
				list, err = c.parse(group, entries)
			}
			mu.Lock()
			defer mu.Unlock()
			all, complete, failures = append(all, list...), complete && whole, errors.Join(failures, err)
		})
	}
	listing.Wait()
	return all, complete, failures
}

// A lack has the hosts whose later summaries could change a span's state, and how far each is stored.
type lack struct {
	summaries, uploads map[hostid.ID]int64
	// anyone says that a host which has yet to join could change it too.
	anyone bool
}

// lackOf returns that of a span, whose evidence was listed up to an end. A host ships in order, so after its first promise beyond
// the span it can add only what it owes, an upload, or the name of a process that it lost track of.
func (v *view) lackOf(verdict *seal.Verdict, s seal.Span, runUp, end int64) lack {
	l := lack{summaries: map[hostid.ID]int64{}, uploads: map[hostid.ID]int64{}}
	if s.State == seal.Sealed {
		return l
	}
	awaited, unstated, named := map[hostid.ID]bool{}, map[hostid.ID]bool{}, map[string]bool{}
	l.anyone = verdict.WantsLater(s.From, s.To) || slices.Contains(s.Absent, seal.UnknownHost)
	for _, w := range s.Waits {
		host := hostid.ID{Cluster: w.Cluster, Name: w.Host}
		awaited[host], unstated[host] = true, unstated[host] || w.For == seal.AwaitedInventory
		// Nothing that another host says later can stand in for a cluster that cannot be read.
		l.anyone = l.anyone || w.Host == "" && !v.cannotRead(w.Cluster)
	}
	for _, host := range s.Absent {
		named[host] = true
	}
	for _, h := range s.Holes {
		named[h.Process.Host] = true
	}
	disputed := v.disputes(verdict, s)
	accounts, sendersBy := verdict.Accounts(s.To), verdict.SendersBy(s.To)
	uploaders, peerReach := verdict.MayUpload(s.From, s.To), verdict.PeerReach(s.From, s.To)
	for _, m := range v.manifests {
		for name, stored := range m.Stored {
			host := hostid.ID{Cluster: m.Cluster, Name: name}
			a, through := accounts[host], int64(-1) // it is read until it has promised more than this
			switch {
			case unstated[host], a.Owes && (awaited[host] || named[name] || l.anyone || s.State == seal.Broken):
				through = a.Promised
			case awaited[host], disputed && named[name], l.anyone && (disputed || a.Interrupted):
				through = s.To + runUp
			case l.anyone:
				through = max(sendersBy, s.To+peerReach)
			case peerReach > 0, slices.Contains(s.Absent, name):
				through = s.To + peerReach
			}
			if a.Promised <= through {
				l.summaries[host] = stored
			} else if uploaders[host] && max(a.Promised, min(end, stored)) <= s.To+format.UploadWithin {
				l.uploads[host] = stored
			}
		}
	}
	return l
}

// disputes reports whether a verdict blocks some of a span that has a stored seal, though nothing is known to be lost or out of reach.
// Whoever stored that seal had read more.
func (v *view) disputes(verdict *seal.Verdict, s seal.Span) bool {
	if len(v.only) > 0 || !v.isPlain(seal.Stretch{From: s.From, To: s.To}) {
		return false
	}
	return slices.ContainsFunc(v.sealed.Without(v.allDoubted()).Within(s.From, s.To), func(sealed seal.Stretch) bool {
		return verdict.Span(sealed.From, sealed.To).State != seal.Sealed
	})
}
