package abi

import (
	"encoding/binary"
	"testing"
	"unsafe"
)

// Some readers decode the header with package binary, which knows nothing of alignment.
func TestARingsHeaderHasNoHiddenPadding(t *testing.T) {
	if packed, size := binary.Size(Ring{}), int(unsafe.Sizeof(Ring{})); packed != size {
		t.Errorf("its fields take %d of its %d bytes", packed, size)
	}
}
