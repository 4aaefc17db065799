// Package conformance proves that ordinary Go programs replay exactly.
//
// The programs are a module of their own, in programs/. The tests build, record and replay them
// with the reprise command, as an engineer would. They open a window themselves only to see what
// it holds, or to tamper with it. README.md is the result, as a table.
//
// To keep the window and the output of a test that fails:
//
//	go test ./test/conformance -run Exact/tcp -artifacts -outputdir /tmp
package conformance
