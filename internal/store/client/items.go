package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/api"
)

// An ID names an item. Its writer chooses it, as a hash of what the item says.
type ID = api.ID

// IDs returns the ids of the items that hold some chunks.
func IDs(chunks []format.Hash) []ID {
	ids := make([]ID, len(chunks))
	for i, name := range chunks {
		ids[i] = name
	}
	return ids
}

// An Item is what a recorder stores. Of two with one ID, a disk keeps the first.
type Item struct {
	ID      ID
	Topic   string // an item with no topic is found only by its ID
	Time    int64  // its place in the topic
	Summary []byte // recorders can read this
	Body    []byte // and cannot read this
}

// Note returns an item with no body, which is named by the hash of what it says.
func Note(topic string, time int64, text []byte) Item {
	return Item{ID: format.Sum(text), Topic: topic, Time: time, Summary: text}
}

// The topics that only one role may write.
const (
	TopicSummaries = "summaries" // all that an agent says about what it recorded
	TopicReceipts  = "receipts"  // which summaries the cluster's other groups hold
	TopicSealed    = "sealed"    // the time that a recorder has found to be sealed
	TopicDigests   = "digests"   // what stands in the way of sealing a large fleet's present
	TopicPlans     = "plans"     // the head of each epoch's stored plan
	TopicSeals     = "seals"     // the time that a client of 0.1 said was sealed; nobody writes or believes these
	TopicFaults    = "faults"    // the notices of modes and of the ends of faults that a recorder has heard, by their expiry
	TopicAudit     = "audit"     // the pulls and faults that a recorder has served
	TopicHandovers = "handovers" // from when a main group has the audit entries of each other group
	TopicLost      = "lost"      // the chunks that have no copy left, by the latest time that needs each; these are listed, and not stored
	TopicContents  = "contents"  // what an object of the archive holds; these are only there
	TopicLedgers   = "ledgers"   // a cluster's pins; these are only on its hosts
	TopicMarks     = "marks"     // how much is copied; these are only in the archive

	TopicCopies    = "copies"        // the summaries of another cluster's pinned time
	TopicCopyMarks = "copies/marks/" // how much of that is copied; the name of its group follows

	TopicPlanPieces = "plans/pieces"    // the plans themselves, which their heads name by hash
	TopicOverviews  = "plans/overviews" // what opening a window needs of each plan; likewise
)

// Nor may any but recorders write these, which have an item for each cut.
const (
	TopicRosters   = api.TopicRosters   // each roster that was handed out, by its Height
	TopicManifests = api.TopicManifests // each cut that a recorder published
)

// The ways in which an item cannot be had. If some recorder did not answer, it is ErrNoQuorum.
var (
	ErrAbsent  = errors.New("no recorder has it")
	ErrUnknown = errors.New("no recorder has a sound copy, and some may have lost theirs")
)

// maxInFlight bounds the bytes that are on their way to one recorder, each call counting for
// callWeight at least. A recorder that is so far behind is sent no more, and later fetches what
// it missed from its peers.
const (
	maxInFlight = 24 << 20
	callWeight  = 512 << 10
)

var errBehind = errors.New("it is too far behind")

// Put returns once the items are on a quorum of distinct disks. The last copy is made afterwards.
func (c *Cluster) Put(ctx context.Context, items ...Item) error {
	wrapped := make([]*api.Item, len(items))
	for i, it := range items {
		var err error
		if wrapped[i], err = c.Wrap(it); err != nil {
			return err
		}
	}
	return c.PutWrapped(ctx, wrapped...)
}

// PutWrapped is Put for items that Wrap has made ready.
func (c *Cluster) PutWrapped(ctx context.Context, items ...*api.Item) error {
	return patiently(ctx, func() (bool, error) { return true, c.put(ctx, &api.PutRequest{Items: items}) })
}

