// Tariff is a plugin that calls itself, by packages that its program lacks.
package main

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"

	. "example.com/programs/program"
)

// Quote prints what its own server answers.
func Quote() {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "seven cents") }))
	defer server.Close()
	fmt.Println(string(Must(io.ReadAll(Must(http.Get(server.URL + "/quote")).Body))))
}

func main() {}
