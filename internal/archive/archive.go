// Package archive keeps a copy of what each cluster has recorded in an S3 bucket, from which
// windows can be pulled when the cluster's recorders are gone.
//
//	CLUSTER/chunks/ID              one chunk, still encrypted
//	CLUSTER/repairs/ID             the same, if that object was found damaged or missing
//	CLUSTER/summaries/MINUTE/HASH  some summaries of that minute
//	CLUSTER/marks/TURN/HASH        a Mark; later turns sort first
//
// They are written in that order, so whatever a mark vouches for is there. Objects hold items as
// recorders do, and a recorder signs each: the bucket can withhold, but cannot read or forge.
// Nothing sound is changed or deleted, so writers that race or die do no harm.
package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"gocloud.dev/blob"
	_ "gocloud.dev/blob/s3blob" // and no other: the driver for plain files never syncs them
	"gocloud.dev/gcerrors"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/recorder/api"
	"reprise.dev/reprise/internal/recorder/client"
	"reprise.dev/reprise/internal/seal"
)

const (
	// racing is how many of the latest marks are read, since writers may not know of each other's.
	racing = 3
	// parallel is how many objects are moved at once.
	parallel = 8
	// objectTimeout bounds the moving of one object.
	objectTimeout = time.Minute
	minute        = int64(time.Minute / time.Microsecond)
)

// A Mark says how much of a cluster is in the archive.
type Mark struct {
	Turn int64  `json:"turn"` // 0 if nothing has been copied
	By   string `json:"by"`   // the recorder that made it
	// Manifest is the cluster's, cut back to the summaries that were copied.
	Manifest seal.Manifest `json:"manifest"`
	// Sure is Manifest.Stored, as it was when the recorders last knew that they had lost nothing.
	Sure map[string]int64 `json:"sure"`
	// Through is the time up to which all is surely copied, but for what a fenced host has yet to ship.
	Through int64 `json:"through"`
}

// An Archive is one cluster's part of the bucket. It is safe to use from many goroutines.
type Archive struct {
	cluster *client.Cluster
	bucket  *blob.Bucket
}

// Open returns a cluster's archive. It connects when first used.
func Open(url string, cluster *client.Cluster) (*Archive, error) {
	bucket, err := blob.OpenBucket(context.Background(), url)
	if err != nil {
		return nil, fmt.Errorf("the archive in the config: %w", err)
	}
	return &Archive{cluster, blob.PrefixedBucket(bucket, cluster.Name+"/")}, nil
}

// Close ends the use of the archive.
func (a *Archive) Close() { _ = a.bucket.Close() } // nothing is buffered

// Mark returns how much has been copied. Marks that are damaged are passed over.
func (a *Archive) Mark(ctx context.Context) (Mark, error) {
	ctx, cancel := context.WithTimeout(ctx, objectTimeout)
	defer cancel()
	all := Mark{Manifest: seal.Manifest{Cluster: a.cluster.Name}.Merge(seal.Manifest{}), Sure: map[string]int64{}}
	objects, _, err := a.bucket.ListPage(ctx, blob.FirstPageToken, racing, &blob.ListOptions{Prefix: "marks/"})
	if err != nil {
		return Mark{}, err
	}
	items, err := a.readAll(ctx, objects, client.TopicMarks)
	if err != nil && !errors.Is(err, errUnsigned) {
		return Mark{}, err
	}
	if len(items) == 0 && len(objects) > 0 {
		return Mark{}, errors.New("its latest marks are damaged, or are another fleet's; give each fleet a prefix of its own")
	}
	for _, it := range items {
		var m Mark
		if err := json.Unmarshal(it.Summary, &m); err != nil {
			return Mark{}, fmt.Errorf("mark %x: %w", it.ID, err)
		}
		if m.Manifest.Cluster != a.cluster.Name {
			continue
		}
		if m.Turn > all.Turn {
			all.Turn, all.By = m.Turn, m.By
		}
		all.Manifest, all.Through = all.Manifest.Merge(m.Manifest), max(all.Through, m.Through)
		for host, t := range m.Sure {
			all.Sure[host] = max(all.Sure[host], t)
		}
	}
	return all, nil
}

// Summaries returns those from one time through another that are sound. Some may come twice.
func (a *Archive) Summaries(ctx context.Context, from, to int64) ([]client.Item, error) {
	ctx, cancel := context.WithTimeout(ctx, objectTimeout)
	defer cancel()
	// Keys are listed ten minutes at a time, which is all but the last digit of their minute.
	var objects []*blob.ListObject
	for tens := max(from, 0) / minute / 10; tens <= to/minute/10; tens++ {
		first, last := summariesOf(from), summariesOf(to+minute)
		for keys := a.bucket.List(&blob.ListOptions{Prefix: fmt.Sprintf("summaries/%d", tens)}); ; {
			object, err := keys.Next(ctx)
			if errors.Is(err, io.EOF) {
				break
			} else if err != nil {
				return nil, err
			}
			if object.Key > first && object.Key < last {
				objects = append(objects, object)
			}
		}
	}
	items, err := a.readAll(ctx, objects, client.TopicSummaries)
	return slices.DeleteFunc(items, func(it client.Item) bool { return it.Time < from || it.Time > to }), err
}

