package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"
)

// A callback that overtakes a reply: an order violation in TaxDC's terms. The dispatcher lists a job once Start has returned,
// and a short job has reported its end by then. The fix lists the job first.

func klog(severity, format string, args ...any) {
	fmt.Printf("%s%s %7d callback.go] %s\n", severity, time.Now().Format("0102 15:04:05.000000"), os.Getpid(), fmt.Sprintf(format, args...))
}

func dispatcher() {
	var running sync.Map
	runner := dial("runner")
	handle("/jobs/{job}/{size}", func(r *http.Request) (string, error) {
		job := r.PathValue("job")
		if fixed() {
			running.Store(job, true)
		}
		_, err := runner.call(r.Context(), "/batch.Runner/Start", job+" "+r.PathValue("size"))
		if err == nil && !fixed() {
			running.Store(job, true)
		}
		return "started", err
	})
	serveGRPC("batch.Dispatcher", methods{"Done": func(_ context.Context, job string) (string, error) {
		if _, known := running.LoadAndDelete(job); known {
			klog("I", "job %s finished", job)
		} else {
			klog("E", "ignoring the result of unknown job %s", job)
		}
		return "", nil
	}})
}

func runner() {
	dispatcher := dial("dispatcher")
	takes := map[string]time.Duration{"small": 4 * time.Millisecond, "large": 120 * time.Millisecond}
	serveGRPC("batch.Runner", methods{"Start": func(ctx context.Context, request string) (string, error) {
		job, size, _ := strings.Cut(request, " ")
		go func() {
			time.Sleep(takes[size])
			if _, err := dispatcher.call(context.Background(), "/batch.Dispatcher/Done", job); err != nil {
				klog("W", "cannot report %s: %v", job, err)
			}
		}()
		_, err := post(ctx, "journal", "/entries/"+job)
		return job, err
	}})
}
