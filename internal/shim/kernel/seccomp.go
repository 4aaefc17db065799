package kernel

// A service may install a seccomp filter that allows all of its own calls, and kills for one that only the shim makes. No list
// of the shim's calls would stay complete. So Call runs each such filter itself, and answers EPERM where the kernel might kill.
// The invariant: no call that the shim makes for itself reaches a filter that would do more than fail it.

// SysSeccomp is the call that installs one.
const SysSeccomp = 317

// A Filter is a seccomp program, in classic BPF.
type Filter []Instruction

// An Instruction is a struct sock_filter.
type Instruction struct {
	Code            uint16
	IfTrue, IfFalse uint8
	Operand         uint32
}

// Filters holds copies of the filters that the service has installed since it started.
type Filters struct {
	Refused uint64  // not 0 once Call has refused a call for their sake
	Seat    uintptr // the one that the driver is on, or 0

	count uint64
	all   [256]struct {
		start, end int
		seat       uintptr // 0 if it binds every thread
	}
	code [1 << 15]Instruction // as many as Linux allows one thread
}

// OwnFilters is the address of the process's Filters, or 0 until the service first asks to install one.
var OwnFilters uintptr

// Add notes a filter that binds one seat's thread, or every thread if seat is 0. It reports false if there is no room.
func (fs *Filters) Add(f Filter, seat uintptr) bool {
	start := 0
	if fs.count > 0 {
		start = fs.all[fs.count-1].end
	}
	if fs.count == uint64(len(fs.all)) || len(f) > len(fs.code)-start {
		return false
	}
	next := &fs.all[fs.count]
	next.start, next.end, next.seat = start, start+copy(fs.code[start:], f), seat
	fs.count++
	return true
}

// RemoveLast undoes Add.
func (fs *Filters) RemoveLast() { fs.count-- }

// KillForAny reports whether a filter finds any of some calls Fatal.
func (fs *Filters) KillForAny(calls ...uintptr) bool {
	for _, f := range fs.all[:fs.count] {
		if Filter(fs.code[f.start:f.end]).Worst(calls...) == Fatal {
			return true
		}
	}
	return false
}

// refuses reports whether a call must not be made, and notes that.
//
//go:nosplit
func refuses(nr uintptr, args *[6]uintptr) bool {
	if OwnFilters == 0 {
		return false
	}
	fs := At[Filters](OwnFilters)
	for i := range fs.count {
		if f := &fs.all[uint8(i)]; (f.seat == 0 || f.seat == fs.Seat) && Filter(fs.code[f.start:f.end]).Judge(nr, args) == Fatal {
			fs.Refused = 1
			return true
		}
	}
	return false
}

// A Judgement is what a filter does with a call.
type Judgement uint8

// The judgements.
const (
	Allowed Judgement = iota
	Failed            // it answers with an error
	Fatal             // it kills, sends SIGSYS, or leaves the call to another process
)

// Worst is the hardest judgement of some calls, whose arguments are 0.
func (f Filter) Worst(calls ...uintptr) (worst Judgement) {
	for _, nr := range calls {
		worst = max(worst, f.Judge(nr, new([6]uintptr)))
	}
	return worst
}

// Judge runs f for a call on amd64. The address of the call's instruction is taken to be 0. A program that Linux
// would not accept finds every call Fatal.
//
//go:nosplit
func (f Filter) Judge(nr uintptr, args *[6]uintptr) Judgement {
	const load, loadX, store, storeX, arithmetic, jump, answer, move = 0, 1, 2, 3, 4, 5, 6, 7 // the classes
	const fromX, fromA, toA, always, amd64 = 0x08, 0x10, 0x80, 0x05, 0xc000003e
	const immediate, absolute, remembered, length = 0x00, 0x20, 0x60, 0x80 // the sources of a load
	var a, x uint32
	var memory [16]uint32
	for pc := uint(0); pc < uint(len(f)); pc++ {
		in := f[pc]
		k := in.Operand
		switch class, source := in.Code&7, in.Code&0xe0; class {
		case load, loadX:
			switch {
			case source == immediate:
			case source == remembered:
				k = memory[k%16]
			case source == length:
				k = 64
			case source != absolute || k >= 64:
				return Fatal
			case k == 0:
				k = uint32(nr)
			case k == 4:
				k = amd64
			case k < 16:
				k = 0
			default:
				k = uint32(args[(k/8-2)%6] >> (k % 8 * 8))
			}
			if class == load {
				a = k
			} else {
				x = k
			}
		case store:
			memory[k%16] = a
		case storeX:
			memory[k%16] = x
		case arithmetic, jump:
			if in.Code&fromX != 0 {
				k = x
			}
			result, ok := calculate(in.Code&^fromX, a, k)
			switch {
			case in.Code == always:
				pc += uint(k)
			case !ok:
				return Fatal
			case class == arithmetic:
				a = result
			case result != 0:
				pc += uint(in.IfTrue)
			default:
				pc += uint(in.IfFalse)
			}
		case move:
			if in.Code&toA != 0 {
				a = x
			} else {
				x = a
			}
		case answer:
			if in.Code&fromA != 0 {
				k = a
			}
			const allow, allowAndLog, fail = 0x7fff, 0x7ffc, 0x0005
			switch k >> 16 {
			case allow, allowAndLog:
				return Allowed
			case fail:
				return Failed
			}
			return Fatal
		}
	}
	return Fatal
}

// calculate is the result of an instruction of arithmetic, or of a jump's comparison, which is 0 if false.
//
//go:nosplit
func calculate(code uint16, a, b uint32) (result uint32, ok bool) {
	var holds bool
	switch code {
	case 0x04:
		return a + b, true
	case 0x14:
		return a - b, true
	case 0x24:
		return a * b, true
	case 0x34:
		return a / max(b, 1), b != 0
	case 0x44:
		return a | b, true
	case 0x54, 0x45: // and; jump if any bit is set
		return a & b, true
	case 0x64:
		return a << (b % 32), true
	case 0x74:
		return a >> (b % 32), true
	case 0x84:
		return -a, true
	case 0xa4:
		return a ^ b, true
	case 0x15:
		holds = a == b
	case 0x25:
		holds = a > b
	case 0x35:
		holds = a >= b
	default:
		return 0, false
	}
	if holds {
		result = 1
	}
	return result, true
}

// The flags with which the assembly starts its threads. Each shares memory, signal handlers and the process id.
const (
	cloneThread    = 0x3d0b00 // it has a TLS, and its id is set until it ends
	cloneBare      = 0x350f00 // it shares files, and its id is set until it ends
	cloneSeat      = 0x3d0f00 // the same, and it has a TLS
	cloneSuccessor = 0x50f00  // it shares files
)

// mayClone is refuses for the start of a thread.
func mayClone(flags uintptr) bool { return !refuses(SysClone, &[6]uintptr{flags}) }
