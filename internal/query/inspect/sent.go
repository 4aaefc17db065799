package inspect

import "reprise.dev/reprise/internal/format"

// SentAt returns the send of a delivery, or nil. It is much quicker than Link.
func (in *Inspector) SentAt(e *Event) *format.EventID { return in.otherEnd(e).SentAt }
