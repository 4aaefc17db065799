package rerun

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"reprise.dev/reprise/internal/must"
)

func TestABuildIsGivenItsOwnKeyAndNoneOfTheUsers(t *testing.T) {
	home := t.TempDir()
	t.Setenv("HOME", home)
	t.Setenv("XDG_CONFIG_HOME", "")
	t.Chdir(home)
	withheld := []string{"keys/fleet.key", "keys/data.identity", "keys/client.key", "keys/issuer.pem", ".ssh/id_ed25519", ".config/reprise/logins/a.json"}
	given := []string{"shop/tls.key", "shop/config.yaml", "keys/ca.crt", ".config/shop/settings"}
	for _, name := range append(withheld, given...) {
		must.Do(t, os.MkdirAll(filepath.Dir(name), 0o700))
		must.Do(t, os.WriteFile(name, []byte("text"), 0o600))
	}
	must.Do(t, os.Symlink("../keys/data.identity", "shop/link"))
	must.Do(t, os.Symlink("../.ssh", "shop/folder"))
	for _, name := range append(withheld, "shop/link", home+"/shop/folder/id_ed25519", "shop/folder/../.ssh/id_ed25519", "/proc/self/environ") {
		if _, held, err := LocalFile(name); held != nil || !errors.Is(err, errCredential) {
			t.Errorf("%s gives %d bytes, and %v", name, len(held), err)
		}
	}
	for _, name := range given {
		if _, held, err := LocalFile(name); string(held) != "text" {
			t.Errorf("%s gives %q, and %v", name, held, err)
		}
	}
}
