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

	"reprise.dev/reprise/internal/shim/abi"
)

// Anyone can take a claim, and a lock does not say who did. Where Config.ServiceUsers is set, a claim is
// therefore only a reason to look in /proc for a process of one of those users with an abi.Label.

// A claimant is a running process that has a label.
type claimant struct {
	abi.Label
	pid  int
	user uint32 // the real one, which a setuid binary does not change
}

// trusts reports whether a user may run services.
func (c *claims) trusts(user uint32) bool { return c.users == nil || slices.Contains(c.users, user) }

// claimants lists the labelled processes of the users who may run services.
func (c *claims) claimants() (found []claimant, err error) {
	entries, err := os.ReadDir("/proc")
	for _, e := range entries {
		pid, _ := strconv.Atoi(e.Name()) // 0 for what is not a process
		p, ok, readErr := readClaimant(pid)
		if !errors.Is(readErr, fs.ErrNotExist) && !errors.Is(readErr, unix.ESRCH) {
			err = errors.Join(err, readErr)
		}
		if ok && c.trusts(p.user) {
			found = append(found, p)
		}
	}
	return found, err
}

func readClaimant(pid int) (p claimant, ok bool, err error) {
	limits, err := procLine(pid, "limits", "Max resident set")
	if len(limits) == 0 || limits[0] < abi.LimitBase {
		return p, false, err
	}
	status, err := os.ReadFile(filepath.Join("/proc", strconv.Itoa(pid), "status"))
	users, pids := numbersAfter(status, "Uid:"), numbersAfter(status, "NSpid:")
	zombie := bytes.Contains(status, []byte("\nState:\tZ")) && slices.Equal(numbersAfter(status, "Threads:"), []uint64{1})
	if len(users) == 0 || zombie {
		return p, false, err
	}
	pids = append([]uint64{uint64(pid)}, pids...)
	label, ok := abi.ParseLabel(limits[0], pids[len(pids)-1])
	return claimant{Label: label, pid: pid, user: uint32(users[0])}, ok, nil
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

// labelledOrphans returns the claimants that have no ring, or that have taken over from an ancestor.
func (d *Dir) labelledOrphans(scope Scope) ([]claimant, error) {
	c := &d.claims
	all, err := c.claimants()
	if err != nil {
		return nil, err
	}
	hasRing, err := d.ringTags()
	return slices.DeleteFunc(slices.Clone(all), func(p claimant) bool {
		if c.successors != 0 && p.Under(c.successors) {
			return slices.ContainsFunc(all, func(q claimant) bool { return q.Tag() == p.Tag() && q.Under(c.keys[ThisHost][0]) })
		}
		return hasRing[p.Tag()] || !slices.ContainsFunc(slices.Concat(c.keys[:scope+1]...), p.Under)
	}), err
}

// believed reports whether a claim is that of a user who may run services. In doubt it is.
func (c *claims) believed(tag int64) bool {
	if c.users == nil {
		return true
	}
	all, err := c.claimants()
	return err != nil || slices.ContainsFunc(all, func(p claimant) bool { return p.Tag() == tag })
}

// unrecordedTags returns the tags of the claimants that were given a host folder and could not use it. Only
// such a process has an abi.Ancestry whose tag is one more than its label's.
func (c *claims) unrecordedTags() (map[int64]bool, error) {
	all, err := c.claimants()
	tags := map[int64]bool{}
	for _, p := range all {
		if limits, _ := procLine(p.pid, "limits", "Max file locks"); len(limits) > 0 { // or else it has ended
			if _, next, ok := abi.ParseAncestry(limits[0]); ok && int64(next) == abi.ClaimTag(uint64(p.Tag()+1)) {
				tags[p.Tag()] = true
			}
		}
	}
	return tags, err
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
