package port

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// These make a view out of its copy, where the real mapping cannot be used. See abi.ViewOffset.

// MapView makes the view of some pages of a copy, as zeros, and reports whether it could.
func MapView(start, size uintptr) bool {
	return kernel.MapZeros(start+abi.ViewOffset, size) && kernel.Call3(kernel.SysMprotect, start+abi.ViewOffset, size, kernel.ProtRead) == 0
}

// UpdateView copies some bytes to a view that MapView made, and reports whether it could.
func UpdateView(start, size uintptr) bool {
	view := start + abi.ViewOffset
	page, length := view&^(abi.PageSize-1), size+view%abi.PageSize
	if kernel.Call3(kernel.SysMprotect, page, length, kernel.ProtRead|kernel.ProtWrite) != 0 {
		return false
	}
	copy(kernel.Bytes(view, size), kernel.Bytes(start, size))
	return kernel.Call3(kernel.SysMprotect, page, length, kernel.ProtRead) == 0
}
