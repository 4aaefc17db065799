//go:build !repriselibrary

package port

// LibraryOnly says that the runtime above the driver has no edits. See library.go.
const LibraryOnly = false
