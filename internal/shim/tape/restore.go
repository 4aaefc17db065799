package tape

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// restore replaces Go's memory with the image at the head of the tape, and returns the
// question that the imaged process was asking, and the address of its abi.Memory.
func restore() (c *port.Call, memory uintptr) {
	var image abi.Image
	readAll(kernel.BytesOf(&image))
	switch {
	case image.Magic != abi.ImageMagic:
		fail("no image, or one of another version")
	case image.Text != port.TextSum():
		fail("the image of another binary")
	case image.Features&^port.Features() != 0:
		fail("an image that needs features which this processor lacks")
	}

	// Go code finds its goroutine in a thread-local slot, which is in the memory being replaced.
	control := port.TheControl()
	control.TLS = kernel.Addr(&control.FakeG)
	setTLS(kernel.Addr(&control.TLS) + 8)
	for _, e := range image.Extents {
		if e.Start != e.End && !kernel.MapZeros(uintptr(e.Start), uintptr(e.End-e.Start)) {
			kernel.Exit(abi.NoMemory)
		}
	}
	for {
		var run abi.Span
		if readAll(kernel.BytesOf(&run)); run == (abi.Span{}) {
			break
		}
		if !within(run, &image.Extents) {
			fail("an image with pages outside its memory")
		}
		readAll(kernel.Bytes(uintptr(run.Start), uintptr(run.End-run.Start)))
	}
	setTLS(uintptr(image.TLS))

	stack := [3]uintptr{port.SignalStack, 0, port.SignalStackSize}
	kernel.Call3(kernel.SysSigaltstack, kernel.Addr(&stack), 0, 0)
	for _, signal := range [...]uintptr{4, 5, 7, 8, 11} { // ILL, TRAP, BUS, FPE, SEGV
		kernel.SetSignalHandler(signal, uintptr(image.FaultHandler))
	}
	kernel.SetSignalMask(port.AsyncSignals)

	control.SP, control.BP = uintptr(image.SP), uintptr(image.BP)
	control.G, control.Call = uintptr(image.G), uintptr(image.Call)
	return kernel.At[port.Call](control.Call), uintptr(image.Memory)
}

func within(run abi.Span, memory *abi.Memory) bool {
	for _, e := range memory {
		if e.Start <= run.Start && run.Start < run.End && run.End <= e.End {
			return true
		}
	}
	return false
}

func setTLS(addr uintptr) {
	const setFS = 0x1002
	kernel.Call3(kernel.SysArchPrctl, setFS, addr, 0)
}

func readAll(b []byte) {
	for len(b) > 0 {
		b = b[read(b):]
	}
}
