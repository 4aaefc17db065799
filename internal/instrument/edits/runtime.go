package edits

// Runtime makes the runtime, and the packages that enter the kernel, go through the port.
var Runtime = []Edit{}
