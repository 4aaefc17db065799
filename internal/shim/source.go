// Package shim holds the code that `reprise build` adds to a service.
//
// Each folder here becomes the standard package internal/reprise/NAME, except guest, whose
// files join the package that their path names: guest/net/http/x.go is added to net/http.
// Guests compile only there, so they carry the build constraint "reprise".
package shim

import "embed"

// Source is this folder.
//
//go:embed *
var Source embed.FS
