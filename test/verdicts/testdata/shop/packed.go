package main

import (
	"compress/lzw"
	"fmt"
	"net/http"
)

// The reply to /packed always reports a double booking, in an encoding that Reprise cannot decode.
func init() {
	http.HandleFunc("/packed", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Encoding", "compress")
		packer := lzw.NewWriter(w, lzw.LSB, 8)
		defer packer.Close()
		fmt.Fprintln(packer, "DOUBLE BOOKING of", r.FormValue("seat"))
	})
}
