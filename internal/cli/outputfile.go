package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
)

// An outputFile is the one file that a command writes. It appears whole, or not at all.
type outputFile struct {
	path      string
	force     bool
	elsewhere io.Writer // on a worker, it leads to the file of the command that asked
}

func (f *outputFile) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVarP(&f.path, "output", "o", "", "the `file` to write")
	// This is off so that no file is lost by mistake; use it to repeat a command. It has no gain to measure, and
	// no journal entry.
	cmd.Flags().BoolVar(&f.force, "force", false, "replace the file if it exists")
	cobra.CheckErr(cmd.MarkFlagRequired("output"))
}

func (f *outputFile) write(fill func(io.Writer) error) error {
	if f.elsewhere != nil {
		out := bufio.NewWriterSize(f.elsewhere, 256<<10)
		return errors.Join(fill(out), out.Flush())
	}
	if info, err := os.Lstat(f.path); err == nil && !info.Mode().IsRegular() { // the rename would put a file in a device's place
		return misuse("%s is a folder, a link or a device: name a file to write", f.path)
	} else if err == nil && info.Size() > 0 && !f.force {
		return misuse("%s exists: name another file, or replace it with --force", f.path)
	}
	draft, err := os.CreateTemp(filepath.Dir(f.path), ".export-")
	if err != nil {
		return fmt.Errorf("cannot write %s: %w", f.path, errors.Unwrap(err))
	}
	defer os.Remove(draft.Name())
	if err := errors.Join(fill(draft), draft.Close()); err != nil {
		return err
	}
	return os.Rename(draft.Name(), f.path)
}
