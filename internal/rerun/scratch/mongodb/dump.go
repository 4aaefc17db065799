package mongodb

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"
)

// mongodump writes a folder for each database. That has each collection's documents in NAME.bson, and its options and indexes in
// NAME.metadata.json. Either may be gzipped. They are read here, since mongorestore is not part of the server's package.

// load gives the server a dump's collections.
func (c client) load(dump string) error {
	files := map[string][]string{} // by suffix
	err := filepath.WalkDir(dump+"/", func(path string, _ fs.DirEntry, err error) error {
		for _, suffix := range []string{".metadata.json", ".bson"} {
			if strings.HasSuffix(strings.TrimSuffix(path, ".gz"), suffix) && filepath.Base(path) != "oplog.bson" {
				files[suffix] = append(files[suffix], path)
			}
		}
		return err
	})
	if err == nil && len(files) == 0 {
		return fmt.Errorf("%s has no .bson file, so it is not the output of mongodump; give a copy of the data folder as snapshot", dump)
	}
	for _, path := range files[".metadata.json"] {
		err = cmp.Or(err, c.loadFile(path, ".metadata.json", c.create))
	}
	for _, path := range files[".bson"] {
		err = cmp.Or(err, c.loadFile(path, ".bson", c.fill))
	}
	return err
}

func (c client) loadFile(path, suffix string, load func(database, collection string, contents io.Reader) error) error {
	database := filepath.Base(filepath.Dir(path))
	collection, err := url.PathUnescape(strings.TrimSuffix(strings.TrimSuffix(filepath.Base(path), ".gz"), suffix))
	if err != nil || database == "admin" && collection != "system.users" || database == "config" {
		return err
	}
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	var contents io.Reader = bufio.NewReader(f)
	if strings.HasSuffix(path, ".gz") {
		contents, err = gzip.NewReader(contents)
	}
	if err == nil {
		err = load(database, collection, contents)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func (c client) create(database, collection string, contents io.Reader) error {
	var metadata bson.D
	b, err := io.ReadAll(contents)
	if err := cmp.Or(err, bson.UnmarshalExtJSON(b, false, &metadata)); err != nil {
		return err
	}
	if _, err := c.mustRun(slices.Concat(pairs("create", collection), document(field(metadata, "options")), pairs("$db", database))); err != nil {
		return err
	}
	var indexes bson.A
	for _, index := range array(field(metadata, "indexes")) {
		if field(document(index), "name") != "_id_" {
			indexes = append(indexes, without(document(index), "ns"))
		}
	}
	if len(indexes) > 0 {
		_, err = c.must(database, "createIndexes", collection, "indexes", indexes)
	}
	return err
}

func (c client) fill(database, collection string, contents io.Reader) error {
	const mostDocuments, mostBytes = 1000, 1 << 20 // in one command; a document may have 16 MB
	var batch bson.A
	size := 0
	for {
		next, err := bson.ReadDocument(contents)
		isOver := errors.Is(err, io.EOF)
		if err != nil && !isOver {
			return err
		}
		if len(batch) > 0 && (isOver || len(batch) == mostDocuments || size+len(next) > mostBytes) {
			if _, err := c.must(database, "insert", collection, "documents", batch, "bypassDocumentValidation", true); err != nil {
				return err
			}
			batch, size = nil, 0
		}
		if isOver {
			return nil
		}
		batch, size = append(batch, next), size+len(next)
	}
}