func (c *Cluster) put(ctx context.Context, request *api.PutRequest) error {
	weight := int64(max(callWeight, proto.Size(request)))
	replies := ask(ctx, c, func(ctx context.Context, r *Recorder) (*api.PutResponse, error) {
		defer r.inFlight.Add(-weight)
		if r.inFlight.Add(weight)-weight > maxInFlight {
			return nil, errBehind
		}
		return r.Put(ctx, request)
	})
	var disks []string
	var failures []error
	for range c.Recorders {
		select {
		case reply := <-replies:
			if reply.err != nil {
				failures = append(failures, reply.err)
			} else if disks = addDisk(disks, reply.value.Disk); len(disks) >= c.Quorum() {
				return nil
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return c.failed(failures)
}

// addDisk adds to a set of disks. Two recorders that run on copies of one disk count once.
func addDisk(disks []string, disk string) []string {
	if slices.Contains(disks, disk) {
		return disks
	}
	return append(disks, disk)
}

type purposeKey struct{}

// WithPurpose returns a context in which items are fetched for a purpose, which recorders log.
func WithPurpose(ctx context.Context, purpose string) context.Context {
	return context.WithValue(ctx, purposeKey{}, purpose)
}

// Get returns an item's body, verified and decrypted.
func (c *Cluster) Get(ctx context.Context, id ID) ([]byte, error) {
	it, err := c.Item(ctx, id)
	return it.Body, err
}

// Some returns the bodies of the first of some items, as many as one recorder gives in one call.
// It leaves nil those that it cannot vouch for, and returns none if no recorder answers: Get says why.
func (c *Cluster) Some(ctx context.Context, ids []ID) [][]byte {
	request := new(api.FetchRequest)
	request.Purpose, _ = ctx.Value(purposeKey{}).(string)
	for _, id := range ids {
		request.Ids = append(request.Ids, id[:])
	}
	answer, _ := first(ctx, c, int(ids[0][0]), func(ctx context.Context, r *Recorder) (*api.FetchResponse, error) { return r.Fetch(ctx, request) })
	bodies := make([][]byte, min(len(ids), len(answer.GetItems())))
	var unwrapping sync.WaitGroup
	for i := range bodies {
		unwrap := func() {
			if it, err := c.Unwrap(ids[i], answer.Items[i]); err == nil {
				bodies[i] = it.Body
			}
		}
		if c.keys.lent { // so that all the keys are asked for together
			unwrapping.Go(unwrap)
		} else {
			unwrap()
		}
	}
	unwrapping.Wait()
	return bodies
}

// Item returns a whole item, verified and decrypted, from any recorder with a sound copy.
func (c *Cluster) Item(ctx context.Context, id ID) (Item, error) {
	return fetch(ctx, c, id, func(stored *api.Item) (Item, error) { return c.Unwrap(id, stored) })
}

// Stored is Item for callers that hold no key to the body, which stays encrypted.
func (c *Cluster) Stored(ctx context.Context, id ID) (*api.Item, error) {
	return fetch(ctx, c, id, func(stored *api.Item) (*api.Item, error) { return stored, c.verifyAs(id, stored) })
}

// fetch returns the first copy of an item that accept takes.
func fetch[T any](ctx context.Context, c *Cluster, id ID, accept func(*api.Item) (T, error)) (T, error) {
	var none T
	purpose, _ := ctx.Value(purposeKey{}).(string)
	it, failures := first(ctx, c, int(id[0]), func(ctx context.Context, r *Recorder) (T, error) {
		answer, err := r.Get(ctx, &api.GetRequest{Id: id[:], Purpose: purpose})
		if err != nil {
			return none, err
		}
		it, err := accept(answer.Item)
		if err != nil {
			return none, connect.NewError(connect.CodeDataLoss, err.Error())
		}
		return it, nil
	})
	if failures == nil {
		return it, nil
	}
	verdict := ErrAbsent
	for _, err := range failures {
		switch connect.CodeOf(err) {
		case connect.CodeNotFound:
		case connect.CodeDataLoss:
			verdict = fmt.Errorf("%w: %w", ErrUnknown, err)
		default:
			return none, fmt.Errorf("item %x: %w", id, c.failed(failures))
		}
	}
	return none, fmt.Errorf("item %x in cluster %s: %w", id, c.Name, verdict)
}
