package abi

import "unsafe"

// A Descriptor is what the kernel knew of one open descriptor at a checkpoint. A replay has no
// use for this. A rerun has, since it must stand in for the kernel from there on.
//
// A Checkpoint's Data is three pieces for each: this, its own address, and its peer's.
type Descriptor struct {
	FD     int32
	Type   DescriptorType
	Traits DescriptorTraits
	Family uint16

	Conn, Peer uint64 // of a file, its device and its inode
	Wrote      uint64 // the last Write on a tagged stream
	Heard      uint64 // the peer's last Write that has been read from
	Offset     int64  // how much of that has been read; in a file, the position
	Size       int64  // of a file

	Sent, Received uint64 // a stream's bytes so far, if IsCounted
}

// shortestDescriptor is the size of those that Reprise 0.2 recorded, which end before Sent.
const shortestDescriptor = int(unsafe.Offsetof(Descriptor{}.Sent))

// A DescriptorType says what a descriptor is open on.
type DescriptorType uint8

// The types. A Device is anything else: a pipe, a terminal, a socket that blocks.
const (
	Device DescriptorType = iota
	Stream
	Listening
	Datagrams
	File
)

// DescriptorTraits qualify a Descriptor.
type DescriptorTraits uint8

// The traits.
const (
	IsTagged   DescriptorTraits = 1 << iota
	IsDialled                   // this end began the connection
	IsDialling                  // and the handshake is not over, or has failed
	IsAppending
	IsCounted
	IsPackets  // a stream, or its listener, keeps the bounds of each write
	IsIPv6Only // a listener or a datagram socket has IPV6_V6ONLY; never set before 0.5
	// HasUsualBuffers says that the sizes of a socket's buffers are the kernel's own. It is never set before 0.8.
	HasUsualBuffers
)

// SetsBuffer is the Sent of a setsockopt that gives a buffer a size.
const SetsBuffer = 1

// MaxDescriptor bounds what PutDescriptor writes.
const MaxDescriptor = 3*PieceOverhead + int(unsafe.Sizeof(Descriptor{})) + 2*128

func (d *Descriptor) bytes() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(d)), unsafe.Sizeof(*d))
}

// PutDescriptor writes d and its addresses at the start of b, and returns how many bytes that took.
func PutDescriptor(b []byte, d *Descriptor, local, remote []byte) int {
	n := PutPiece(b, d.bytes())
	n += PutPiece(b[n:], local)
	return n + PutPiece(b[n:], remote)
}

// NextDescriptor splits the first descriptor from a Checkpoint's Data. It reports false at the
// end, or if data is malformed.
func NextDescriptor(data []byte) (d Descriptor, local, remote, rest []byte, ok bool) {
	head, rest, _ := NextPiece(data)
	local, rest, _ = NextPiece(rest)
	remote, rest, ok = NextPiece(rest)
	return d, local, remote, rest, ok && copy(d.bytes(), head) >= shortestDescriptor
}

// A FileID tells a regular file from the others of its host. It is 0 if it is not known.
type FileID uint64

// FileIDOf folds a device and an inode into one.
func FileIDOf(device, inode uint64) FileID { return FileID(inode ^ device<<40) }
