// Package access says who may do what on a team's server.
package access

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Rights is a set. No right implies another.
type Rights uint8

// The rights.
const (
	Read   Rights = 1 << iota // masked answers, investigations and notes
	Bodies                    // with Read: all that services wrote, their memory, and searches for any text
	Pull                      // copies of whole windows, which hold all of that
	Inject                    // faults in the live fleet

	None Rights = 0
	All         = Read | Bodies | Pull | Inject
)

var rightNames = []string{"read", "bodies", "pull", "inject"}

// ParseRight returns the right with a name.
func ParseRight(name string) (Rights, error) {
	if i := slices.Index(rightNames, name); i >= 0 {
		return 1 << i, nil
	}
	return None, fmt.Errorf("%q is not a right: the rights are %s", name, strings.Join(rightNames, ", "))
}

// Has reports whether r has every one of some rights.
func (r Rights) Has(all Rights) bool { return r&all == all }

// Names lists the rights.
func (r Rights) Names() []string {
	names := []string{}
	for i, name := range rightNames {
		if r.Has(1 << i) {
			names = append(names, name)
		}
	}
	return names
}

// A Person is whoever asks: an engineer who has signed in, or a program with a token.
type Person struct {
	Name    string
	Subject string // the identity provider's id, which outlasts a change of name
	Rights  Rights
}

// Probes are the texts that someone without the right Bodies may search for, and may see that others have searched for.
//
// A search is an oracle: whoever may ask whether any text occurs can read a secret one byte at a time, and a regular expression
// takes only a few questions for each byte. So the operator lists what may be asked, and the zero value allows nothing.
type Probes struct {
	ids      []*regexp.Regexp
	Symptoms []string // regular expressions, each to be given exactly as it is here
}

// AllowID admits searches for the texts that a regular expression matches in whole.
func (p *Probes) AllowID(pattern string) error {
	if _, err := regexp.Compile(pattern); err != nil { // by itself, so that it cannot close the group around it
		return err
	}
	whole, err := regexp.Compile(`\A(?:` + pattern + `)\z`)
	if err == nil {
		p.ids = append(p.ids, whole)
	}
	return err
}

// AllowsText reports whether a text has the form of an id.
func (p *Probes) AllowsText(text string) bool {
	return slices.ContainsFunc(p.ids, func(id *regexp.Regexp) bool { return id.MatchString(text) })
}

// AllowsSymptom reports whether a symptom is listed.
func (p *Probes) AllowsSymptom(symptom string) bool { return slices.Contains(p.Symptoms, symptom) }
