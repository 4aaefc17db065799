package simkernel

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"golang.org/x/net/dns/dnsmessage"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/preamble"
)

// A delay makes a pool open another connection, and that begins with a lookup of its server's name, which the recording may lack.
// The model answers it as the recording has that question answered, or else as the process last had it answered before its checkpoint.
// Either holds only if the recording vouches for it at that time: by its time to live, by the same answer on both sides, or by a
// connection to one of its addresses. A resolver that the recording shows to be slow gives only its recorded answers.

// resolverFiles are what a process finds if the recording has no look at them. They send every name to the model.
var resolverFiles = map[string]string{
	"/etc/resolv.conf": "nameserver 127.0.0.53\n", "/etc/nsswitch.conf": "hosts: files dns\n", "/etc/hosts": "127.0.0.1 localhost\n::1 localhost\n",
}

// supplyResolverFile gives a process one of those. A new build has this machine's /etc/hosts.
func (p *process) supplyResolverFile(asked abi.Op, q *Question, name string) {
	text, isOne := resolverFiles[name]
	if !isOne || p.disk.files[name] != nil || p.Replaces != nil && name == "/etc/hosts" {
		return
	}
	if _, recorded := p.Answer(asked, q.Digest, p.last.Time); !recorded {
		f := p.fileAt(name)
		f.learn([]byte(text))
		f.touched = false
	}
}

// isResolver reports whether the server is one of DNS, whose queries change nothing.
func (o *outsider) isResolver() bool { return strings.HasSuffix(o.address, ":53") }

// isPromptResolver reports whether it is, and has answered every recorded query at once.
func (o *outsider) isPromptResolver() bool {
	return o.isResolver() && !slices.ContainsFunc(o.exchanges, func(x *baseline.Exchange) bool {
		answered := cmp.Or(x.Opening.ClosedAt, x.Opening.Life.LastAt)
		if asks(x) {
			answered = x.Answers[0].Time
		}
		return answered-x.Asks[0].Time-x.Opening.Life.Tempo.Stalled(x.Asks[0].Time, answered) >= longWait
	})
}

// A finding is a resolver's answer to one question.
type finding struct {
	dnsmessage.Message
	time, took int64
}

func (f *finding) addresses() (all []netip.Addr) {
	for _, record := range f.Answers {
		switch body := record.Body.(type) {
		case *dnsmessage.AResource:
			all = append(all, netip.AddrFrom4(body.A))
		case *dnsmessage.AAAAResource:
			all = append(all, netip.AddrFrom16(body.AAAA))
		}
	}
	return all
}

// gist is the same for two findings that differ only in the order of their records, and in their times to live.
func (f *finding) gist() string {
	records := []string{f.RCode.String()}
	for _, record := range f.Answers {
		records = append(records, record.Body.GoString())
	}
	slices.Sort(records)
	return strings.Join(records, " ")
}

// covers reports whether a resolver may still give the finding at a time.
func (f *finding) covers(now int64) bool {
	return f.time <= now && !slices.ContainsFunc(f.Answers, func(record dnsmessage.Resource) bool { return now > f.time+int64(record.Header.TTL)*1e6 })
}

// findings returns the resolver's recorded answers to a question, in order.
func (o *outsider) findings(q dnsmessage.Question) []*finding {
	if o.found == nil {
		o.found = map[dnsmessage.Question][]*finding{}
		for _, x := range o.exchanges {
			if f := new(finding); asks(x) && f.Unpack(x.Answers[0].Payload) == nil && len(f.Questions) == 1 {
				f.time, f.took = x.Asks[0].Time, x.Answers[0].Time-x.Asks[0].Time
				o.found[f.Questions[0]] = append(o.found[f.Questions[0]], f)
			}
		}
	}
	return o.found[q]
}

