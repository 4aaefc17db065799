package inspect

import "reprise.dev/reprise/internal/window"

// Beside returns an Inspector of a rerun of in's window, which need not scan the binaries that in has.
func (in *Inspector) Beside(rerun *window.Window) *Inspector {
	other := New(rerun)
	for binary, scan := range in.schemas.Range {
		other.schemas.Store(binary, scan)
	}
	return other
}

// ScanBinaries finds the types of the window's messages now, so that a search need not wait for them.
func (in *Inspector) ScanBinaries() {
	for _, p := range in.Processes {
		_, _ = in.schema(p) // a search reports any failure
	}
}
