package abi

// Linux keeps two resource limits that it does not enforce. Children inherit them whatever their
// environment, no descriptor holds them, and anyone can read them in /proc. A process that was built for
// recording stores a value in the soft limit of each, unless its operator has set that limit.
// The values are from LimitBase up, and so mean "unlimited" to any program that reads them.
//
//	RLIMIT_LOCKS  a recorded process's Ancestry, for its descendants
//	RLIMIT_RSS    the Label of a process that has a claim, for its agent
const LimitBase = 1 << 62

// Ancestry is the claim that a descendant takes if it was built for recording and given no host folder.
func Ancestry(successors ClaimKey, process uint64) uint64 {
	return LimitBase | uint64(successors.Start()+ClaimTag(process))
}

// ParseAncestry returns what Ancestry was given, as far as a claim needs it.
func ParseAncestry(limit uint64) (successors ClaimKey, process uint64, ok bool) {
	offset := limit - LimitBase
	return ClaimKey(offset >> 29 << 31), offset % ClaimTags, offset < LimitBase
}

// A Label ties a claim to a pid, and so to a user, which a lock cannot do. It holds the claim's tag
// and the top bits of both its keys.
type Label uint64

const labelKeyBits = 17

// LabelOf returns the label of a claim.
func LabelOf(keys [2]ClaimKey, process uint64) Label {
	both := keys[0]>>(64-labelKeyBits)<<labelKeyBits | keys[1]>>(64-labelKeyBits)
	return Label(uint64(both)*ClaimTags + uint64(ClaimTag(process)))
}

// Limit is how a process stores its label. It depends on the pid, so an inherited one means nothing.
func (l Label) Limit(pid uint64) uint64 { return LimitBase | (uint64(l)^Mix(Mix(1, pid), 0))%LimitBase }

// ParseLabel undoes Limit.
func ParseLabel(limit, pid uint64) (l Label, ok bool) {
	return Label(Label(limit).Limit(pid) - LimitBase), limit-LimitBase < LimitBase
}

// Tag is the claim's.
func (l Label) Tag() int64 { return ClaimTag(uint64(l)) }

// Under reports whether the claim may be under a key.
func (l Label) Under(key ClaimKey) bool {
	both, top := ClaimKey(l/ClaimTags), key>>(64-labelKeyBits)
	return both>>labelKeyBits == top || both%(1<<labelKeyBits) == top
}
