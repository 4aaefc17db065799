package scratch

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/klauspost/compress/zstd"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/window/packs"
)

// A parcel's files move in PIECES, each named by its hash and compressed on its way. They may be gigabytes, so the command neither
// holds them nor reads them again for each rerun. Invariant: the receiver checks every piece, so a file that has changed gives an error.

const pieceSize = 4 << 20

var (
	pieceEncoder = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest)) // the options are valid
		return e
	})
	pieceDecoder = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(2*pieceSize)) // likewise
		return d
	})
)

// A Sender gives the pieces of the parcels that were packed with it.
type Sender struct {
	notes string
	mu    sync.Mutex
	known map[fileVersion][]format.Hash
	isNew bool // known has more than the notes
	place map[format.Hash]piecePlace
}

// A fileVersion changes whenever a file does, but for within one tick of the kernel's clock.
type fileVersion struct {
	Device, Inode uint64
	Size, Changed int64
}

type piecePlace struct {
	path   string
	offset int64
	held   []byte // of a file that is still being written
}

// NewSender returns one that remembers the hashes of files in another, if that is not "".
func NewSender(notes string) *Sender {
	s := &Sender{notes: notes, place: map[format.Hash]piecePlace{}}
	if b, _ := packs.ReadFile(filepath.Split(notes)); gob.NewDecoder(bytes.NewReader(b)).Decode(&s.known) != nil || s.known == nil { // it may have none
		s.known = map[fileVersion][]format.Hash{}
	}
	return s
}

// add fills in the sizes and the pieces of some files, given where each is.
func (s *Sender) add(ctx context.Context, files []parcelFile, sources []string) error {
	errs := make([]error, len(files))
	parallel.For(len(files), func(i int) {
		if errs[i] = ctx.Err(); errs[i] == nil && !files[i].IsFolder {
			errs[i] = s.addFile(&files[i], sources[i])
		}
	})
	if i := slices.IndexFunc(errs, func(err error) bool { return err != nil }); i >= 0 {
		return errs[i]
	}
	var b bytes.Buffer
	if s.isNew && s.notes != "" && gob.NewEncoder(&b).Encode(s.known) == nil {
		keepFile(s.notes, b.Bytes())
	}
	s.isNew = false
	return nil
}

func (s *Sender) addFile(f *parcelFile, path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	stat := info.Sys().(*syscall.Stat_t)
	version := fileVersion{stat.Dev, stat.Ino, stat.Size, stat.Ctim.Nano()}
	isGrowing := strings.HasSuffix(path, ".partial")
	s.mu.Lock()
	pieces, isKnown := s.known[version]
	s.mu.Unlock()
	held := map[int][]byte{}
	if !isKnown {
		isSettled := !isGrowing && time.Since(time.Unix(0, version.Changed)) > time.Second
		err := eachPiece(path, version.Size, func(piece []byte) {
			if pieces = append(pieces, format.Sum(piece)); isGrowing {
				held[len(pieces)-1] = slices.Clone(piece)
			}
		})
		if err != nil {
			return err
		}
		isKnown = !isSettled
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if f.Size, f.Pieces = version.Size, pieces; !isKnown {
		s.known[version], s.isNew = pieces, true
	}
	for i, h := range pieces {
		s.place[h] = piecePlace{path, int64(i) * pieceSize, held[i]}
	}
	return nil
}

var pieceBuffers = sync.Pool{New: func() any { return new([pieceSize]byte) }}

func eachPiece(path string, size int64, visit func([]byte)) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	buffer := pieceBuffers.Get().(*[pieceSize]byte)
	defer pieceBuffers.Put(buffer)
	for ; size > 0; size -= pieceSize {
		piece := buffer[:min(size, pieceSize)]
		if _, err := io.ReadFull(f, piece); err != nil {
			return fmt.Errorf("reading %s: %w", path, err)
		}
		visit(piece)
	}
	return nil
}

