package hostdir

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"time"
	"unsafe"

	"reprise.dev/reprise/internal/shim/abi"
)

// RunningSince returns since when services that were given the folder at path have run with no
// recorder's knowledge, on CLOCK_MONOTONIC in µs, or 0 if there is no sign of any. The folder need not be open.
// The users, if any, are those of Config.ServiceUsers.
func RunningSince(path string, users ...uint32) (int64, error) {
	unrecorded, claimErr := unrecordedSince(path, users)
	admitted, pageErr := admittedSince(path)
	return earlier(unrecorded, admitted), errors.Join(claimErr, ignoreMissing(pageErr))
}

// earlier returns the earlier of two times, where 0 is none.
func earlier(a, b int64) int64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// unrecordedSince returns when the oldest of the living processes that are not recorded began.
func unrecordedSince(path string, users []uint32) (since int64, err error) {
	keys, _, err := unrecordedKeys(path)
	if err != nil {
		return 0, err
	}
	c := claims{users: users}
	if c.file, err = eventFile(); err != nil {
		return 0, err
	}
	defer c.file.Close()
	var tags []int64
	for _, key := range keys {
		if tags, err = c.tags(tags, key, 0, abi.ClaimTags); err != nil {
			return 0, err
		}
	}
	for _, tag := range tags {
		lock, err := findLock(c.file, abi.StartLock(tag), 1)
		if err != nil {
			return 0, err
		}
		if lock != nil && lock.Start == abi.StartLock(tag) && lock.Len > 0 && c.believed(tag) {
			since = earlier(since, max(1, (lock.Len-1)*time.Second.Microseconds()))
		}
	}
	return since, nil
}

// admittedSince returns when a folder that is still provisional was made, if any service has come to it.
func admittedSince(path string) (int64, error) {
	page, err := os.ReadFile(filepath.Join(path, hostFile))
	if len(page) != abi.HostSize { // a page that was cut short has had no service in this boot
		return 0, err
	}
	h := (*abi.Host)(unsafe.Pointer(&page[0]))
	if h.Magic != abi.HostMagic || h.Provisional == 0 {
		return 0, nil
	}
	if !HasServices(path) {
		return 0, nil
	}
	return int64(h.Provisional), nil
}

// HasServices reports whether the folder at path holds a trace of any service that has yet to be accounted
// for. If it cannot be read, it may. The folder need not be open.
func HasServices(path string) bool {
	files, err := os.ReadDir(filepath.Join(path, processesFolder))
	return len(files) > 0 || ignoreMissing(err) != nil || hasNote(path)
}

// hasNote reports whether an unrecorded process has left a note in the folder at path that no agent has read.
func hasNote(path string) bool {
	note, noteErr := os.Stat(filepath.Join(path, abi.UnrecordedFile))
	touched, touchedErr := os.Stat(filepath.Join(path, abi.TouchedFile))
	noted := noteErr == nil && (note.Size() > 0 || touchedErr == nil && isNoted(note, touched))
	return noted || wasTouched(filepath.Join(path, abi.TouchedFile))
}

func wasTouched(path string) bool {
	f, err := openPlain(path, os.O_RDONLY)
	if err != nil {
		return false
	}
	defer f.Close()
	touched, _ := hasPage(f) // then the other signs must do
	return touched
}
