package abi

// A Shed is what a host has given up because its services are short of CPU. Each includes the one before.
type Shed uint64

// The steps of shedding.
const (
	ShedNothing Shed = iota
	ShedCache
	ShedRecording
)

// ShedCause is the cause of the Hole that ShedRecording brings about.
const ShedCause = "its host was short of CPU, and stopped recording to relieve its services"

func (s Shed) String() string {
	return [...]string{ShedNothing: "nothing", ShedCache: "the payload cache", ShedRecording: "all recording"}[s]
}
