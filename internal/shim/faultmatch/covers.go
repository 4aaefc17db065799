package faultmatch

import "reprise.dev/reprise/internal/shim/abi"

// Covers reports whether a rule could fire on something that one party sends to another, whatever its odds and its count.
func Covers(r *abi.Rule, form Form, from, to *Party, method []byte) bool {
	return applies(r, form, from) && joins(r, from, to) && calls(&r.Method, method)
}
