package work

import "slices"

// A context.AfterFunc runs because one request set it and another, perhaps, ended its context. The notes cannot show which of
// the two its work is for. So it is given to the likelier, and the other is kept as a possible cause, which a trace only
// names.

// A cancellation is the run of a context.AfterFunc. That has two causes: whoever set it, and whoever ended its context.
type cancellation struct {
	others []Request // those of them that its claim is not for
}

func (c *cancellation) requests() []Request {
	if c == nil {
		return nil
	}
	return c.others
}

// afterFuncClaim returns the claim of a context.AfterFunc that works for one of its causes, and may for the other.
func afterFuncClaim(owner, other claim) *claim {
	owners := owner.requests()
	owner.cancellation = &cancellation{slices.DeleteFunc(other.requests(), func(r Request) bool { return slices.Contains(owners, r) })}
	return &owner
}
