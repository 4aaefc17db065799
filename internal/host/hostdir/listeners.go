package hostdir

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/tag"
)

// Listeners returns the entries of the listeners folder that count, by their files' names: those
// that an agent wrote, and those whose process is alive. It opens only those wanted. It is for one goroutine.
func (d *Dir) Listeners(wanted func(name string) bool) (map[string]abi.Listener, error) {
	entries, err := d.listListeners()
	listeners := map[string]abi.Listener{}
	for _, e := range entries {
		if !wanted(e.Name()) {
			continue
		}
		if l, ok := d.listener(e.Name()); ok {
			listeners[e.Name()] = l
		}
	}
	return listeners, err
}

// ListenerAt returns a recorded process of this machine that listens at a TCP address, or 0.
func (d *Dir) ListenerAt(address netip.AddrPort) format.ProcessID {
	name := fmt.Sprintf("tcp-%x-%d", address.Addr().As16(), address.Port())
	if address.Addr().IsUnspecified() {
		name = fmt.Sprint("tcp-any-", address.Port())
	}
	for sharer := range abi.MaxCompanions + 1 {
		suffix := ""
		if sharer > 0 {
			suffix = fmt.Sprint(abi.SharerMark, sharer)
		}
		if l, ok := d.listener(name + suffix); ok && l.Remote == 0 {
			return format.ProcessID(l.Process)
		}
	}
	return 0
}

// listListeners reads the folder only if its names may have changed. It has one for every listener
// of the fleet.
func (d *Dir) listListeners() ([]os.DirEntry, error) {
	info, err := os.Stat(d.file(listenersFolder))
	if err != nil {
		return nil, err
	}
	if !info.ModTime().Equal(d.listedAt) {
		d.listedAt = time.Time{}
		settled := time.Since(info.ModTime()) > time.Second // or else a later change could bear the same time
		if d.listed, err = os.ReadDir(d.file(listenersFolder)); err == nil && settled {
			d.listedAt = info.ModTime()
		}
	}
	return d.listed, err
}

func (d *Dir) listener(name string) (l abi.Listener, counts bool) {
	if !isName(name) {
		return l, false
	}
	f, err := openPlain(d.file(listenersFolder, name), os.O_RDONLY)
	if err != nil {
		return l, false
	}
	defer f.Close()
	err = binary.Read(f, binary.LittleEndian, &l)
	return l, err == nil && (l.Remote != 0 || locked(f))
}

// PutListener says that a recorded process on another machine, or at another of this machine's
// addresses, receives at the address that name spells. The entry of a living process is left alone.
func (d *Dir) PutListener(name string, l abi.Listener) error {
	if !isName(name) {
		return fmt.Errorf("%q is not the name of a listener", name)
	}
	l.Remote = 1
	if old, counts := d.listener(name); counts && (old.Remote == 0 || old == l) {
		return nil
	}
	contents, err := binary.Append(nil, binary.LittleEndian, l)
	if err != nil {
		return err
	}
	return replace(d.file(listenersFolder, name), contents)
}

// RemoveListener takes back what PutListener said.
func (d *Dir) RemoveListener(name string) error {
	if l, counts := d.listener(name); !counts || l.Remote == 0 {
		return nil
	}
	return ignoreMissing(os.Remove(d.file(listenersFolder, name)))
}

// Fleet is the Fleet of the listeners that this host's services believe.
func (d *Dir) Fleet() uint64 { return tag.Fleet(d.host.Secret) }