// Piece is the Source of the parcels.
func (s *Sender) Piece(_ context.Context, h format.Hash) ([]byte, error) {
	s.mu.Lock()
	place, ok := s.place[h]
	s.mu.Unlock()
	if !ok {
		return nil, fmt.Errorf("no backup has the piece %v", h)
	}
	if place.held != nil {
		return pieceEncoder().EncodeAll(place.held, nil), nil
	}
	f, err := os.Open(place.path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	buffer := pieceBuffers.Get().(*[pieceSize]byte)
	defer pieceBuffers.Put(buffer)
	n, err := f.ReadAt(buffer[:], place.offset)
	if err != nil && err != io.EOF {
		return nil, err
	}
	return pieceEncoder().EncodeAll(buffer[:n], nil), nil
}

// keepFile writes one that has its name only once it is whole. It only saves time, so a failure leaves nothing.
func keepFile(path string, contents []byte) {
	draft, err := os.CreateTemp(filepath.Dir(path), "draft-")
	if err != nil {
		return
	}
	_, err = draft.Write(contents)
	if errors.Join(err, draft.Close()) != nil || os.Rename(draft.Name(), path) != nil {
		_ = os.Remove(draft.Name())
	}
}

// A Source returns a compressed piece.
type Source func(context.Context, format.Hash) ([]byte, error)

type sourceKey struct{}

// WithSource returns a context under which a parcel's pieces can be had. A Set outlasts the command that has sent it, so it keeps no Source.
func WithSource(ctx context.Context, source Source) context.Context {
	return context.WithValue(ctx, sourceKey{}, source)
}

func fetchPiece(ctx context.Context, h format.Hash) (piece, compressed []byte, err error) {
	source, ok := ctx.Value(sourceKey{}).(Source)
	if !ok {
		return nil, nil, errors.New("the backup is on another machine")
	}
	if compressed, err = source(ctx, h); err != nil {
		return nil, nil, err
	}
	piece, err = unpackPiece(compressed, h)
	return piece, compressed, err
}

func unpackPiece(compressed []byte, h format.Hash) ([]byte, error) {
	piece, err := pieceDecoder().DecodeAll(compressed, nil)
	if err != nil || format.Sum(piece) != h {
		return nil, errors.New("a file of the backup changed while it was being sent")
	}
	return piece, nil
}

// A sentArchive is a postgres.Archive that fetches each piece when it is first read, and keeps that in a folder.
type sentArchive struct {
	pieces map[string][]format.Hash
	goesOn bool
	dir    string
}

func newSentArchive(a parcelArchive, dir string) *sentArchive {
	sent := &sentArchive{map[string][]format.Hash{}, a.GoesOn, dir}
	for _, f := range a.Files {
		sent.pieces[f.Path] = f.Pieces
	}
	return sent
}

func (a *sentArchive) Names() ([]string, error) { return slices.Sorted(maps.Keys(a.pieces)), nil }
func (a *sentArchive) GoesOn() bool             { return a.goesOn }

func (a *sentArchive) Digest(names []string) string {
	var all []byte
	for _, name := range names {
		for _, h := range a.pieces[name] {
			all = append(all, h[:]...)
		}
	}
	return format.Sum(all).String()
}

func (a *sentArchive) Read(ctx context.Context, name string) (contents []byte, _ error) {
	for _, h := range a.pieces[name] {
		path := filepath.Join(a.dir, h.String())
		compressed, _ := os.ReadFile(path) // one that is missing fails its check
		piece, err := unpackPiece(compressed, h)
		if err != nil {
			if piece, compressed, err = fetchPiece(ctx, h); err != nil {
				return nil, err
			}
			_ = os.Mkdir(a.dir, 0o700) // it may be there
			keepFile(path, compressed)
		}
		if contents == nil {
			contents = piece
		} else {
			contents = append(contents, piece...)
		}
	}
	return contents, nil
}
