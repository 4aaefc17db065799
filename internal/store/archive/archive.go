// Package archive keeps a copy of what each cluster has recorded in an S3 bucket, from which
// windows can be pulled when the cluster's recorders are gone.
//
//	CLUSTER/packs/HASH             chunks, still encrypted, one after another
//	CLUSTER/index/MINUTE/HASH      where the chunks are that some summaries of that minute name
//	CLUSTER/summaries/MINUTE/HASH  some summaries of that minute
//	CLUSTER/marks/TURN/HASH        a Mark; later turns sort first
//	CLUSTER/repairs/ID             one chunk, whose first copy was found damaged or missing
//	CLUSTER/chunks/ID              one chunk, as releases up to 0.5 stored each
//	CLUSTER/audit/MINUTE/HASH      one entry of the audit log
//	CLUSTER/witness/TIME           shows that the bucket was not emptied since a series of marks began
//
// The first four are written in that order, so whatever a mark vouches for is there. Objects hold
// items as recorders do, and a recorder signs each: the bucket can withhold, but cannot read or forge.
// Nothing sound is changed or deleted, so writers that race or die do no harm.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"sync"
	"time"

	"gocloud.dev/blob"
	_ "gocloud.dev/blob/s3blob" // and no other: the driver for plain files never syncs them
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
)

const (
	// parallel is how many objects are moved at once.
	parallel = 16
	// objectTimeout bounds the moving of one object.
	objectTimeout = time.Minute
	minute        = int64(time.Minute / time.Microsecond)
)

// An Archive is one cluster's part of the bucket. It is safe to use from many goroutines.
type Archive struct {
	cluster *client.Cluster
	bucket  *blob.Bucket
	address string
}

// Open returns a cluster's archive. It connects when first used.
func Open(address string, cluster *client.Cluster) (*Archive, error) {
	return OpenUnlisted(address, cluster, cluster.Name)
}

// OpenUnlisted returns the archive of a group that the config may lack. Any of the fleet's groups serves to verify its items.
func OpenUnlisted(address string, cluster *client.Cluster, group string) (*Archive, error) {
	bucket, err := openBucket(address)
	if err != nil {
		return nil, err
	}
	return &Archive{cluster, blob.PrefixedBucket(bucket, group+"/"), address}, nil
}

// CheckAddress fails if Open would.
func CheckAddress(address string) error {
	bucket, err := openBucket(address)
	if err != nil {
		return err
	}
	return bucket.Close()
}

func openBucket(address string) (*blob.Bucket, error) {
	// The SDK logs each response that has no checksum, as that to a range never has. Every item is verified here.
	const validation = "response_checksum_validation"
	if u, err := url.Parse(address); err == nil && u.Scheme == "s3" && !u.Query().Has(validation) {
		u.RawQuery += "&" + validation + "=when_required"
		address = u.String()
	}
	bucket, err := blob.OpenBucket(context.Background(), address)
	if err != nil {
		return nil, fmt.Errorf("the archive in the config: %w", err)
	}
	return bucket, nil
}

// Close ends the use of the archive.
func (a *Archive) Close() { _ = a.bucket.Close() } // nothing is buffered

// Summaries returns those from one time through another that are sound. Some may come twice.
func (a *Archive) Summaries(ctx context.Context, from, to int64) ([]client.Item, error) {
	items, err := a.readMinutes(ctx, summariesFolder, client.TopicSummaries, from, to)
	return slices.DeleteFunc(items, func(it client.Item) bool { return it.Time < from || it.Time > to }), err
}

// The folders whose objects are filed by minute.
const (
	summariesFolder = "summaries"
	indexFolder     = "index"
)

// readMinutes returns the sound items of a topic that a folder holds for the minutes from one time through another.
func (a *Archive) readMinutes(ctx context.Context, folder, topic string, from, to int64) ([]client.Item, error) {
	// Keys are listed ten minutes at a time, which is all but the last digit of their minute.
	var objects []*blob.ListObject
	first, last := minuteOf(folder, from), minuteOf(folder, to+minute)
	for tens := max(from, 0) / minute / 10; tens <= to/minute/10; tens++ {
		some, err := a.listAll(ctx, fmt.Sprintf("%s/%d", folder, tens))
		if err != nil {
			return nil, err
		}
		objects = append(objects, slices.DeleteFunc(some, func(o *blob.ListObject) bool { return o.Key <= first || o.Key >= last })...)
	}
	return a.readAll(ctx, objects, topic)
}

