package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// takeStandingMode writes in the ring the mode that abi.ModesFile gives the process. It comes before the ring is
// published, so the agent's word is always the later.
func (d *netLayer) takeStandingMode() {
	fd := kernel.Open(d.folder, abi.ModesFile, 0)
	if fd < 0 {
		return
	}
	var rule abi.ModeRule
	var general, particular abi.Mode
	for entry := kernel.BytesOf(&rule); kernel.Read(fd, entry) == int64(len(entry)); {
		switch {
		case !rule.Names(kernel.CString(d.setup.Service), kernel.CString(d.setup.Name), d.binary.Bytes()):
		case rule.Binary.Size == 0:
			general = rule.Mode
		default:
			particular = rule.Mode
		}
	}
	kernel.Close(fd)
	ring().Ordered = uint64(max(general, particular))
}
