//go:build repriselibrary

package poll

import _ "unsafe" // for linkname

//go:linkname repriseOn runtime.repriseOn
var repriseOn bool

//go:linkname repriseOpened runtime.repriseOpened
func repriseOpened(ctx uintptr)

//go:linkname repriseCloses runtime.repriseCloses
func repriseCloses(ctx uintptr)
