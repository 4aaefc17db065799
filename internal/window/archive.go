package window

import (
	"archive/zip"
	"bufio"
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Archive returns the files of the window in dir, without its cache, as one slice. It suits a window that holds little.
func Archive(dir string) ([]byte, error) {
	var b bytes.Buffer
	err := ArchiveTo(&b, dir)
	return b.Bytes(), err
}

// ArchiveTo is Archive for a window of any size.
func ArchiveTo(to io.Writer, dir string) error {
	buffered := bufio.NewWriterSize(to, 256<<10)
	out, folder := zip.NewWriter(buffered), os.DirFS(dir)
	err := fs.WalkDir(folder, ".", func(path string, entry fs.DirEntry, err error) error {
		top, _, _ := strings.Cut(path, "/")
		switch isOurs := top != cacheFolder && slices.Contains(names, top); {
		case err != nil || path == ".":
			return err
		case !isOurs && entry.IsDir():
			return fs.SkipDir
		case !isOurs || !entry.Type().IsRegular(): // a window from anyone may have a link to any file
			return nil
		}
		content, err := folder.Open(path)
		if err != nil {
			return err
		}
		defer content.Close()
		file, err := out.CreateHeader(&zip.FileHeader{Name: path, Method: zip.Store})
		if err == nil {
			_, err = io.Copy(file, content)
		}
		return err
	})
	if err != nil {
		return err
	}
	return errors.Join(out.Close(), buffered.Flush())
}

// Receive makes the window in an archive's file that of dir, which must be Replaceable. It first writes it in a new folder of the same file system.
func Receive(archive *os.File, draft, dir string) error {
	info, err := archive.Stat()
	if err != nil {
		return err
	}
	if err := unarchive(archive, info.Size(), draft); err != nil {
		return err
	}
	if err := errors.Join(Replaceable(dir), os.MkdirAll(dir, 0o700)); err != nil {
		return err
	}
	return moveDurably(func(dir, from string) error {
		for _, name := range names {
			if err := os.RemoveAll(filepath.Join(dir, name)); err != nil {
				return err
			}
		}
		return moveInto(dir, from)
	}, dir, draft)
}

// Unarchive writes what Archive returned into a folder that is empty or absent.
func Unarchive(archive []byte, dir string) error {
	return unarchive(bytes.NewReader(archive), int64(len(archive)), dir)
}

func unarchive(archive io.ReaderAt, size int64, dir string) error {
	in, err := zip.NewReader(archive, size)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil { // which keeps others from the files in it
		return err
	}
	return os.CopyFS(dir, in)
}