// resolve answers a query. It runs between waves.
func (t *talk) resolve(query []byte, seq uint64, now int64) {
	p := t.socket.owner
	var asked dnsmessage.Message
	if asked.Unpack(query) != nil || len(asked.Questions) != 1 {
		p.doubt(seq, "DNS", "a query was not understood, and got no answer").unanswered = true
		return
	}
	question := asked.Questions[0]
	f, holds := p.recordedFinding(t.with.findings(question), now)
	if f == nil {
		f, holds = p.earlierFinding(question, now)
	}
	if !holds {
		d := p.doubt(seq, "DNS", fmt.Sprintf("it looked up %s, and the recording does not show what that name led to then", strings.TrimSuffix(question.Name.String(), ".")))
		if d.unanswered = f.RCode == dnsmessage.RCodeRefused; p.Replaces != nil {
			d.Remedy = "give the address with --resolve NAME=IP"
		}
	}
	reply := f.Message
	reply.ID = asked.ID
	b, _ := reply.Pack() // it was unpacked, or has only addresses
	t.socket.receive(&frame{at: now + f.took, bytes: b, epoch: -1, sender: t.socket.remote})
}

// recordedFinding returns the one of some that is nearest to a time, or nil, and reports whether it holds then.
func (p *process) recordedFinding(all []*finding, now int64) (nearest *finding, holds bool) {
	if len(all) == 0 {
		return nil, false
	}
	next, _ := slices.BinarySearchFunc(all, now, func(f *finding, at int64) int { return cmp.Compare(f.time, at) })
	around := all[max(next-1, 0):min(next+1, len(all))]
	nearest = baseline.Nearest(around, now, func(f *finding) int64 { return f.time })
	switch {
	case max(nearest.time-now, now-nearest.time) <= p.world.Tolerance:
		return nearest, true
	case len(around) == 2:
		return nearest, around[0].gist() == around[1].gist()
	}
	return nearest, len(nearest.Answers) == 0 || nearest.covers(now) || p.isConnectedTo(nearest.addresses(), now)
}

// earlierFinding is recordedFinding for what the process had been told before its checkpoint. It refuses a name that it has never found.
func (p *process) earlierFinding(q dnsmessage.Question, now int64) (f *finding, holds bool) {
	f = &finding{took: 2 * nearby}
	f.Header, f.Questions = dnsmessage.Header{Response: true, RecursionAvailable: true, RCode: dnsmessage.RCodeRefused}, []dnsmessage.Question{q}
	addresses := p.earlierAddresses(q.Name.String())
	if len(addresses) == 0 || q.Type != dnsmessage.TypeA && q.Type != dnsmessage.TypeAAAA {
		return f, false
	}
	f.RCode = dnsmessage.RCodeSuccess
	for _, ip := range addresses {
		record := dnsmessage.Resource{Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}}
		if ip.Is4() && q.Type == dnsmessage.TypeA {
			record.Body = &dnsmessage.AResource{A: ip.As4()}
		} else if ip.Is6() && q.Type == dnsmessage.TypeAAAA {
			record.Body = &dnsmessage.AAAAResource{AAAA: ip.As16()}
		}
		if record.Body != nil {
			f.Answers = append(f.Answers, record)
		}
	}
	// A new build stands for one that had started when the old one did, and had been told the same.
	return f, p.Replaces != nil || p.isConnectedTo(addresses, now)
}

// earlierAddresses returns those that the process last found for the longest name that a query begins with. A search domain may follow that.
func (p *process) earlierAddresses(query string) (addresses []netip.Addr) {
	if p.world.Preamble == nil {
		return nil
	}
	var best []string
	for line := range strings.Lines(string(p.world.Preamble(cmp.Or(p.Replaces, p.Life), preamble.NamesFD))) {
		words := strings.Fields(line)
		if len(words) > 0 && strings.HasPrefix(query, strings.TrimSuffix(words[0], ".")+".") && (best == nil || len(words[0]) > len(best[0])) {
			best = words
		}
	}
	for _, word := range best {
		if ip, err := netip.ParseAddr(word); err == nil {
			addresses = append(addresses, ip.Unmap())
		}
	}
	return addresses
}

// isConnectedTo reports whether the recording has the process connected to one of some addresses at a time.
func (p *process) isConnectedTo(addresses []netip.Addr, now int64) bool {
	return slices.ContainsFunc(cmp.Or(p.Replaces, p.Life).Openings, func(o *baseline.Opening) bool {
		peer, _ := baseline.AddrPort(o.Remote)
		return o.OpenAt(now) && !o.Refused && slices.Contains(addresses, peer.Addr())
	})
}
