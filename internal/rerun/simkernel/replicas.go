package simkernel

import (
	"slices"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/stores"
	"reprise.dev/reprise/internal/shim/abi"
)

// A server with no copy may be a replica of one that has, and gives its recorded answers whatever the copy has been told.
// Invariant: such an answer is a guess if a write that the copy took may bear on it.

// noteCallToCopy adds a write that the model has answered to its request.
func (t *talk) noteCallToCopy(b []byte, write *abi.Record) {
	if !t.awaitsCopy {
		t.copyCalls = append(t.copyCalls, &stores.Call{Process: t.socket.owner.index, Seq: write.Seq, Sent: write.Time, Clock: write.Mono + write.Wall})
	}
	c := t.copyCalls[len(t.copyCalls)-1]
	c.Request, t.awaitsCopy = append(c.Request, b...), true
}

// mayHaveReplica reports whether some servers of one protocol that Reprise decodes have both a copy and a recorded answer.
func mayHaveReplica(group []*outsider) bool {
	return group[0].Protocol != stores.Unknown && slices.ContainsFunc(group, func(o *outsider) bool { return o.copy == nil })
}

// doubtUndecodedReplicas is for a copy whose requests only it decodes: of MySQL, or behind TLS. Any write that has moved may then bear on any answer.
func (w *World) doubtUndecodedReplicas(store *outsider, movedWrite int64) {
	if store.Protocol != stores.Unknown {
		return
	}
	own := store.framing()
	isLike := func(o *outsider) bool { return o != nil && o.copy == nil && own != "" && o.framing() == own }
	const remedy = "apply the change live; a server that is not in the file of --scratch may be this one's replica"
	w.doubtInputsAfter(movedWrite, store, "a write to this store", remedy, isLike)
}

// framing says how a server's requests are wrapped, if that is as a store's may be. Otherwise it is "".
func (o *outsider) framing() string {
	if o.Protocol != stores.Unknown || slices.ContainsFunc(o.openings, func(c *baseline.Opening) bool { return c.HTTP1 || c.FreeFrom != 0 }) {
		return ""
	}
	for _, c := range o.Recorded {
		switch b := c.Request; {
		case len(b) < 5:
		case b[0] == 23 && b[1] == 3: // application data
			return "TLS"
		case b[3] == 0 && int(b[0])|int(b[1])<<8|int(b[2])<<16 == len(b)-4: // the length, and the first number of a command
			return "MySQL"
		}
	}
	return ""
}
