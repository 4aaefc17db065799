package tape

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// boot answers the runtime as it starts with no image; see abi.EnvBoot. Once that is ready, it sends the header
// that an image would have, and the tape takes over.
func (d *driver) boot(c *port.Call) {
	const noSuchCall = 38
	c.Mono, c.Result = 1, 0
	switch c.Op {
	case port.OpBoot:
		d.setup, d.booting = *kernel.At[port.Setup](c.Args[0]), true
	case abi.OpInstruction:
		*kernel.At[[4]uint32](c.Args[3]) = port.InstructionOnAnyCore(c.Args[0], uint32(c.Args[1]), uint32(c.Args[2]))
	case port.OpBegin:
		setup := &d.setup
		header := abi.Image{
			Magic: abi.ImageMagic, Features: port.Features(), Text: port.TextSum(),
			TLS: uint64(setup.TLS), Memory: uint64(setup.Memory), FaultHandler: uint64(setup.FaultHandler),
		}
		d.memory, d.booting = setup.Memory, false
		d.send(&abi.Record{Kind: abi.Start, Data: d.scratch[:copy(d.scratch[:], kernel.BytesOf(&header))]})
	default:
		if c.Op < abi.OpClock && c.Op != kernel.SysFcntl { // the runtime checks that the standard descriptors are open
			c.Result = -noSuchCall
		}
	}
}
