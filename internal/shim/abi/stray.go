package abi

// A stray is an unrecorded process whose host folder had no running agent when it began: the path is
// wrong, or that host has never joined. No seal may be waiting for it. So it shows the other agents of its
// network namespace where it has traffic, by claims under these keys, each with its own tag:
//
//	StrayKey(network)                   once it has any of the others
//	ContactKey(network, Dials, name)    it has connected or sent to a local address, named as in a Listener
//	ContactKey(network, Serves, name)   it listens at an address, named likewise, or at "unix-" and a path
//
// Ports are reused. So a claim to serve is withdrawn once the socket and its connections are closed, and a claim
// to have dialled has a DialledLock, which says until when.
//
// A claim ends with its process, which may be before any agent has looked. So the stray also sends it to each
// agent's ContactSocket, as little-endian words: the tag, the Unix time of a dial in seconds or else 0, and the keys.
//
// Any local user can keep that queue full. A stray that is refused leaves a note in NotesFolder and sends once more, so
// the agent is sure to receive some datagram after the note is there. A note is a symbolic link, which has an owner,
// appears whole and needs no free page. Its name is ContactNote and the network, as 16 hex digits. Then comes the
// stray's own choice. Its target is the hex of more such words: the pid, a bit for each socket that refused (its
// number modulo 64), and the datagram.
//
// An agent whose processes are at the other end counts the stray as one of its host's unrecorded processes.

// The roles of a stray at an address.
const (
	Dials  = "dials"
	Serves = "serves"
)

// ContactSocket, with a number below ContactSockets after it, is the abstract name of an agent's datagram
// socket. Each agent takes the first that is free.
const (
	ContactSocket  = "@reprise-contacts-"
	ContactSockets = 256
)

// ContactNote begins the name of a note that stands for a datagram.
const ContactNote = "reprise-contact-"

// ContactSlots is how many notes a user's strays share. Their names end in the user, as 8 hex digits, a dot and the slot in decimal.
const ContactSlots = 256

// MostContacts bounds a stray's claims, since every lock slows each search of them on the machine.
const MostContacts = 256

// StillDialling is the length of a DialledLock while a connected UDP socket is open, which may send at any time.
const StillDialling = 1<<33 - 1

// DialledLock is the offset of a lock whose length is the Unix time, in seconds, of the last dial under a claim.
func DialledLock(key ClaimKey, tag int64) int64 {
	return 3<<61 + int64(Mix(Mix(uint64(key), uint64(tag)), 0)>>36)<<33
}

// StrayKey is claimed by the strays of a network namespace, which is named by the inode of its NetworkFile.
func StrayKey(network uint64) ClaimKey { return ClaimKey(Mix(Mix(2, network), 0)) }

// ContactKey is claimed by the strays that have a role at an address.
func ContactKey(network uint64, role, name string) ClaimKey {
	sum := uint64(StrayKey(network))
	for _, text := range [...]string{role, name} {
		for i := range len(text) {
			sum = Mix(sum, uint64(text[i]))
		}
	}
	return ClaimKey(Mix(sum, 0))
}
