package faultmatch

import "reprise.dev/reprise/internal/shim/abi"

// Concerns reports whether a rule could ever fire in a party.
func Concerns(r *abi.Rule, p *Party) bool { return targets(r, p) || r.Mutual && names(&r.From, p) }

func targets(r *abi.Rule, p *Party) bool {
	return names(&r.To, p) && matches(&r.Service, p.Service.Text()) && matches(&r.Cluster, p.Cluster.Text())
}

// joins reports whether a rule covers what one party sends to another.
func joins(r *abi.Rule, from, to *Party) bool {
	if r.Kind != abi.Partition {
		return names(&r.From, from) && targets(r, to) || r.Mutual && names(&r.From, to) && targets(r, from)
	}
	return parts(r, from, to) || r.Mutual && parts(r, to, from)
}

// parts is joins for one direction of a partition. A side that is not named is the rest of the
// fleet: neither the other side, nor the outside.
func parts(r *abi.Rule, from, to *Party) bool {
	switch {
	case r.From.Size == 0:
		return targets(r, to) && !targets(r, from) && string(from.Name.Text()) != Outside
	case r.To.Size == 0 && names(&r.From, to):
		return false
	}
	return names(&r.From, from) && targets(r, to)
}

func names(globs *abi.Name, p *Party) bool {
	return matches(globs, p.Name.Text()) || p.Service.Size > 0 && matches(globs, p.Service.Text()) ||
		p.Cluster.Size > 0 && matches(globs, p.Cluster.Text())
}

// calls reports whether globs match a method, or what people call it for short: Commit or
// Ledger/Commit for /freight.Ledger/Commit, and POST or /book for "POST /book".
func calls(globs *abi.Name, method []byte) bool {
	for i, c := range method {
		if (c == '/' || c == '.' || c == ' ') && matches(globs, method[i+1:]) || c == ' ' && matches(globs, method[:i]) {
			return true
		}
	}
	return globs.Size == 0 || len(method) > 0 && matches(globs, method)
}

// matches reports whether there are no globs, or one of them matches text.
func matches(globs *abi.Name, text []byte) bool {
	all, start := globs.Text(), 0
	for i := 0; i <= len(all); i++ {
		if i == len(all) || all[i] == ',' {
			if glob(all[start:i], text) {
				return true
			}
			start = i + 1
		}
	}
	return len(all) == 0
}

// glob matches * with any bytes, and ? with any one.
func glob(pattern, text []byte) bool {
	p, t, star, swallowed := 0, 0, -1, 0
	for t < len(text) {
		switch {
		case p < len(pattern) && pattern[p] == '*':
			p, star, swallowed = p+1, p, t
		case p < len(pattern) && (pattern[p] == '?' || pattern[p] == text[t]):
			p, t = p+1, t+1
		case star >= 0:
			swallowed++
			p, t = star+1, swallowed
		default:
			return false
		}
	}
	for p < len(pattern) && pattern[p] == '*' {
		p++
	}
	return p == len(pattern)
}

// Aims reports whether a party is one that a rule is aimed at: a receiver, or if the rule names
// none, a sender.
func Aims(r *abi.Rule, p *Party) bool {
	if r.To.Size == 0 && r.Service.Size == 0 && r.Cluster.Size == 0 {
		return Sends(r, p)
	}
	return targets(r, p)
}

// Sends reports whether a party is one that a rule names as a sender. It is true of all if the rule names the outside.
func Sends(r *abi.Rule, p *Party) bool { return names(&r.From, p) || matches(&r.From, []byte(Outside)) }

// NamesSender reports whether a rule may depend on which recorded process sent a message.
func NamesSender(r *abi.Rule) bool {
	return r.Kind == abi.Partition || r.From.Size > 0 && string(r.From.Text()) != Outside || r.Mutual
}

// NeedsTagsOf reports whether a rule may have to know that a party is the sender.
func NeedsTagsOf(r *abi.Rule, p *Party) bool {
	return NamesSender(r) && (names(&r.From, p) || r.Mutual && targets(r, p))
}

// HoldsInput reports whether a rule may have to keep bytes from a party that are no RPC's.
func HoldsInput(r *abi.Rule, p *Party) bool {
	return Concerns(r, p) && (ActsOnBytes(r, Frame) || ActsOnBytes(r, Datagram))
}

// ActsOnBytes reports whether a rule can fire on a form that has no method.
func ActsOnBytes(r *abi.Rule, form Form) bool {
	var sender Party
	return r.Method.Size == 0 && applies(r, form, &sender)
}

// Spares reports whether a rule covers what one party sends to another, but only if tags name the sender.
func Spares(r *abi.Rule, from, to *Party) bool {
	outside := Party{Name: abi.NameOf(Outside)}
	return joins(r, from, to) && !joins(r, &outside, to)
}

// MayPick reports whether a rule could fire on a message at a time, if the right party had sent it.
func MayPick(r *abi.Rule, now int64, form Form, method []byte) bool {
	sender := Party{ByHeader: true}
	return r.Start <= now && now < r.Until && form != Carried && applies(r, form, &sender) && calls(&r.Method, method)
}
