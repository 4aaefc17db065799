package tag

import "reprise.dev/reprise/internal/shim/abi"

// TimeOffsets is the text of /proc/self/timens_offsets, padded with zeros.
type TimeOffsets [128]byte

// Clock identifies a monotonic clock within a fleet. boot is as in an abi.Ring.
func Clock(secret uint64, offsets *TimeOffsets, boot []byte) uint64 {
	return Hash(secret, ForFlow, uint64(abi.Checksum(offsets[:])), boot)
}
