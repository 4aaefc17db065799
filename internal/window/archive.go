package window

import (
	"archive/zip"
	"bytes"
	"io/fs"
	"os"
	"slices"
	"strings"
)

// Archive returns the files of the window in dir, without its cache, as one slice. It suits a window that holds little.
func Archive(dir string) ([]byte, error) {
	var b bytes.Buffer
	out, folder := zip.NewWriter(&b), os.DirFS(dir)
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
		content, err := fs.ReadFile(folder, path)
		if err != nil {
			return err
		}
		file, err := out.CreateHeader(&zip.FileHeader{Name: path, Method: zip.Store})
		if err == nil {
			_, err = file.Write(content)
		}
		return err
	})
	if err == nil {
		err = out.Close()
	}
	return b.Bytes(), err
}

// Unarchive writes what Archive returned into a folder that is empty or absent.
func Unarchive(archive []byte, dir string) error {
	in, err := zip.NewReader(bytes.NewReader(archive), int64(len(archive)))
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil { // which keeps others from the files in it
		return err
	}
	return os.CopyFS(dir, in)
}
