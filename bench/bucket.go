package main

import (
	"bytes"
	"encoding/xml"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// A farBucket is as much of S3 as the archive uses, in memory. Each request takes a round trip, and then moves 50 MB a second.
type farBucket struct {
	roundTrip time.Duration

	mu      sync.Mutex
	objects map[string][]byte
}

func (b *farBucket) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	time.Sleep(b.roundTrip + time.Duration(len(body))*time.Second/50e6)
	key, query := strings.TrimPrefix(r.URL.Path, "/bucket/"), r.URL.Query()
	b.mu.Lock()
	if r.Method == http.MethodPut && err == nil {
		b.objects[key] = body
	}
	object, keys := b.objects[key], slices.Sorted(maps.Keys(b.objects))
	b.mu.Unlock()
	switch {
	case r.Method == http.MethodPut:
	case query.Has("list-type"):
		type entry struct {
			Key          string
			Size         int
			LastModified time.Time
		}
		var page struct {
			XMLName               xml.Name `xml:"ListBucketResult"`
			Contents              []entry
			NextContinuationToken string `xml:",omitempty"`
		}
		most, _ := strconv.Atoi(query.Get("max-keys")) // the archive always gives it
		for _, key := range keys {
			switch {
			case !strings.HasPrefix(key, query.Get("prefix")) || key <= query.Get("continuation-token"):
			case len(page.Contents) < most:
				page.Contents = append(page.Contents, entry{Key: key})
			default:
				page.NextContinuationToken = page.Contents[most-1].Key
			}
		}
		_ = xml.NewEncoder(w).Encode(page) // it fails only if the caller has gone
	case object == nil:
		http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	default:
		http.ServeContent(w, r, "", time.Unix(1, 0), bytes.NewReader(object))
	}
}
