// Package mask hides the values of named fields in what services said.
//
// It fails closed: a message's body in a form that it cannot take apart is withheld whole.
package mask

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
)

// Hidden stands for a value that was masked.
const Hidden = "***"

// A Mask is a set of names. Case, hyphens and underscores are ignored, so card_number hides cardNumber too.
type Mask map[string]bool

// New returns the mask that hides some fields.
func New(names []string) Mask {
	m := Mask{}
	for _, name := range names {
		m[plain(name)] = true
	}
	return m
}

var punctuation = strings.NewReplacer("_", "", "-", "")

func plain(name string) string { return punctuation.Replace(strings.ToLower(name)) }

// hides also knows a name that is the last part of a dotted one.
func (m Mask) hides(name string) bool {
	return m[plain(name)] || m[plain(name[strings.LastIndexByte(name, '.')+1:])]
}

// Body masks a message that is a JSON object or array. A bare number or string is withheld, since
// it may be the piece of a hidden value that one read of a stream happened to get.
func (m Mask) Body(body string) string {
	if len(m) == 0 || body == "" {
		return body
	}
	if masked, ok := m.json(body); ok && strings.ContainsAny(masked[:1], "{[") {
		return masked
	}
	return fmt.Sprintf("(%d bytes withheld, since they could not be masked)", len(body))
}

// HTTP masks a message that is a first line, a header, an empty line and a body.
func (m Mask) HTTP(message string) string {
	head, body, ok := strings.Cut(message, "\n\n")
	if len(m) == 0 || !ok {
		return m.Body(message)
	}
	lines := strings.Split(head, "\n")
	for i, line := range lines {
		if name, _, ok := strings.Cut(line, ": "); ok && i > 0 && m.hides(name) {
			lines[i] = name + ": " + Hidden
		} else { // a query, or cookies
			lines[i] = m.pairs(inHead, line)
		}
	}
	return strings.Join(lines, "\n") + "\n\n" + m.Body(body)
}

// Output masks lines of JSON, or of name=value pairs. Words that follow no name are left alone.
// Where a hidden value may run on over several lines, the rest of the text is withheld.
func (m Mask) Output(text string) string {
	if len(m) == 0 {
		return text
	}
	lines := strings.Split(text, "\n")
	for i, line := range lines {
		var ok bool
		if lines[i], ok = m.json(line); ok {
			continue
		}
		if lines[i] = m.pairs(inLog, line); m.quoted(line) {
			return strings.Join(append(lines[:i], m.Body(strings.Join(append([]string{line}, lines[i+1:]...), "\n"))), "\n")
		}
	}
	return strings.Join(lines, "\n")
}

var (
	inHead = regexp.MustCompile(`([\w.-]+)=[^&;\s]*`)
	inLog  = regexp.MustCompile(`([\w.-]+)=(?:"(?:[^"\\]|\\.)*"|\S*)`)
	inJSON = regexp.MustCompile(`([\w.-]+)\\*"\s*:`)
)

func (m Mask) pairs(pair *regexp.Regexp, text string) string {
	return pair.ReplaceAllStringFunc(text, func(found string) string {
		name, value, _ := strings.Cut(found, "=")
		if m.hides(name) {
			return name + "=" + Hidden
		}
		return name + "=" + m.pairs(inHead, value) // a URL, or a quoted sentence, may hold more
	})
}

// quoted reports whether text has a hidden field in a fragment of JSON, where its end cannot be found.
func (m Mask) quoted(text string) bool {
	for _, found := range inJSON.FindAllStringSubmatch(text, -1) {
		if m.hides(found[1]) {
			return true
		}
	}
	return false
}

func (m Mask) json(text string) (masked string, ok bool) {
	var value any
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	if !json.Valid([]byte(text)) || decoder.Decode(&value) != nil {
		return "", false
	}
	var out bytes.Buffer
	encoder := json.NewEncoder(&out)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(m.value(value))
	return strings.TrimSuffix(out.String(), "\n"), err == nil
}

func (m Mask) value(v any) any {
	switch v := v.(type) {
	case map[string]any:
		for name, field := range v {
			if v[name] = Hidden; !m.hides(name) {
				v[name] = m.value(field)
			}
		}
	case []any:
		for i := range v {
			v[i] = m.value(v[i])
		}
	case string:
		if m.quoted(v) {
			return Hidden
		}
		return m.pairs(inLog, v)
	}
	return v
}
