//go:build reprise || repriselibrary

package runtime

import (
	"internal/stringslite"
	"unsafe"

	shim "reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/gate"
	"reprise.dev/reprise/internal/shim/port"
)

// repriseOn is set before the runtime starts, and never changes. Every edit hangs on it, so
// that without it the binary is stock Go.
//
//go:linkname repriseOn
var repriseOn bool

// repriseRefuse is for a setuid binary, whose environment is chosen by whoever starts it. A tape would let them
// run any code with its privileges, and a host folder would let them read its memory.
func repriseRefuse() {
	if host := repriseEnv(shim.EnvHost); host != 0 {
		print("reprise: not recording a setuid or setcap binary; have its supervisor grant the privileges instead\n")
		gate.Refuse(host)
	} else {
		gate.Succeed(0)
	}
}

// repriseIdentify fills in where the process is to be recorded, and as what. It reports false if it is not to be.
func repriseIdentify(setup *port.Setup) bool {
	setup.Host, setup.Name, setup.Service = repriseEnv(shim.EnvHost), repriseEnv(shim.EnvProcess), repriseEnv(shim.EnvService)
	if setup.Host == 0 {
		gate.Succeed(repriseEnv(shim.EnvParent))
		return false
	}
	setup.Invocation = repriseEnv(shim.EnvInvocation)
	program := gostringnocopy(argv_index(argv, 0))
	for i := stringslite.IndexByte(program, '/'); i >= 0; i = stringslite.IndexByte(program, '/') {
		program = program[i+1:]
	}
	setup.Program = uintptr(unsafe.Pointer(unsafe.StringData(program)))
	if setup.Name == 0 {
		setup.Name = setup.Program
	}
	if setup.Service == 0 {
		setup.Service = setup.Program
	}
	return true
}

// repriseEnv is the address of a variable's value, or 0 if it is missing or empty.
func repriseEnv(name string) uintptr {
	for i := argc + 1; argv_index(argv, i) != nil; i++ {
		rest, ok := stringslite.CutPrefix(gostringnocopy(argv_index(argv, i)), name)
		if ok && len(rest) > 1 && rest[0] == '=' {
			return uintptr(unsafe.Pointer(unsafe.StringData(rest))) + 1
		}
	}
	return 0
}

// repriseHideVariables keeps the service, and so its children, from seeing the variables that started the recording.
func repriseHideVariables() {
	kept := envs[:0]
	for _, e := range envs {
		if name, _, _ := stringslite.Cut(e, "="); name != shim.EnvHost && name != shim.EnvProcess && name != shim.EnvService &&
			name != shim.EnvTape && name != shim.EnvBoot && name != shim.EnvParent {
			kept = append(kept, e)
		} else {
			unsetenv_c(name)
		}
	}
	envs = kept
}
