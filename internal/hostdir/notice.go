package hostdir

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

// PutStartNotice leaves a message in the folder at path, for the next services to send; see abi.StartNoticeFile.
func PutStartNotice(path string, recorders []netip.AddrPort, message []byte) error {
	n, err := newNotice(recorders, message)
	if err != nil {
		return err
	}
	return putNotice(filepath.Join(path, abi.StartNoticeFile), n)
}

// PutStandingNotice is PutStartNotice for abi.StandingNoticeFile.
func PutStandingNotice(path string, recorders []netip.AddrPort, message []byte, dateAt int, incarnation uint64) error {
	n, err := newNotice(recorders, message)
	if err != nil {
		return err
	}
	return putNotice(filepath.Join(path, abi.StandingNoticeFile), abi.StandingNotice{Incarnation: incarnation, DateAt: uint64(dateAt), StartNotice: n})
}

func newNotice(recorders []netip.AddrPort, message []byte) (abi.StartNotice, error) {
	n := abi.StartNotice{Size: uint32(len(message))}
	if copy(n.Message[:], message) < len(message) {
		return n, fmt.Errorf("a start notice of %d bytes is too long", len(message))
	}
	for i, address := range recorders[:min(len(recorders), len(n.Recorders))] {
		to := &n.Recorders[i]
		binary.BigEndian.PutUint16(to.Bytes[2:], address.Port())
		if ip := address.Addr().Unmap(); ip.Is4() {
			to.Bytes[0], to.Size = unix.AF_INET, unix.SizeofSockaddrInet4
			copy(to.Bytes[4:], ip.AsSlice())
		} else {
			to.Bytes[0], to.Size = unix.AF_INET6, unix.SizeofSockaddrInet6
			copy(to.Bytes[8:], ip.AsSlice())
		}
	}
	return n, nil
}

func putNotice(file string, n any) error {
	contents, err := binary.Append(nil, binary.LittleEndian, n)
	if err != nil {
		return err
	}
	return replace(file, contents)
}

// RemoveStartNotice takes back what PutStartNotice left, if anything.
func RemoveStartNotice(path string) error {
	return ignoreMissing(os.Remove(filepath.Join(path, abi.StartNoticeFile)))
}

// HasStarted reports whether a service has come to the folder at path since an agent emptied it, and so may
// have looked for the start notice too soon. What a process left that was killed as it began does not count.
func HasStarted(path string) bool {
	files, err := os.ReadDir(filepath.Join(path, processesFolder))
	for _, file := range files {
		if isName(file.Name()) && filepath.Ext(file.Name()) == ringSuffix {
			return true
		}
		if f, err := openPlain(filepath.Join(path, processesFolder, file.Name()), os.O_RDONLY); err == nil {
			alive := locked(f)
			if f.Close(); alive {
				return true
			}
		} else if errors.Is(err, fs.ErrNotExist) { // it has just been given its name
			return true
		}
	}
	return err != nil || hasNote(path)
}
