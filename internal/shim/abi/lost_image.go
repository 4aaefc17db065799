package abi

// A LostImage is all that a part file holds once its writer has given up. The agent stores the cause in the image's place.
type LostImage struct {
	Magic uint64 // LostMagic
	Cause ImageLoss
}

// LostMagic begins a LostImage.
const LostMagic = 0x74736f6c727072 | Version<<56 // "rprlost"

// An ImageLoss is why an image was not finished.
type ImageLoss uint64

// The causes.
const (
	NoWriter ImageLoss = iota + 1
	NoBinary
	Unallocated
	Unwritten
)

func (l ImageLoss) String() string {
	switch l {
	case NoWriter:
		return "the process could not fork, for a lack of memory or a limit on processes"
	case NoBinary:
		return "its binary could not be copied to the host folder"
	case Unallocated:
		return "its agent refused to allocate it, or did not answer in time"
	case Unwritten:
		return "it could not be written to the host folder, which may have been full"
	}
	return "its writer gave no known cause"
}
