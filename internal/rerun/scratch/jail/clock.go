package jail

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"os"
)

// PostgreSQL and Redis take the time for now(), for timeouts and for expiry from gettimeofday. A time namespace cannot move
// that clock, so every program in a jail is given a library with a gettimeofday that reads a file in its working folder.
// Its setitimer does nothing. A real timer that is set for the last microsecond of a clock which stands still would fire for ever.

const (
	clockLibrary = "/clock.so"
	clockFile    = "reprise_clock"
)

// A Clock is the time of the programs that work in one folder. It stands still until it is set again.
type Clock struct {
	file *os.File
	Now  int64 // as last set
}

// NewClock gives a folder a clock. Until that is first set, programs see the real time.
func (j *Jail) NewClock(dir string) (*Clock, error) {
	f, err := j.Root.Create(dir + "/" + clockFile)
	if err != nil {
		return nil, err
	}
	return &Clock{file: f}, f.Chmod(0o644)
}

// Set sets the clock, in µs since 1970.
func (c *Clock) Set(now int64) error {
	c.Now = now
	timeval := binary.LittleEndian.AppendUint64(nil, uint64(now/1e6))
	_, err := c.file.WriteAt(binary.LittleEndian.AppendUint64(timeval, uint64(now%1e6)), 0)
	return err
}

// Close leaves the clock as it was last set.
func (c *Clock) Close() { c.file.Close() }

// gettimeofday is followed in the library by the name of the clock's file.
var gettimeofday = []byte{
	0x49, 0x89, 0xf8, //                   mov  r8, rdi         ; the timeval
	0x48, 0x8d, 0x3d, 0x2d, 0, 0, 0, //    lea  rdi, [name]
	0x31, 0xf6, //                         xor  esi, esi
	0x6a, 0x02, 0x58, 0x0f, 0x05, //       open
	0x48, 0x89, 0xc7, //                   mov  rdi, rax
	0x4c, 0x89, 0xc6, //                   mov  rsi, r8
	0x6a, 0x10, 0x5a, //                   mov  rdx, 16
	0x31, 0xc0, 0x0f, 0x05, //             read
	0x49, 0x89, 0xc1, //                   mov  r9, rax
	0x6a, 0x03, 0x58, 0x0f, 0x05, //       close                ; which returns 0
	0x49, 0x83, 0xf9, 0x10, 0x74, 0x0a, // cmp  r9, 16; je done
	0x4c, 0x89, 0xc7, 0x31, 0xf6, //       mov  rdi, r8; xor esi, esi
	0x6a, 0x60, 0x58, 0x0f, 0x05, //       the kernel's gettimeofday
	0xc3, //                         done: ret
}

var setitimer = [8]byte{0x31, 0xc0, 0xc3} // xor eax, eax; ret

// clockImage is a whole shared library.
type clockImage struct {
	Header   elf.Header64
	Programs [4]elf.Prog64
	Symbols  [3]elf.Sym64
	Hash     [6]uint32
	Strings  [32]byte
	Stub     [8]byte
	Code     [96]byte
	Dynamic  [6]elf.Dyn64
}

func buildClockLibrary() []byte {
	const page = 4096
	var image clockImage
	size := func(part any) uint64 { return uint64(binary.Size(part)) }
	programs := size(image.Header)
	symbols := programs + size(image.Programs)
	hash := symbols + size(image.Symbols)
	strings := hash + size(image.Hash)
	stub := strings + size(image.Strings)
	code := stub + size(image.Stub)
	dynamic := code + size(image.Code)

	image.Header = elf.Header64{
		Type: uint16(elf.ET_DYN), Machine: uint16(elf.EM_X86_64), Version: uint32(elf.EV_CURRENT),
		Phoff: programs, Ehsize: uint16(programs), Phentsize: uint16(size(elf.Prog64{})), Phnum: uint16(len(image.Programs)),
	}
	copy(image.Header.Ident[:], elf.ELFMAG+string([]byte{byte(elf.ELFCLASS64), byte(elf.ELFDATA2LSB), byte(elf.EV_CURRENT)}))
	// The loader writes to the dynamic section, so that is mapped again, a page further on.
	writable := elf.Prog64{
		Type: uint32(elf.PT_LOAD), Flags: uint32(elf.PF_R | elf.PF_W), Off: dynamic, Vaddr: page + dynamic,
		Filesz: size(image.Dynamic), Memsz: size(image.Dynamic), Align: page,
	}
	image.Programs = [4]elf.Prog64{
		{Type: uint32(elf.PT_LOAD), Flags: uint32(elf.PF_R | elf.PF_X), Filesz: dynamic, Memsz: dynamic, Align: page},
		writable,
		writable,
		{Type: uint32(elf.PT_GNU_STACK), Flags: uint32(elf.PF_R | elf.PF_W)},
	}
	image.Programs[2].Type = uint32(elf.PT_DYNAMIC)
	function := elf.ST_INFO(elf.STB_GLOBAL, elf.STT_FUNC)
	image.Symbols[1] = elf.Sym64{Name: 1, Info: function, Shndx: 1, Value: code}
	image.Symbols[2] = elf.Sym64{Name: 16, Info: function, Shndx: 1, Value: stub}
	copy(image.Strings[1:], "gettimeofday")
	copy(image.Strings[16:], "setitimer")
	image.Hash = [6]uint32{1, 3, 1, 0, 2, 0} // one bucket and three symbols; its chain is symbol 1, and then 2
	image.Stub = setitimer
	copy(image.Code[:], string(gettimeofday)+clockFile)
	image.Dynamic = [6]elf.Dyn64{
		{Tag: int64(elf.DT_HASH), Val: hash}, {Tag: int64(elf.DT_SYMTAB), Val: symbols}, {Tag: int64(elf.DT_SYMENT), Val: elf.Sym64Size},
		{Tag: int64(elf.DT_STRTAB), Val: strings}, {Tag: int64(elf.DT_STRSZ), Val: size(image.Strings)},
	}
	var b bytes.Buffer
	_ = binary.Write(&b, binary.LittleEndian, &image) // every field has a fixed size
	return b.Bytes()
}
