package hostdir

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/format"
)

// Containers of different tenants may run as the same user, so permissions cannot keep their files apart. Each tenant,
// such as a pod, then has private folders, which its container runtime mounts over two of the host folder's:
//
//	PRIVATE/TENANT/processes
//	PRIVATE/TENANT/binaries
//
// The runtime makes them, with the mode of PRIVATE, so a tenant can begin to record while no agent runs.

// A Tenant names a set of private folders. The zero Tenant stands for the host folder's own.
type Tenant string

// tenantFolders are those that are private to a tenant.
var tenantFolders = []string{processesFolder, binariesFolder}

// places finds each tenant's folders.
type places struct {
	host    string
	private string // or "", if there are no tenants
}

func (p places) path(t Tenant, folder string) string {
	if t == "" {
		return filepath.Join(p.host, folder)
	}
	return filepath.Join(p.private, string(t), folder)
}

// tenants lists them all, beginning with the zero one.
func (p places) tenants() ([]Tenant, error) {
	all := []Tenant{""}
	if p.private == "" {
		return all, nil
	}
	entries, err := os.ReadDir(p.private)
	for _, e := range entries {
		if e.IsDir() {
			all = append(all, Tenant(e.Name()))
		}
	}
	return all, err
}

// paths lists every folder that can hold a ring, an image or a binary.
func (p places) paths() (paths []string, err error) {
	tenants, err := p.tenants()
	for _, t := range tenants {
		for _, folder := range tenantFolders {
			paths = append(paths, p.path(t, folder))
		}
	}
	return paths, err
}

// tenancy is what the latest List found.
type tenancy struct {
	mu    sync.Mutex // held throughout a listing
	of    map[format.ProcessID]Tenant
	rings RingSightings
}

// openPrivate makes the private folder, and lets services write to what the runtime has made there so far.
// It comes BEFORE the page is made, since no process tries to make a ring without one.
func (d *Dir) openPrivate() error {
	root := d.places.private
	if root == "" {
		return nil
	}
	if err := os.Mkdir(root, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	info, err := os.Lstat(root)
	if err != nil {
		return err
	}
	if err := checkOwner(root, info); err != nil {
		return err
	}
	if err := letServicesWrite(root); err != nil {
		return err
	}
	paths, err := d.places.paths()
	for _, path := range paths[len(tenantFolders):] {
		err = errors.Join(err, ignoreMissing(letServicesWrite(path)))
	}
	return err
}

func letServicesWrite(path string) error {
	if err := os.Lchown(path, -1, os.Getegid()); err != nil {
		return err
	}
	return os.Chmod(path, sharedMode)
}

// inFolder calls use with one of a tenant's folders. It fails with fs.ErrNotExist if there is no such folder.
func (d *Dir) inFolder(t Tenant, name string, use func(folder) error) error {
	if t == "" {
		return use(d.folders[name])
	}
	f, err := os.OpenFile(d.places.path(t, name), os.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	return use(folder{f})
}

// openOf opens a file in one of the folders of a process's tenant.
func (d *Dir) openOf(id format.ProcessID, in, name string, flag int) (file *os.File, err error) {
	err = d.inFolder(d.TenantOf(id), in, func(f folder) error {
		file, err = f.open(name, flag)
		return err
	})
	return file, err
}

// removeOf deletes one of a process's files, if it is there.
func (d *Dir) removeOf(id format.ProcessID, name string) error {
	return ignoreMissing(d.inFolder(d.TenantOf(id), processesFolder, func(f folder) error { return f.remove(name) }))
}

// TenantOf returns the tenant of a process that List has shown.
func (d *Dir) TenantOf(id format.ProcessID) Tenant {
	if d.places.private == "" {
		return ""
	}
	d.tenancy.mu.Lock()
	defer d.tenancy.mu.Unlock()
	return d.tenancy.of[id]
}

// listProcesses returns the files of every tenant's processes. A process stays with the tenant that first had a file
// of it, and the files that another tenant gives its id are left out.
func (d *Dir) listProcesses() (files []processFile, _ error) {
	y := &d.tenancy
	y.mu.Lock()
	defer y.mu.Unlock()
	tenants, err := d.places.tenants()
	for _, t := range tenants {
		err = errors.Join(err, ignoreMissing(d.inFolder(t, processesFolder, func(f folder) error {
			names, err := f.list()
			for _, name := range names {
				if file, ok := parseProcessFile(t, name); ok {
					files = append(files, file)
				}
			}
			return err
		})))
	}
	if err != nil {
		return nil, err
	}
	of, now := map[format.ProcessID]Tenant{}, time.Now()
	for _, f := range files {
		before, known := y.of[f.Process]
		if _, taken := of[f.Process]; !taken || known && before == f.tenant {
			of[f.Process] = f.tenant
		}
		if f.ring {
			y.rings.Last[f.tenant] = now
		}
	}
	y.of, y.rings.Opened, y.rings.Listed = of, cmp.Or(y.rings.Opened, now), now
	return slices.DeleteFunc(files, func(f processFile) bool { return of[f.Process] != f.tenant }), nil
}

// RingSightings says when the folders were first and last listed, and when each tenant was last seen to have a ring.
type RingSightings struct {
	Opened, Listed time.Time
	Last           map[Tenant]time.Time
}

// RingSightings returns those of this agent.
func (d *Dir) RingSightings() RingSightings {
	d.tenancy.mu.Lock()
	defer d.tenancy.mu.Unlock()
	return RingSightings{d.tenancy.rings.Opened, d.tenancy.rings.Listed, maps.Clone(d.tenancy.rings.Last)}
}

// RemoveTenants deletes the folders of tenants that have gone, but for those with files that are yet to be collected.
func (d *Dir) RemoveTenants(gone []Tenant) (err error) {
	d.tenancy.mu.Lock()
	defer d.tenancy.mu.Unlock()
	for _, t := range gone {
		names, _ := os.ReadDir(d.places.path(t, processesFolder)) // if it cannot be read, nor can it be removed
		uncollected := slices.ContainsFunc(names, func(e fs.DirEntry) bool {
			_, ok := parseProcessFile(t, e.Name())
			return ok && e.Type().IsRegular()
		})
		if t != "" && !uncollected {
			delete(d.tenancy.rings.Last, t)
			err = errors.Join(err, os.RemoveAll(d.places.path(t, "")))
		}
	}
	return err
}

// Tenants lists the tenants that have private folders.
func (d *Dir) Tenants() ([]Tenant, error) {
	tenants, err := d.places.tenants()
	return tenants[1:], err
}
