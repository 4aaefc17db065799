package edits

import "slices"

const natsClient = "github.com/nats-io/nats.go/nats.go"

// natsHooks say which goroutine publishes or handles each message. The client passes them through buffers and lists under
// a mutex, which make no notes. Only traces use these, and say what they lack, so a version that they do not fit gets no warning.
func natsHooks(src Source) (edits []Edit, omitted []string) {
	edits = []Edit{
		before(natsClient, "if err := nc.bw.appendBufs(mh, hdr, data, _CRLF_BYTES_);", "repriseNotePublish(subj, data); ", "a message is published"),
		before(natsClient, "if mf != nil {\n\t\tif m = mf(m);", "repriseNoteReceive(m.Subject, m.Data, m.repriseAddress()); ", "or parsed"),
		before(natsClient, "mcb(m)\n", "repriseNoteDispatch(m.repriseAddress()); ", "or given to its callback"),
	}
	if slices.ContainsFunc(edits, func(e Edit) bool { return !src.has(e.File, e.Old) }) {
		return nil, nil
	}
	return edits, nil
}
