package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// An error that is only logged, as in Yuan and others' "Simple Testing Can Prevent Most Critical Failures". One of an upload's parallel writes
// is refused, and the upload is accepted all the same. A periodic scrub finds that, and no timing cures it. The fix fails the upload.

func uploads() {
	servers := []stub{dial("blobs-1"), dial("blobs-2")}
	accepted := make(chan string, 1024)
	say := func(level, format string, args ...any) {
		fmt.Printf("[%s] [%-5s] %s\n", time.Now().Format(time.TimeOnly), level, fmt.Sprintf(format, args...))
	}
	handle("/uploads/{file}", func(r *http.Request) (string, error) {
		file, parts := r.PathValue("file"), []string{r.FormValue("head"), r.FormValue("tail")}
		failures := make([]error, len(servers))
		var writes sync.WaitGroup
		for i, server := range servers {
			writes.Go(func() { _, failures[i] = server.call(r.Context(), "/store.Blobs/Write", file+" "+parts[i]) })
		}
		writes.Wait()
		if err := errors.Join(failures...); err != nil {
			say("DEBUG", "writing %s: %v", file, err)
			if fixed() {
				return "", err
			}
		}
		accepted <- file
		return "stored", nil
	})
	go func() {
		for range time.Tick(300 * time.Millisecond) {
			for range len(accepted) {
				file := <-accepted
				for i, server := range servers {
					if _, err := server.call(context.Background(), "/store.Blobs/Stat", file); status.Code(err) == codes.NotFound {
						say("ERROR", "scrub: %s has lost part %d", file, i)
					}
				}
			}
		}
	}()
}

func blobs() {
	var stored sync.Map
	serveGRPC("store.Blobs", methods{
		"Write": func(_ context.Context, request string) (string, error) {
			file, part, _ := strings.Cut(request, " ")
			if part == "" {
				return "", status.Error(codes.InvalidArgument, "empty part")
			}
			time.Sleep(10 * time.Millisecond) // the disk
			stored.Store(file, part)
			return "", nil
		},
		"Stat": func(_ context.Context, file string) (string, error) {
			if _, ok := stored.Load(file); !ok {
				return "", status.Error(codes.NotFound, "no such blob")
			}
			return "", nil
		},
	})
}
