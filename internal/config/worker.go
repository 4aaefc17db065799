package config

import (
	"fmt"
	"os"
	"slices"
)

// AddWorker gives a folder of keys from before 0.8 the workers' certificate. No authority's key is kept, so a new authority
// signs it, and is added to ca.crt. That one signs nothing else.
func (k Keys) AddWorker() error {
	authorities, certificate, key := k.TLSFiles(RoleWorker)
	if _, err := os.Stat(certificate); err == nil {
		return fmt.Errorf("%s exists; keys are never overwritten", certificate)
	}
	old := Bundle{}
	for _, name := range []string{authorityFile, identityFile, recipientFile, fleetKeyFile, hashKeyFile} {
		text, err := os.ReadFile(k.path(name))
		if err != nil {
			return fmt.Errorf("%w; this takes the fleet's whole folder of keys", err)
		}
		old[name] = text
	}
	fresh, err := old.Recertified(nil)
	if err != nil {
		return err
	}
	// The certificate comes last, so this can be repeated if it is interrupted.
	if err := WriteFile(authorities, slices.Concat(old.Authorities(), []byte("\n"), fresh.Authorities())); err != nil {
		return err
	}
	if err := WriteFile(key, fresh[string(RoleWorker)+".key"]); err != nil {
		return err
	}
	return WriteFile(certificate, fresh[string(RoleWorker)+".crt"])
}
