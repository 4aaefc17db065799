package instrument

import (
	"debug/dwarf"
	"debug/elf"
	"path/filepath"
	"testing"
)

// Libraries read these structs by offset: goid and go-deadlock the goroutine's id, profilers its labels and its thread.
var readByOffset = []string{"runtime.g", "runtime.m", "runtime.p", "runtime.timer", "crypto/tls.Conn", "math/rand.rngSource"}

func TestAddedFieldsMoveNoOthers(t *testing.T) {
	const source = `package main

import (
	"crypto/tls"
	"math/rand"
)

func main() { println(tls.Client(nil, nil).Handshake(), rand.NewSource(1).Int63()) }
`
	for _, toolchain := range toolchains {
		t.Run(toolchain, func(t *testing.T) {
			t.Parallel()
			dir, env := tree(t, map[string]string{"go.mod": goMod, "main.go": source}), "GOTOOLCHAIN="+toolchain
			run(t, dir, "env", env, "CGO_ENABLED=0", "go", "build", "-o", "stock", ".")
			if out, err := goWithShim(t, dir, []string{env}, "build", "-o", "built", "."); err != nil {
				t.Fatalf("%v\n%s", err, out)
			}
			stock, built := fieldOffsets(t, filepath.Join(dir, "stock")), fieldOffsets(t, filepath.Join(dir, "built"))
			for _, name := range readByOffset {
				if len(stock[name]) == 0 {
					t.Errorf("the stock binary has no %s", name)
				}
				for field, want := range stock[name] {
					if got := built[name][field]; got != want {
						t.Errorf("%s.%s is at %d, and at %d in stock Go", name, field, got, want)
					}
				}
			}
		})
	}
}

// fieldOffsets reads the layout of every struct from a program's debugging information.
func fieldOffsets(t *testing.T, program string) map[string]map[string]int64 {
	t.Helper()
	f, err := elf.Open(program)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	data, err := f.DWARF()
	if err != nil {
		t.Fatal(err)
	}
	offsets := map[string]map[string]int64{}
	var fields map[string]int64
	for reader := data.Reader(); ; {
		entry, err := reader.Next()
		if err != nil {
			t.Fatal(err)
		}
		if entry == nil {
			return offsets
		}
		name, _ := entry.Val(dwarf.AttrName).(string)
		switch entry.Tag {
		case dwarf.TagStructType:
			fields = map[string]int64{}
			offsets[name] = fields
		case dwarf.TagMember:
			fields[name] = entry.Val(dwarf.AttrDataMemberLoc).(int64)
		}
	}
}
