package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// These leave a note for an agent that may be down, as abi.ClaimKey describes. Each reports whether it could.

// noteUnrecorded takes no space. It changes only a file that is meant for that, since the folder may be anyone's.
func noteUnrecorded(folder int64) bool {
	fd := kernel.Open(folder, abi.UnrecordedFile, kernel.OWriteOnly)
	var stat kernel.Stat
	noted := kernel.Call3(kernel.SysFstat, uintptr(fd), kernel.Addr(&stat), 0) == 0 && stat.Links == 1 &&
		(stat.Mode == kernel.ModeRegular|0o622 || stat.Mode == kernel.ModeRegular|0o1620) && resizeToPid(fd) > 0
	kernel.Close(fd)
	return noted
}

// resizeToPid returns the file's new size, which is less than the pid if the limit on files is, or an error.
func resizeToPid(fd int64) int64 {
	size := min(uint64(kernel.Call3(kernel.SysGetpid, 0, 0, 0)), kernel.Limit(kernel.LimitFileSize))
	if size == 0 {
		return 0
	}
	if err := kernel.Call3(kernel.SysFtruncate, uintptr(fd), uintptr(size), 0); err != 0 {
		return err
	}
	return int64(size)
}

// noteByReading is for a process that may not write: its mount is read-only, or its limit on files is 0.
func noteByReading(folder int64) bool {
	fd := kernel.Open(folder, abi.TouchedFile, 0)
	if at := kernel.Call(kernel.SysMmap, 0, abi.PageSize, kernel.ProtRead, kernel.MapShared|kernel.MapPopulate, uintptr(fd), 0); at > 0 {
		kernel.Call3(kernel.SysMunmap, uintptr(at), abi.PageSize, 0)
	}
	var stat kernel.Stat
	noted := kernel.Call3(kernel.SysFstat, uintptr(fd), kernel.Addr(&stat), 0) == 0 && stat.Blocks > 0
	kernel.Close(fd)
	return noted
}
