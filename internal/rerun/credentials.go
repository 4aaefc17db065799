package rerun

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A window chooses the arguments and the folder of a restarted build, and what that reads goes into the derived window. A service's
// own private key cannot be told from any other private file, so this withholds only what belongs to the user and to no service.

var errCredential = errors.New("it is one of this user's credentials, which no build is given")

// isCredential reports whether a regular file is a key of the fleet, a login to a team's server, a key of SSH or GnuPG,
// or a process's environment or memory.
func isCredential(name string, info fs.FileInfo) bool {
	name = resolved(name)
	if slices.Contains([]string{".key", ".pem", ".identity"}, filepath.Ext(name)) {
		if _, err := os.Stat(filepath.Join(filepath.Dir(name), "fleet.key")); err == nil { // it is a config.Keys
			return true
		}
	}
	folders := []string{"/proc"}
	if home, err := os.UserHomeDir(); err == nil {
		folders = append(folders, filepath.Join(home, ".ssh"), filepath.Join(home, ".gnupg"))
	}
	if settings, err := os.UserConfigDir(); err == nil {
		folders = append(folders, filepath.Join(settings, "reprise"))
	}
	isInside := func(folder string) bool { return strings.HasPrefix(name, resolved(folder)+"/") }
	return !isPublic(name, info) && slices.ContainsFunc(folders, isInside)
}

// isPublic reports whether a file and its folder are open to every user.
func isPublic(name string, info fs.FileInfo) bool {
	folder, err := os.Stat(filepath.Dir(name))
	return err == nil && folder.Mode()&0o001 != 0 && info.Mode()&0o004 != 0
}

// resolved returns an absolute name with no symbolic link, or else the name as it is.
func resolved(name string) string {
	if !filepath.IsAbs(name) {
		name = localFolder() + "/" + name // not cleaned, since a link may come before ".."
	}
	if target, err := filepath.EvalSymlinks(name); err == nil {
		return target
	}
	return name
}
