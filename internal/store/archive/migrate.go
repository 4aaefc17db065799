package archive

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"gocloud.dev/blob"
	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
)

// A Signing says what SignOld did.
type Signing struct {
	Signed int `json:"signed"`
	// Unreadable has the keys of the unsigned objects that are damaged, or were not written with this fleet's key. They are left as they are.
	Unreadable []string `json:"unreadable"`
}

// SignOld adds a recorder's signature to each object that has none, as 0.1 wrote them. The items in it
// stay as they are, and each object is replaced in one request, so it can be interrupted and run again.
func (a *Archive) SignOld(ctx context.Context) (Signing, error) {
	var mu sync.Mutex // guards done
	done := Signing{Unreadable: []string{}}
	sign := func(ctx context.Context, key string) error {
		items, whole, err := a.load(ctx, key)
		if err != nil || slices.ContainsFunc(items, func(it *api.Item) bool { return it.GetLabel().GetTopic() == client.TopicContents }) {
			return err
		}
		sound := whole && len(items) > 0 && !slices.ContainsFunc(items, func(it *api.Item) bool { return a.cluster.Verify(it) != nil })
		if sound {
			if err := a.write(ctx, key, items...); err != nil {
				return err
			}
		}
		mu.Lock()
		defer mu.Unlock()
		if sound {
			done.Signed++
		} else {
			done.Unreadable = append(done.Unreadable, key)
		}
		return nil
	}
	// Chunks come first, so that every summary which can be read has its chunks.
	for _, folder := range []string{"chunks", summariesFolder} {
		if err := a.eachObject(ctx, folder, sign); err != nil {
			return done, err
		}
	}
	slices.Sort(done.Unreadable)
	return done, nil
}

// eachObject visits the objects of a folder, several at once, until a visit fails.
func (a *Archive) eachObject(ctx context.Context, folder string, visit func(ctx context.Context, key string) error) error {
	visiting, ctx := errgroup.WithContext(ctx)
	visiting.SetLimit(parallel)
	for token := blob.FirstPageToken; len(token) > 0; {
		page, next, err := a.listPage(ctx, folder+"/", token, longPage)
		if err != nil {
			return cmp.Or(visiting.Wait(), err)
		}
		token = next
		for _, object := range page {
			visiting.Go(func() error { return visit(ctx, object.Key) })
		}
	}
	return visiting.Wait()
}
