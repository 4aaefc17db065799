package systemd

import (
	"fmt"
	"path"
	"slices"
	"strings"
)

// A pattern chooses service units just as systemctl does, which is by fnmatch(3) with no escapes. It may leave out ".service".
type pattern struct {
	text string // as the operator gave it
	glob string // for path.Match
}

func parsePattern(text string) (pattern, error) {
	p := pattern{text: text, glob: strings.NewReplacer(`\`, `\\`, "[!", "[^").Replace(text)}
	if _, err := path.Match(p.glob, ""); err != nil || strings.HasPrefix(text, "-") || strings.Contains(text, "[:") {
		return p, fmt.Errorf("%q is not a pattern of units' names, such as 'larkspur-*' or 'shop-[!d]*'", text)
	}
	return p, nil
}

// arguments returns the patterns for systemctl.
func (p pattern) arguments() []string {
	if strings.HasSuffix(p.text, ".service") {
		return []string{p.text}
	}
	return []string{p.text, p.text + ".service"}
}

// matches reports whether the pattern chooses a unit.
func (p pattern) matches(unit string) bool {
	name, isService := strings.CutSuffix(unit, ".service")
	whole, _ := path.Match(p.glob, unit) // parsePattern has checked it
	short, _ := path.Match(p.glob, name)
	return isService && (whole || short) && !slices.Contains(ownUnits, name)
}

// ownUnits are Reprise's, and are never recorded.
var ownUnits = []string{"reprise-agent", "reprise-recorder", "reprise-worker", "reprise-monitor", "reprise-server"}
