package main

import (
	"os"
	"path/filepath"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

func TestAProcessAtTheMessagesLevelIsNotCountedAsExact(t *testing.T) {
	written, path := abi.Ring{Spreads: 1, Latest: uint64(abi.Fallback)}, filepath.Join(t.TempDir(), "ring")
	if err := os.WriteFile(path, kernel.BytesOf(&written), 0o600); err != nil {
		t.Fatal(err)
	}
	var read abi.Ring
	if err := readMemory(path, 0, &read); err != nil || read.Exact() {
		t.Errorf("it is exact: %v; error: %v", read.Exact(), err)
	}
}
