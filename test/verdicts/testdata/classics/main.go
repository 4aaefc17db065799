// Classics holds six small systems, each with a bug of a kind that the literature on distributed systems describes.
// Every request names a case with ?id=, and each system's last step prints whether that case went wrong.
//
// Usage: classics ROLE ADDRESS. A build with -ldflags=-X=main.build=fixed has no bugs.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"strings"
)

var build string

func fixed() bool { return build == "fixed" }

var roles = map[string]func(){
	"locks": locks, "editor": editor, "files": files,
	"profiles": profiles, "origin": origin,
	"checkout": checkout, "payments": payments,
	"master": master, "stager": stager, "node": node,
	"rota":     rota,
	"splitter": splitter, "books": books,
}

func main() {
	roles[os.Args[1]]()
	log.Fatal(http.ListenAndServe(os.Args[2], nil))
}

// handle serves a path with a function of the case's id.
func handle(path string, f func(ctx context.Context, id string, r *http.Request) (string, error)) {
	http.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
		answer, err := f(context.WithoutCancel(r.Context()), r.FormValue("id"), r)
		if err != nil {
			log.Print(path, ": ", err)
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		fmt.Fprint(w, answer)
	})
}

// call posts to the service whose address is in an environment variable.
func call(ctx context.Context, service, target string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+os.Getenv(strings.ToUpper(service))+target, nil)
	if err != nil {
		return "", err
	}
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	if err == nil && reply.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", reply.Status, body)
	}
	return string(body), err
}
