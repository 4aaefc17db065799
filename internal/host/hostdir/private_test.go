package hostdir_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"reprise.dev/reprise/internal/fleettime"
	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/host/hostdir/hostdirtest"
	"reprise.dev/reprise/internal/shim/abi"
)

// mountFor makes a tenant's folders as a container runtime would, and returns the host folder as the tenant sees it.
func mountFor(t *testing.T, host, private, tenant string) string {
	view := t.TempDir()
	ok(t, os.Symlink(filepath.Join(host, "host"), filepath.Join(view, "host")))
	for _, name := range []string{"processes", "binaries"} {
		ok(t, os.MkdirAll(filepath.Join(private, tenant, name), 0o755))
		ok(t, os.Symlink(filepath.Join(private, tenant, name), filepath.Join(view, name)))
	}
	return view
}

func TestTenantsAreKeptApartAndCollectedBeforeTheyAreRemoved(t *testing.T) {
	host, private := filepath.Join(t.TempDir(), "host"), t.TempDir()
	second := mountFor(t, host, private, "second") // before any agent has run
	d, err := hostdir.Open(host, hostdir.Config{Name: "host", RingSize: abi.MinRingSize, Private: private})
	ok(t, err)
	defer d.Close()
	if info, err := os.Stat(filepath.Join(second, "processes")); err != nil || info.Mode().Perm() != 0o730 {
		t.Fatalf("services cannot write to a folder that was there before the agent: %v, %v", info, err)
	}
	p := hostdirtest.Start(t, second, "genuine")
	rings, _, err := d.List()
	if ok(t, err); len(rings) != 1 {
		t.Fatalf("the rings are %v", rings)
	}

	impostor := hostdirtest.BornAs(t, mountFor(t, host, private, "first"), "impostor", p.ID, fleettime.Monotonic)
	forged := hostdir.Checkpoint{Process: p.ID, Seq: impostor.Checkpoint().Seq}
	own := hostdir.Checkpoint{Process: p.ID, Seq: p.Checkpoint().Seq}
	rings, checkpoints, err := d.List()
	if ok(t, err); len(rings) != 1 || !slices.Equal(checkpoints, []hostdir.Checkpoint{own}) {
		t.Fatalf("it lists %v and %v", rings, checkpoints)
	}
	if _, err := d.OpenImage(forged); !errors.Is(err, hostdir.ErrImageLost) {
		t.Errorf("opening another tenant's image: %v", err)
	}
	ring, err := d.OpenRing(p.ID)
	if ok(t, err); ring.Name != "genuine" {
		t.Errorf("it opened the ring of %s", ring.Name)
	}

	remains := func() bool {
		ok(t, d.RemoveTenants([]hostdir.Tenant{"second"}))
		tenants, err := d.Tenants()
		ok(t, err)
		return slices.Contains(tenants, "second")
	}
	if !remains() {
		t.Fatal("a tenant was removed with its ring")
	}
	ok(t, errors.Join(ring.Remove(), d.RemoveImage(own)))
	if remains() {
		t.Error("a tenant with only a binary was kept")
	}
}
