package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// inherit returns the environment for an execve by the process itself. The variables that the shim
// removed are put back, so that the next program is recorded too if it was built for that.
func (d *logLayer) inherit(given uintptr) uintptr {
	if hasVariable(given, abi.EnvHost) {
		return given
	}
	return d.extend(given, []variable{
		{abi.EnvHost, kernel.Addr(&d.path)}, {abi.EnvProcess, d.setup.Name}, {abi.EnvService, d.setup.Service},
	})
}

// childEnvironment returns the environment for a child's execve, with abi.EnvParent where that is needed.
func (d *logLayer) childEnvironment(program, arguments, given uintptr) uintptr {
	value := d.parentVariable(program, arguments)
	if len(value.Bytes()) == 0 {
		return given
	}
	return d.extend(given, []variable{{abi.EnvParent, value.C()}})
}

// parentVariable returns the value of abi.EnvParent for a child that runs a program. It is empty if the child needs none.
func (d *logLayer) parentVariable(program, arguments uintptr) (t kernel.Text) {
	if !d.begun || host().Successors == 0 || d.ancestry && !d.isOwnProgram(program) && !d.namesOwnProgram(arguments) {
		return t
	}
	t.AddHex(uint64(host().Successors), 16)
	t.AddHex(d.log.process, 16)
	return t
}

func (d *logLayer) isOwnProgram(path uintptr) bool {
	var self kernel.Text
	var own, other kernel.Stat
	self.Add(ownBinary)
	if kernel.Call3(kernel.SysStat, self.C(), kernel.Addr(&own), 0) != 0 || kernel.Call3(kernel.SysStat, path, kernel.Addr(&other), 0) != 0 {
		return false
	}
	name := string(baseName(kernel.CString(path))) == string(kernel.CString(d.setup.Program))
	return name || own.Dev == other.Dev && own.Inode == other.Inode
}

// namesOwnProgram reports whether a child's arguments hold the name of this program as a word, or at the end of a
// path. The child may then be a wrapper such as su, which resets the limits before it runs that program.
func (d *logLayer) namesOwnProgram(arguments uintptr) bool {
	own := kernel.CString(d.setup.Program)
	for i := uintptr(0); entryOf(arguments, i) != 0; i++ {
		text, start := kernel.CString(entryOf(arguments, i)), 0
		for end := 0; end <= len(text); end++ {
			if end < len(text) && !endsWord(text[end]) {
				continue
			}
			if string(baseName(text[start:end])) == string(own) {
				return true
			}
			start = end + 1
		}
	}
	return false
}

func endsWord(c byte) bool {
	return c <= ' ' || c == '"' || c == '\'' || c == ';' || c == '&' || c == '(' || c == ')'
}

func baseName(path []byte) []byte {
	start := len(path)
	for start > 0 && path[start-1] != '/' {
		start--
	}
	return path[start:]
}

// Succeed takes the claim of a process that descends from a recorded one, which then runs as stock Go.
// It is given the value of abi.EnvParent, or 0.
func Succeed(parent uintptr) {
	key, ancestor, ok := abi.ParseAncestry(kernel.Limit(kernel.LimitLocks))
	if text := kernel.CString(parent); len(text) == 32 {
		var words [2]uint64
		for i, digit := range text {
			words[i/16] = words[i/16]<<4 | uint64(digit&15+digit>>6*9)
		}
		key, ancestor, ok = abi.ClaimKey(words[0]), words[1], true
	}
	if !ok {
		return
	}
	kernel.FillStandard()
	var c claim
	c.open()
	c.take([2]abi.ClaimKey{key, key}, ancestor)
	c.holdBriefly()
}

type variable struct {
	name  string
	value uintptr // a C string, or 0 for none
}

const pointerSize = 8

func entryOf(list, i uintptr) uintptr {
	if list == 0 {
		return 0
	}
	return *kernel.At[uintptr](list + pointerSize*i)
}

// extend returns a copy in d.data of an environment, with those of some variables that it lacks.
func (d *logLayer) extend(given uintptr, variables []variable) uintptr {
	count := uintptr(0)
	for entryOf(given, count) != 0 {
		count++
	}
	at := pointerSize * (count + uintptr(len(variables)) + 1)
	if at > uintptr(len(d.data)/2) {
		return given
	}
	copy(d.data[:], kernel.Bytes(given, pointerSize*count))
	list := kernel.At[[len(d.data) / pointerSize]uintptr](kernel.Addr(&d.data))
	for _, v := range variables {
		if v.value == 0 || hasVariable(given, v.name) {
			continue
		}
		value := kernel.CString(v.value)
		list[count] = kernel.Addr(&d.data[at])
		count++
		at += uintptr(copy(d.data[at:], v.name))
		d.data[at] = '='
		at += 1 + uintptr(copy(d.data[at+1:], value[:min(len(value), len(d.path))]))
		d.data[at] = 0
		at++
	}
	list[count] = 0
	return kernel.Addr(list)
}

func hasVariable(list uintptr, name string) bool {
	for i := uintptr(0); entryOf(list, i) != 0; i++ {
		entry := kernel.CString(entryOf(list, i))
		if len(entry) > len(name) && entry[len(name)] == '=' && string(entry[:len(name)]) == name {
			return true
		}
	}
	return false
}
