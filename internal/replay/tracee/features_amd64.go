package tracee

// cpuid returns what the instruction leaves in EBX and ECX, for subleaf 0.
func cpuid(leaf uint32) (ebx, ecx uint32)
