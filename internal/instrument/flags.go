package instrument

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// valueFlags are the flags of go build, and ours, whose value may be the next argument.
var valueFlags = strings.Fields(`level C o p asmflags buildmode compiler covermode coverpkg gccgoflags gcflags
	installsuffix ldflags mod modfile overlay pgo pkgdir tags toolexec
	debug-actiongraph debug-runtime-trace debug-trace`)

// A commandLine is the arguments of go build. Most are passed on unread, which package flag
// cannot do: it must be told of every flag, and the go command gains some with each release.
type commandLine struct {
	dir      string // from -C
	level    string // from -level, which go build does not have
	flags    []flag
	packages []string
}

type flag struct {
	name, value string
	words       []string // as it was written
}

func parseCommandLine(args []string) (line commandLine) {
	for len(args) > 0 && strings.HasPrefix(args[0], "-") && args[0] != "--" {
		name, value, joined := strings.Cut(strings.TrimLeft(args[0], "-"), "=")
		n := 1
		if !joined && slices.Contains(valueFlags, name) && len(args) > 1 {
			value, n = args[1], 2
		} else if !joined {
			value = "true"
		}
		switch name {
		case "C":
			line.dir = value
		case "level":
			line.level = value
		default:
			line.flags = append(line.flags, flag{name, value, args[:n]})
		}
		args = args[n:]
	}
	line.packages = args
	return line
}

// value returns the last value that a flag was given, here or else in defaults.
func (l commandLine) value(name string, defaults commandLine) (value string) {
	for _, f := range slices.Concat(defaults.flags, l.flags) {
		if f.name == name {
			value = f.value
		}
	}
	return value
}

// without returns the arguments, less -C, -level and the named flags.
func (l commandLine) without(names ...string) (args []string) {
	for _, f := range l.flags {
		if !slices.Contains(names, f.name) {
			args = append(args, f.words...)
		}
	}
	return append(args, l.packages...)
}

// check refuses the flags that would give a binary that cannot be recorded.
func (l commandLine) check(defaults commandLine) error {
	for _, name := range []string{"race", "msan", "asan", "linkshared"} {
		if on, _ := strconv.ParseBool(l.value(name, defaults)); on {
			return fmt.Errorf("-%s is not supported, since it links in code that cannot be recorded; use go build for that binary", name)
		}
	}
	if mode := l.value("buildmode", defaults); !slices.Contains([]string{"", "default", "exe", "pie", "plugin"}, mode) {
		return fmt.Errorf("-buildmode=%s is not supported, since only a whole Go program can be recorded; use exe, pie or plugin", mode)
	}
	if l.level != "" && l.level != levelExact && l.level != levelMessages {
		return fmt.Errorf("-level=%s is not a level; use %s or %s", l.level, levelExact, levelMessages)
	}
	if compiler := l.value("compiler", defaults); compiler != "" && compiler != "gc" {
		return fmt.Errorf("-compiler=%s is not supported; use gc", compiler)
	}
	if l.value("toolexec", defaults) != "" {
		return errors.New("-toolexec is not supported, since reprise build uses it itself; leave it out")
	}
	return nil
}

// The values of -level.
const levelExact, levelMessages = "exact", "messages"

var externalLinker = regexp.MustCompile(`-linkmode[=\s'"]+external`)

// needsLibraryOnly returns a reason if the flags rule out an exact build.
func (l commandLine) needsLibraryOnly(defaults commandLine) string {
	switch {
	case l.level == levelMessages:
		return "-level=messages asks for one"
	case l.value("buildmode", defaults) == "pie":
		return "-buildmode=pie gives it no fixed addresses, which a checkpoint needs"
	case l.value("buildmode", defaults) == "plugin":
		return "a program that loads plugins has one, and a plugin must match it"
	case externalLinker.MatchString(l.value("ldflags", defaults)):
		return "-linkmode=external links in the C library"
	}
	return ""
}

func (l commandLine) tags(defaults commandLine) []string {
	return strings.Fields(strings.ReplaceAll(l.value("tags", defaults), ",", " "))
}