// Get returns a chunk, verified and decrypted.
func (a *Archive) Get(ctx context.Context, id client.ID) ([]byte, error) {
	stored, err := a.chunk(ctx, id)
	var it client.Item
	if err == nil {
		it, err = a.cluster.Unwrap(id, stored)
	}
	if err != nil {
		return nil, fmt.Errorf("item %x in the archive of cluster %s: %w", id, a.cluster.Name, err)
	}
	return it.Body, nil
}

// chunk returns a sound copy of a chunk, still encrypted. If there is none, it says what is wrong with the first.
func (a *Archive) chunk(ctx context.Context, id client.ID) (_ *api.Item, first error) {
	for _, key := range []string{chunkKey(id), repairKey(id)} {
		stored, err := a.read(ctx, key)
		if err == nil && len(stored) == 1 && client.ID(stored[0].Label.Id) == id {
			return stored[0], nil
		}
		first = cmp.Or(first, err, errDamaged)
		if !unsound(first) {
			break
		}
	}
	return nil, first
}

var errDamaged = errors.New("it is damaged")

// unsound reports whether an error is about an object, and not about reaching the bucket.
func unsound(err error) bool {
	return errors.Is(err, errDamaged) || errors.Is(err, errUnsigned) || gcerrors.Code(err) == gcerrors.NotFound
}

func chunkKey(id client.ID) string  { return fmt.Sprintf("chunks/%x", id) }
func repairKey(id client.ID) string { return fmt.Sprintf("repairs/%x", id) }
func summariesOf(t int64) string    { return fmt.Sprintf("summaries/%d/", t/minute) }
func marksOf(turn int64) string     { return fmt.Sprintf("marks/%016x/", math.MaxInt64-turn) }

// read returns the sound items of one object.
func (a *Archive) read(ctx context.Context, key string) ([]*api.Item, error) {
	ctx, cancel := context.WithTimeout(ctx, objectTimeout)
	defer cancel()
	b, err := a.bucket.ReadAll(ctx, key)
	if err != nil {
		return nil, err
	}
	var object api.PutRequest
	_ = proto.Unmarshal(b, &object) // each item that it yields is judged by itself
	items, all := attested(slices.DeleteFunc(object.Items, func(it *api.Item) bool { return a.cluster.Verify(it) != nil }))
	if !all {
		return items, fmt.Errorf("an item in %s: %w", key, errUnsigned)
	}
	return items, nil
}

// readAll returns the sound items of a topic that some objects hold, without any bodies.
func (a *Archive) readAll(ctx context.Context, objects []*blob.ListObject, topic string) (items []client.Item, err error) {
	var mu sync.Mutex
	var unsigned error // which does not stop the others from being read
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(parallel)
	for _, object := range objects {
		reading.Go(func() error {
			stored, err := a.read(ctx, object.Key)
			mu.Lock()
			defer mu.Unlock()
			for _, it := range stored {
				if l := it.Label; l.Topic == topic {
					items = append(items, client.Item{ID: client.ID(l.Id), Topic: topic, Time: l.Time, Summary: l.Summary})
				}
			}
			if errors.Is(err, errUnsigned) {
				unsigned = err
				return nil
			}
			return err
		})
	}
	err = reading.Wait()
	return items, cmp.Or(err, unsigned)
}

func (a *Archive) write(ctx context.Context, key string, items ...*api.Item) error {
	ctx, cancel := context.WithTimeout(ctx, objectTimeout)
	defer cancel()
	contents, err := a.attest(items)
	if err != nil {
		return err
	}
	b, err := proto.Marshal(&api.PutRequest{Items: append(slices.Clip(items), contents)})
	if err != nil {
		return err
	}
	return a.bucket.WriteAll(ctx, key, b, &blob.WriterOptions{ContentType: "application/octet-stream"})
}

// writeInto stores items that have no bodies as one object, under a prefix and a name that follows from theirs.
func (a *Archive) writeInto(ctx context.Context, prefix string, items ...client.Item) error {
	var ids []byte
	wrapped := make([]*api.Item, len(items))
	for i, it := range items {
		var err error
		if wrapped[i], err = a.cluster.Wrap(it); err != nil {
			return err
		}
		ids = append(ids, it.ID[:]...)
	}
	return a.write(ctx, fmt.Sprintf("%s%x", prefix, client.ID(format.Sum(ids))), wrapped...)
}