// longPage is the most keys that S3 lists at once.
const longPage = 1000

func (a *Archive) listAll(ctx context.Context, prefix string) (objects []*blob.ListObject, _ error) {
	for token := blob.FirstPageToken; len(token) > 0; {
		page, next, err := a.listPage(ctx, prefix, token, longPage)
		if err != nil {
			return nil, err
		}
		objects, token = append(objects, page...), next
	}
	return objects, nil
}

func (a *Archive) listPage(ctx context.Context, prefix string, token []byte, size int) (_ []*blob.ListObject, next []byte, _ error) {
	ctx, cancel := context.WithTimeout(ctx, objectTimeout)
	defer cancel()
	return a.bucket.ListPage(ctx, token, size, &blob.ListOptions{Prefix: prefix})
}

func minuteOf(folder string, t int64) string { return fmt.Sprintf("%s/%d/", folder, t/minute) }

// load returns the items of one object, which have yet to be verified, and whether all of it could be parsed.
func (a *Archive) load(ctx context.Context, key string) (_ []*api.Item, whole bool, _ error) {
	b, err := a.download(ctx, key, 0, -1)
	if err != nil {
		return nil, false, err
	}
	var object api.PutRequest
	whole = proto.Unmarshal(b, &object) == nil
	return object.Items, whole, nil
}

// read returns the sound items of one object.
func (a *Archive) read(ctx context.Context, key string) ([]*api.Item, error) {
	loaded, _, err := a.load(ctx, key) // each item is judged by itself
	if err != nil {
		return nil, err
	}
	var untrusted error
	items, all := attested(slices.DeleteFunc(loaded, func(it *api.Item) bool {
		err := a.cluster.Verify(it)
		if errors.Is(err, client.ErrOtherAuthority) {
			untrusted = err
		}
		return err != nil
	}))
	if !all {
		return items, fmt.Errorf("an item in %s: %w", key, cmp.Or(untrusted, errUnsigned))
	}
	return items, nil
}

// readAll returns the sound items of a topic that some objects hold, without any bodies.
func (a *Archive) readAll(ctx context.Context, objects []*blob.ListObject, topic string) (items []client.Item, err error) {
	var mu sync.Mutex
	var withheld error // which does not stop the others from being read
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
			if IsWithheld(err) {
				withheld = err
				return nil
			}
			return err
		})
	}
	err = reading.Wait()
	return items, cmp.Or(err, withheld)
}

func (a *Archive) write(ctx context.Context, key string, items ...*api.Item) error {
	contents, err := a.attest(items)
	if err != nil {
		return err
	}
	b, err := proto.Marshal(&api.PutRequest{Items: append(slices.Clip(items), contents)})
	if err != nil {
		return err
	}
	return a.upload(ctx, key, b)
}

func (a *Archive) upload(ctx context.Context, key string, b []byte) error {
	ctx, cancel := context.WithTimeout(ctx, objectTimeout)
	defer cancel()
	return a.bucket.WriteAll(ctx, key, b, &blob.WriterOptions{ContentType: "application/octet-stream"})
}

// keyOf returns the key, under a prefix, of the object that holds some items.
func keyOf(prefix string, items []client.Item) string {
	var ids []byte
	for _, it := range items {
		ids = append(ids, it.ID[:]...)
	}
	return fmt.Sprintf("%s%x", prefix, client.ID(format.Sum(ids)))
}

// writeInto stores items that have no bodies as one object, under a prefix.
func (a *Archive) writeInto(ctx context.Context, prefix string, items ...client.Item) error {
	wrapped := make([]*api.Item, len(items))
	for i, it := range items {
		var err error
		if wrapped[i], err = a.cluster.Wrap(it); err != nil {
			return err
		}
	}
	return a.write(ctx, keyOf(prefix, items), wrapped...)
}
