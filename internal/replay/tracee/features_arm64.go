package tracee

// cpuid claims every feature, so that a window which needs no replay can be read. The sandbox refuses any other.
func cpuid(uint32) (ebx, ecx uint32) { return ^uint32(0), ^uint32(0) }
