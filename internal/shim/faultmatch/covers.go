package faultmatch

import "reprise.dev/reprise/internal/shim/abi"

// Covers reports whether a rule could fire on something that one party sends to another, whatever its odds and its count.
func Covers(r *abi.Rule, form Form, from, to *Party, method []byte) bool {
	return applies(r, form, from) && joins(r, from, to) && calls(&r.Method, method)
}

// CoversCall is Covers for a system call about a file.
func CoversCall(r *abi.Rule, op abi.Op) bool {
	call := abi.NameOf(DiskCall(op))
	return r.Kind == abi.Disk && call.Size > 0 && matches(&r.Method, call.Text())
}
