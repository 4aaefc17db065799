package port

// InstructionOnAnyCore is Instruction, less what CPUID says of which core it ran on.
func InstructionOnAnyCore(which uintptr, ax, cx uint32) [4]uint32 {
	registers := Instruction(which, ax, cx)
	switch {
	case which != CPUID:
	case ax == 1:
		registers[1] &^= 0xff << 24 // the APIC id
	case ax == 0xb || ax == 0x1f:
		registers[3] = 0 // the x2APIC id
	case ax == 0x8000001e: // AMD's ids of the APIC, the core and the node
		registers[0], registers[1], registers[2] = 0, registers[1]&^0xff, registers[2]&^0xff
	}
	return registers
}
