package sandbox

// errProcessor says why this machine can have no sandbox, or is nil.
var errProcessor error

// vfork makes a child that makes the calls in turn, the last of which must exec. It returns
// the pid, or a negated errno, once the child has done so or has given up.
func vfork(calls *call) int
