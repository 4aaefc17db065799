package simkernel

import "reprise.dev/reprise/internal/rerun/baseline"

// A proxyRoute is one process's requests of one method to one outside server.
type proxyRoute struct {
	client *process
	server *outsider
	method string
}

// accountedSends returns the requests to the outside that cannot have reached a recorded process unlinked.
// Those are the linked ones, those of an outage, and those with a tag that come before or after all the linked ones of their route.
// That route passes tags on, so their deliveries lie outside their server's log.
func (w *World) accountedSends() map[sendID]bool {
	accounted := map[sendID]bool{}
	w.eachRelayed(func(_, _ *talk, r *baseline.Request) {
		accounted[sendID{uint64(r.Sender.Process), r.Sender.Seq}] = true
	})
	eachHeaded := func(visit func(proxyRoute, sendID)) {
		w.eachTalk(func(t *talk) {
			for _, r := range t.script.Requests {
				if p := t.socket.owner; t.with != nil && r.Headed {
					visit(proxyRoute{p, t.with, r.Method}, sendID{uint64(p.Process.ID), r.Seq})
				}
			}
		})
	}
	eachHeaded(func(r proxyRoute, id sendID) {
		if x := r.server.proxy; x != nil && x.lostSends[id] {
			accounted[id] = true
		}
	})
	first, last := map[proxyRoute]uint64{}, map[proxyRoute]uint64{}
	eachHeaded(func(r proxyRoute, id sendID) {
		if !accounted[id] {
			return
		}
		if last[r] = max(last[r], id.seq); first[r] == 0 || id.seq < first[r] {
			first[r] = id.seq
		}
	})
	eachHeaded(func(r proxyRoute, id sendID) {
		if last[r] != 0 && (id.seq < first[r] || id.seq > last[r]) {
			accounted[id] = true
		}
	})
	return accounted
}
