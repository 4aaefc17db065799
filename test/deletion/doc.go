// Package deletion tests one invariant, from seeds and in virtual time, with real recorders and a real agent: what is
// pinned, unshipped or due for the archive is given up only once another whole copy exists, and a sealed span always
// pulls the same bytes.
//
//	go test ./test/deletion -first 100 -seeds 50
package deletion
