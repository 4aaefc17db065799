package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// writeImage is the whole life of a checkpoint's child, whose memory is the frozen copy.
func (d *driver) writeImage(fd int64, seq uint64) {
	// Our copies of the service's sockets and locks would outlast its own.
	closeAllBut(min(fd, d.folder), max(fd, d.folder))
	// A signal to the service's process group should not cost its last checkpoint.
	kernel.Call3(kernel.SysSetpgid, 0, 0, 0)

	part, done := d.imageName(seq, ".part"), d.imageName(seq, ".image")
	if d.copyBinary() && d.writeMemory(fd, seq) && part.Rename(d.folder, &done) {
		kernel.Exit(0)
	}
	part.Remove(d.folder)
	kernel.Exit(1)
}

func closeAllBut(low, high int64) {
	for _, gap := range [...][2]int64{{0, low}, {low + 1, high}, {high + 1, maxFiles}} {
		if gap[0] < gap[1] && kernel.Call3(kernel.SysCloseRange, uintptr(gap[0]), uintptr(gap[1]-1), 0) < 0 {
			for fd := gap[0]; fd < min(gap[1], 1<<16); fd++ {
				kernel.Close(fd)
			}
		}
	}
}

func (d *driver) writeMemory(fd int64, seq uint64) bool {
	control := port.TheControl()
	image := abi.Image{
		Magic: abi.ImageMagic, Process: d.log.process, Seq: seq, Features: port.Features(), Text: port.TextSum(),
		SP: uint64(control.SP), BP: uint64(control.BP), G: uint64(control.G), Call: uint64(control.Call),
		TLS: uint64(d.setup.TLS), Memory: uint64(d.setup.Memory), FaultHandler: uint64(d.setup.FaultHandler),
		Extents: *kernel.At[abi.Memory](d.setup.Memory),
	}
	pagemap := openPagemap()
	ok := pagemap >= 0 && kernel.WriteAll(fd, kernel.BytesOf(&image))
	for _, extent := range image.Extents {
		ok = ok && d.writeExtent(fd, pagemap, extent)
	}
	return ok && kernel.WriteAll(fd, kernel.BytesOf(&abi.Span{}))
}

// openPagemap works in a process that has dropped its privileges too, whose files in /proc the
// kernel gives to root. This child lifts that for an instant; it is about to write out its memory anyway.
func openPagemap() int64 {
	const setDumpable = 4
	kernel.Call3(kernel.SysPrctl, setDumpable, 1, 0)
	fd := kernel.Open(0, "/proc/self/pagemap", 0)
	kernel.Call3(kernel.SysPrctl, setDumpable, 0, 0)
	return fd
}

// writeExtent writes the pages that hold anything. Most of an extent is reserved and never
// touched, so it asks the kernel which pages exist before it looks at any.
func (d *driver) writeExtent(fd, pagemap int64, extent abi.Span) bool {
	const batch, presentOrSwapped = 8192, 3 << 62
	entries := kernel.At[[batch]uint64](kernel.Addr(&d.stage.Payload))
	_, fromFile := port.DataSegment()

	var run abi.Span
	for page := extent.Start; page < extent.End; {
		n := min((extent.End-page)/abi.PageSize, batch)
		if kernel.ReadAt(pagemap, kernel.BytesOf(entries)[:8*n], uintptr(page/abi.PageSize*8)) != int64(8*n) {
			return false
		}
		for _, entry := range entries[:n] {
			if (entry&presentOrSwapped != 0 || page < fromFile) && !blank(page) {
				if run.End != page {
					if !writeRun(fd, run) {
						return false
					}
					run.Start = page
				}
				run.End = page + abi.PageSize
			}
			page += abi.PageSize
		}
	}
	return writeRun(fd, run)
}

func blank(page uint64) bool {
	for _, word := range kernel.At[[abi.PageSize / 8]uint64](uintptr(page)) {
		if word != 0 {
			return false
		}
	}
	return true
}

func writeRun(fd int64, run abi.Span) bool {
	return run.Start == run.End || kernel.WriteAll(fd, kernel.BytesOf(&run)) &&
		kernel.WriteAll(fd, kernel.Bytes(uintptr(run.Start), uintptr(run.End-run.Start)))
}

const ownBinary = "/proc/self/exe"

// binaryName names the running binary by its build id and size, without reading it all.
func binaryName() (t kernel.Text) {
	var path kernel.Text
	var stat kernel.Stat
	path.Add(ownBinary)
	kernel.Call3(kernel.SysStat, path.C(), kernel.Addr(&stat), 0)
	t.AddHex(port.TextSum(), 8)
	t.Add("-")
	t.AddHex(uint64(stat.Size), 10)
	t.Add("-")
	t.AddHex(uint64(stat.Modified.Sec*1e9+stat.Modified.Nsec), 16)
	return t
}

// copyBinary leaves the binary in the host folder, since a deploy may replace the original,
// and the process may be gone, before the agent next looks.
func (d *driver) copyBinary() bool {
	var name, part kernel.Text
	binary := binaryName()
	name.Add("binaries/")
	name.AddBytes(binary.Bytes())
	if name.Exists(d.folder) {
		return true
	}
	// Many processes of one binary start together; one copies, and the others wait for it.
	part.Add("binaries/.")
	part.AddBytes(binary.Bytes())
	to := part.Open(d.folder, kernel.OWriteOnly|kernel.OCreate)
	kernel.Call3(kernel.SysFlock, uintptr(to), kernel.LockExclusive, 0)
	if name.Exists(d.folder) {
		part.Remove(d.folder)
		kernel.Close(to)
		return true
	}
	from := kernel.Open(0, ownBinary, 0)
	n := int64(1)
	for n > 0 {
		n = kernel.Call(kernel.SysSendfile, uintptr(to), uintptr(from), 0, 1<<30, 0, 0)
	}
	ok := n == 0 && part.Rename(d.folder, &name)
	kernel.Close(to)
	return ok
}
