package port

import "reprise.dev/reprise/internal/shim/kernel"

// Opens reports whether a call opens a file by its name.
func Opens(c *Call) bool {
	return c.Op == kernel.SysOpen || c.Op == kernel.SysOpenat || c.Op == kernel.SysOpenat2 || c.Op == kernel.SysCreat
}

// TruncatesByName reports whether a call may shorten a file of which the process has no descriptor yet.
func TruncatesByName(c *Call) bool {
	switch c.Op {
	case kernel.SysOpen:
		return c.Args[1]&kernel.OTruncate != 0
	case kernel.SysOpenat:
		return c.Args[2]&kernel.OTruncate != 0
	}
	return Opens(c) || c.Op == kernel.SysTruncate
}
