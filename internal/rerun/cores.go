package rerun

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"reprise.dev/reprise/internal/rerun/stores"
)

// Services size their pools of workers by their cores, and a pool of one has no race. A process that starts afresh in a sandbox finds one core.
// Invariant: it is told what the recorded process was, before any package's init.

// Cores are what a process's runtime found as it started. They are zero if that is not known.
type Cores struct {
	NumCPU int32 `json:"num_cpu"`
	// MaxProcs is GOMAXPROCS, unless the environment or the program sets that. A limit on a container's processor time lowers it.
	MaxProcs int32 `json:"max_procs"`
}

// The runtime's variables, which are each an int32 or begin with one.
const (
	numCPUVariable       = "runtime.numCPUStartup"
	defaultProcsVariable = "runtime.repriseDefaultProcs"
	procsVariable        = "runtime.repriseGrowth"
)

// coresIn reads them from a checkpoint, given its binary's symbols.
func coresIn(memory stores.Memory, symbols map[string]uint64) Cores {
	read := func(name string) int32 {
		if symbols[name] == 0 {
			return 0
		}
		return int32(binary.LittleEndian.Uint32(bytesAt(memory, symbols[name], 4)))
	}
	return Cores{read(numCPUVariable), cmp.Or(read(defaultProcsVariable), read(numCPUVariable))}
}

// impose returns the environment and the variables, by address, that give a binary these cores.
func (c Cores) impose(executable []byte, env []string) (_ []string, variables map[uint64]int32, err error) {
	if max(c.NumCPU, c.MaxProcs) <= 1 {
		return env, nil, nil
	}
	symbols, err := symbolsOf(executable)
	if err != nil {
		return nil, nil, err
	}
	isSet := Command{Env: env}.variable("GOMAXPROCS") != ""
	if symbols[numCPUVariable] == 0 {
		// The table of functions stays in a stripped binary, with the names of those that were inlined.
		if bytes.Contains(executable, []byte("\x00runtime.NumCPU\x00")) {
			return nil, nil, errors.New("it asks how many cores there are, and has no symbols by which to tell it; build it without -ldflags=-s")
		}
		if !isSet {
			env = append(slices.Clone(env), fmt.Sprint("GOMAXPROCS=", c.MaxProcs))
		}
		return env, nil, nil
	}
	variables = map[uint64]int32{symbols[numCPUVariable]: c.NumCPU}
	if address := symbols[defaultProcsVariable]; address != 0 { // before 0.8, GOMAXPROCS was 1 when live too
		variables[address] = c.MaxProcs
		if !isSet {
			variables[symbols[procsVariable]] = c.MaxProcs
		}
	}
	return env, variables, nil
}
