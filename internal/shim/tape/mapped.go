package tape

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/filemap"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// prepareViews opens the pages of mapped files that c names, in the steps that the live driver took.
func (d *driver) prepareViews(c *port.Call) {
	t := filemap.TheTable()
	if t == nil {
		return
	}
	for range filemap.MaxSteps {
		var question port.Call
		switch t.Prepare(c, kernel.At[abi.Memory](d.memory), &question) {
		case filemap.Forbidden:
			return
		case filemap.Wanted:
			d.answer(&question)
		}
	}
}

// syncViews is called before the process's state is read.
func syncViews() {
	if t := filemap.TheTable(); t != nil {
		t.Sync()
	}
}
