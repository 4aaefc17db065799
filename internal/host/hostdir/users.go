package hostdir

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// Anyone can take a claim, and a lock does not say who did. Where Config.ServiceUsers is set, a claim is therefore
// only a reason to look in /proc for a process with an abi.Label, of one of those users or with the right to make a
// ring. That right is enough to make a hole in any case.

// A claimant is a running process that has a label, or can store none.
type claimant struct {
	abi.Label
	unlabelled bool // its operator has set the limit that would hold the label, so any claim may be its own
	pid        int
	user       uint32   // the real one, which a setuid binary does not change
	groups     []uint64 // the real one, and the supplementary ones
}

// trusts reports whether a user may run services.
func (c *claims) trusts(user uint32) bool { return c.users == nil || slices.Contains(c.users, user) }

// mayWrite reports whether a process may add files to a folder.
func (p claimant) mayWrite(folder *unix.Stat_t) bool {
	return p.user == 0 || p.user == folder.Uid || folder.Mode&unix.S_IWGRP != 0 && slices.Contains(p.groups, uint64(folder.Gid))
}

// claimants lists those that may be services.
func (c *claims) claimants() (found []claimant, err error) {
	var rings unix.Stat_t
	if err := unix.Fstat(int(c.rings.Fd()), &rings); err != nil {
		return nil, os.NewSyscallError("fstat", err)
	}
	entries, err := os.ReadDir("/proc")
	for _, e := range entries {
		pid, _ := strconv.Atoi(e.Name()) // 0 for what is not a process
		p, ok, readErr := readClaimant(pid)
		if !errors.Is(readErr, fs.ErrNotExist) && !errors.Is(readErr, unix.ESRCH) {
			err = errors.Join(err, readErr)
		}
		if ok && (c.trusts(p.user) || p.mayWrite(&rings)) {
			found = append(found, p)
		}
	}
	return found, err
}

func readClaimant(pid int) (p claimant, ok bool, err error) {
	limits, err := procLine(pid, "limits", "Max resident set")
	if len(limits) == 0 {
		return p, false, err
	}
	status, err := os.ReadFile(filepath.Join("/proc", strconv.Itoa(pid), "status"))
	users, groups, pids := numbersAfter(status, "Uid:"), numbersAfter(status, "Gid:"), numbersAfter(status, "NSpid:")
	zombie := bytes.Contains(status, []byte("\nState:\tZ")) && slices.Equal(numbersAfter(status, "Threads:"), []uint64{1})
	if len(users) == 0 || len(groups) == 0 || zombie {
		return p, false, err
	}
	pids = append([]uint64{uint64(pid)}, pids...)
	label, labelled := abi.ParseLabel(limits[0], pids[len(pids)-1])
	groups = append(groups[:1], numbersAfter(status, "Groups:")...)
	return claimant{Label: label, unlabelled: !labelled, pid: pid, user: uint32(users[0]), groups: groups}, true, nil
}

func procLine(pid int, file, prefix string) ([]uint64, error) {
	text, err := os.ReadFile(filepath.Join("/proc", strconv.Itoa(pid), file))
	return numbersAfter(text, prefix), err
}

// numbersAfter returns the numbers that follow a prefix on a line other than the first.
func numbersAfter(text []byte, prefix string) (numbers []uint64) {
	_, rest, _ := bytes.Cut(text, []byte("\n"+prefix))
	line, _, _ := bytes.Cut(rest, []byte("\n"))
	for field := range strings.FieldsSeq(string(line)) {
		n, err := strconv.ParseUint(field, 10, 64)
		if err != nil {
			break
		}
		numbers = append(numbers, n)
	}
	return numbers
}

// isOrphan reports whether a label is that of a process which has no ring, or has taken over from an ancestor.
func (d *Dir) isOrphan(label abi.Label, scope Scope, rings []format.ProcessID) bool {
	c := &d.claims
	if c.successors != 0 && label.Under(c.successors) {
		return !d.lives(label.Tag(), rings)
	}
	hasRing := slices.ContainsFunc(rings, func(id format.ProcessID) bool { return abi.ClaimTag(uint64(id)) == label.Tag() })
	return !hasRing && slices.ContainsFunc(slices.Concat(c.keys[:scope+1]...), label.Under)
}

// findOrphan returns the claimant that is likeliest to be an orphan, given the tags of the orphans' locks. Its pid is
// 0 if there is none. A listed user's label counts even with no lock, which a stranger may have prevented.
func (d *Dir) findOrphan(scope Scope, tags []int64) (found claimant, _ error) {
	c := &d.claims
	all, err := c.claimants()
	if err != nil {
		return found, err
	}
	rings, _, err := d.List() // after the labels, since a ring has its name before its process has one
	for _, p := range all {
		switch {
		case p.unlabelled:
			if found.pid == 0 && c.users != nil && len(tags) > 0 {
				found = p
			}
		case !d.isOrphan(p.Label, scope, rings):
		case slices.Contains(tags, p.Tag()):
			return p, err
		case c.trusts(p.user):
			found = p
		}
	}
	return found, err
}

// believed reports whether a claim is that of a user who may run services. In doubt it is.
func (c *claims) believed(tag int64) bool {
	if c.users == nil {
		return true
	}
	all, err := c.claimants()
	return err != nil || slices.ContainsFunc(all, func(p claimant) bool { return p.unlabelled || p.Tag() == tag })
}

// SeesEveryProcess fails if /proc hides processes from this one, which Config.ServiceUsers cannot allow.
func SeesEveryProcess() error {
	const firstPIDNamespace = 0xeffffffc
	var namespace unix.Stat_t
	if err := unix.Stat("/proc/self/ns/pid", &namespace); err != nil || namespace.Ino != firstPIDNamespace {
		return errors.Join(errors.New("the agent is not in the host's PID namespace (hostPID)"), err)
	}
	if _, err := os.ReadFile("/proc/1/limits"); err != nil {
		return fmt.Errorf("other users' processes are hidden from the agent (hidepid, ProtectProc): %w", err)
	}
	return nil
}
