package abi

// A process that was built for recording, and started with a host folder, tells its agent that it is
// alive by a claim: a read lock, of the sort that belongs to an open file, on an eventfd. Every
// eventfd on a machine has the same inode, in every namespace, so any process can take such a lock
// and any other can find it with F_OFD_GETLK. Neither needs rights on a file, free space or /proc,
// and there is nothing to delete.
//
// The offsets of that inode are divided among keys:
//
//	key<<29 + tag           one byte, locked by a process; the tag is the low 28 bits of its id
//	key<<29 + 1<<28         locked by an agent, whose lock grows by a byte after each check for claims
//	1<<62 + tag<<32         locked by the process, for as many bytes as its pid
//
// A recorded process claims the keys in Host.Claims once its ring has its name. A process that
// cannot be recorded may be unable to read those, so it claims the PathKey and the InodeKey of its
// host folder. If it could leave no ring either, it leaves a note that outlasts it, in both of these ways:
//
//	it sets the size of UnrecordedFile to its pid
//	it reads TouchedFile through a mapping, which on tmpfs allocates a page even if the mount is read-only
//
// If it can do neither, it waits until a running agent has checked for claims. With no agent running, only its host's inventory shows it.
//
// A descendant of a recorded process is not recorded, unless it is given a host folder. If it was built for
// recording, it claims Host.Successors with its ancestor's tag, so that the agent can tell when it has
// taken over. It learns both from its Ancestry.

// These are in the host folder, for every user who may run services. The agent keeps the first empty,
// and the second one page long and sparse. Where only some users may, both have the sticky bit.
const (
	UnrecordedFile = "unrecorded"
	TouchedFile    = "touched"
)

// CheckTimeout is how long such a process waits for a running agent's check, in µs.
const CheckTimeout = 1_000_000

// EnvParent tells a child the key and its parent's id, as 16 hex digits each. It is for a child that may
// have been built by 0.2 or have its limits reset, and for a parent that could store no Ancestry.
const EnvParent = "REPRISE_PARENT"

// A ClaimKey names the claims of one host's processes.
type ClaimKey uint64

// ClaimTags is the number of tags under each key.
const ClaimTags = 1 << 28

// Start is the offset of the key's first tag.
func (k ClaimKey) Start() int64 { return int64(k>>31) << 29 }

// Watch is the offset of the agent's lock.
func (k ClaimKey) Watch() int64 { return k.Start() + ClaimTags }

// ClaimTag is what a claim says of a process's id.
func ClaimTag(process uint64) int64 { return int64(process % ClaimTags) }

// PidLock is the offset of the lock that gives the pid of the process with a tag.
func PidLock(tag int64) int64 { return 1<<62 + tag<<32 }

// PathKey is the key of an absolute path. Repeated slashes and "." components make no difference.
func PathKey(path []byte) ClaimKey {
	var sum uint64
	for start, end := 0, 0; start < len(path); start = end + 1 {
		for end = start; end < len(path) && path[end] != '/'; {
			end++
		}
		if end == start || end == start+1 && path[start] == '.' {
			continue
		}
		sum = Mix(sum, '/')
		for _, c := range path[start:end] {
			sum = Mix(sum, uint64(c))
		}
	}
	return ClaimKey(Mix(sum, 0))
}

// InodeKey is the key of a folder, whatever path it is mounted at.
func InodeKey(device, inode uint64) ClaimKey { return ClaimKey(Mix(Mix(Mix(1, device), inode), 0)) }

// Mix adds a word to a hash, which is not cryptographic. Changing one word always changes the result.
func Mix(sum, word uint64) uint64 {
	sum = (sum ^ word) * 0x9e3779b97f4a7c15
	return (sum ^ sum>>32) * 0xd6e8feb86659fd93
}
