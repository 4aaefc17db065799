package simkernel

import (
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// contact says how the processes and requests that a scoped rerun leaves out could affect p after the change. It is "" if none could.
func (p *process) contact() string {
	w := p.world
	isLeftOut := func(id format.ProcessID) bool {
		return id != 0 && !slices.ContainsFunc(w.processes, func(other *process) bool { return other.Process.ID == id })
	}
	for _, o := range p.Openings {
		switch {
		case o.OpenedAt > w.until, o.ClosedAt != 0 && o.ClosedAt < w.changedAt:
		case o.Cut, slices.ContainsFunc(o.Correspondents, isLeftOut):
			return "is connected to a process that was left out"
		case o.Type == abi.Datagrams:
			return "can get datagrams from a process that was left out"
		case o.Outside() && o.Dialled():
			return sharesServer
		}
	}
	for _, server := range w.outside {
		if slices.ContainsFunc(server.talks, func(t *talk) bool { return t.socket.owner == p }) {
			return sharesServer
		}
	}
	if slices.ContainsFunc(p.cutTalks, func(t *talk) bool { return t.isNew }) {
		return "called a process that was left out"
	}
	if p.heldBack {
		return "got requests that were held back"
	}
	if p.usesFiles() {
		return "uses files, which a process that was left out may share"
	}
	return ""
}

const sharesServer = "uses an outside server, which a process that was left out may share"

// usesFiles reports whether p may have read or changed a file since the change.
func (p *process) usesFiles() bool {
	for f := range p.disk.all() {
		if len(f.uses) > 0 && !ofTheKernel(f.name) {
			return true
		}
	}
	return len(p.disk.firstUses) > 0 || p.leavesOtherFiles()
}
