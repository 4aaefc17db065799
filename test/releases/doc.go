// Package releases tests that what each release stored still opens, with the answers that the release itself gave.
//
// Each folder of testdata holds what one release's own binary made of a small fleet:
//
//	window.tar.zst    a window that it pulled
//	recorder.tar.zst  its recorder's data folder, and the fleet's keys, which protect nothing else
//	archive.tar.zst   a bucket to which it copied that data, and the keys; only one release of each layout has this
//	answers.json      what it said of that window, and what the processes printed live
//
// The folder 0.8.0-small-logs was recorded through a proxy with small_logs, so some of its reads are spliced. No later release writes those.
//
// To add a release, build it with -trimpath and run:
//
//	go test ./test/releases -run KeepARelease -keep /path/to/reprise
//	go test ./test/releases -run KeepAnArchive -keep /path/to/reprise
package releases
