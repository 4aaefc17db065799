package instrument

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
)

// errRejected is the error of a tool that has printed its own complaint.
var errRejected = errors.New("the tool rejected its input")

// try runs a tool, and returns what it printed. The error is errRejected if it rejected its input.
func try(args []string) (printed string, err error) {
	cmd := exec.Command(args[0], args[1:]...)
	out, err := cmd.CombinedOutput()
	if cmd.ProcessState.ExitCode() > 0 && !strings.Contains(string(out), "no space left on device") {
		err = errRejected
	}
	return string(out), err
}

func firstLine(text string) string {
	line, _, _ := strings.Cut(strings.TrimSpace(text), "\n")
	return line
}

// translate runs the compiler or the assembler after a change of its inputs. If the shim makes it fail, that is an obstacle.
func (t *toolRun) translate(change func() error) error {
	unchanged := slices.Clone(t.args)
	if err := change(); err != nil {
		return err
	}
	printed, err := try(t.args)
	if o, ok := t.suspect(printed); ok && errors.Is(err, errRejected) {
		// An overlay has already changed the standard library, so that has no inputs to compare with.
		if slices.Contains(t.args, "-std") {
			return o.report()
		}
		if printed, err = try(unchanged); err == nil {
			return o.report()
		}
	}
	fmt.Fprint(os.Stderr, printed)
	return err
}

// suspect returns the part of the plan that would be to blame for a complaint, if a smaller plan could leave that out.
func (t *toolRun) suspect(complaint string) (o obstacle, ok bool) {
	pkg, standard := t.importPath(), slices.Contains(t.args, "-std")
	o.Reason = fmt.Sprintf("%s does not compile with Reprise's changes (%s)", pkg, firstLine(complaint))
	switch {
	case t.hooked != "":
		o.Hooks = t.hooked
	case !t.LibraryOnly:
		o.Package = pkg
	case standard && t.hooks(standardHooks):
		o.Hooks = standardHooks
	default:
		return o, false
	}
	return o, true
}
