// Package mask hides the values of named fields in what services said.
//
// It fails closed. A value is replaced exactly only where its end is certain: in JSON, in a query, and in
// a structured log line. Anywhere else, all that follows a masked name is hidden, and a message's body
// that cannot be parsed is withheld whole.
package mask

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Hidden stands for a value that was masked.
const Hidden = "***"

// A Mask is a set of names. Case, hyphens and underscores are ignored, so card_number hides cardNumber too.
type Mask []string

// New returns the mask that hides some fields.
func New(names []string) (m Mask) {
	punctuation := strings.NewReplacer("_", "", "-", "")
	for _, name := range names {
		if name = punctuation.Replace(strings.ToLower(strings.TrimSpace(name))); name != "" {
			m = append(m, name)
		}
	}
	return m
}

// Withheld stands for text that is not shown.
func Withheld(text string) string {
	return fmt.Sprintf("(%d bytes withheld, since they could not be masked)", len(text))
}

// earlierValue matches a key whose value may be that of a name which comes later, as in value=x key=password.
// The key may be the last word of a longer one, or an XML tag, which may have attributes.
var earlierValue = regexp.MustCompile(`(?i)` + valueWord + `\\?["']?[ \t]*[=:]|<[\w.:-]*?` + valueWord + `[\s>]`)

const valueWord = `(?:(?:\b|_)(?:vals?|args|params)|values?|(?-i:Vals?|Args|Params))`

// Text hides all that follows the first masked name, or a key such as value before it.
func (m Mask) Text(text string) string {
	safe, found := m.find(text)
	if !found {
		return text
	}
	if strings.HasPrefix(text[safe:], "=") {
		safe++
	}
	return hideAfter(text[:safe])
}

// hideAfter marks the end of the text before a masked value, and cuts that text short at a key such as value.
func hideAfter(before string) string {
	if key := earlierValue.FindStringIndex(before); key != nil {
		before = before[:key[1]]
	}
	return before + Hidden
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
	return Withheld(body)
}

// HTTP masks a message that is a first line, a header, an empty line and a body.
func (m Mask) HTTP(message string) string {
	head, body, ok := strings.Cut(message, "\n\n")
	if len(m) == 0 || !ok {
		return m.Body(message)
	}
	lines := strings.Split(head, "\n")
	lines[0] = m.target(lines[0])
	for i, line := range lines[1:] {
		lines[i+1] = m.Field(line)
	}
	return strings.Join(lines, "\n") + "\n\n" + m.Body(body)
}

// Field masks one line of a header.
func (m Mask) Field(line string) string {
	if name, _, ok := strings.Cut(line, ": "); ok && m.isKey(name) {
		return name + ": " + Hidden
	} else if ok && strings.HasSuffix(strings.ToLower(name), "-bin") { // gRPC's binary metadata has no names to go by
		line = name + ": " + Withheld(line[len(name)+2:])
	}
	return m.Text(line)
}

// target masks the first line of a request.
func (m Mask) target(line string) string {
	path, query, ok := strings.Cut(line, "?")
	if !ok || m.holds(path) {
		return m.Text(line)
	}
	pairs := strings.Split(query, "&")
	binary := slices.Contains(pairs, "encoding=proto") // a GET of the Connect protocol, whose message has no names to go by
	for i, pair := range pairs {
		if name, _, ok := strings.Cut(pair, "="); ok && (m.isKey(name) || binary && name == "message") {
			pairs[i] = name + "=" + Hidden
		} else if m.holds(pair) {
			return path + "?" + hideAfter(strings.Join(append(pairs[:i], strings.TrimSuffix(m.Text(pair), Hidden)), "&"))
		}
	}
	return path + "?" + strings.Join(pairs, "&")
}

var keyShape = regexp.MustCompile(`^(?:[\pL\d_.\[\]-]|%5[BbDd])+$`)

// isKey reports whether text is a field's name and nothing more, and the field is masked or inside one that is.
func (m Mask) isKey(text string) bool {
	safe, found := m.find(text)
	return found && safe > 0 && keyShape.MatchString(text)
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
	value, _ = m.value(value)
	err := encoder.Encode(value)
	return strings.TrimSuffix(out.String(), "\n"), err == nil
}

// value masks a JSON value, and reports whether some string in it mentions a masked name.
func (m Mask) value(v any) (masked any, mentions bool) {
	switch v := v.(type) {
	case map[string]any:
		return m.object(v)
	case []any:
		if m.isListOfBytes(v) {
			return Hidden, false
		}
		label := slices.IndexFunc(v, m.isLabel)
		for i := range v {
			if label >= 0 && i > label {
				v[i] = Hidden
				continue
			}
			item, inItem := m.value(v[i])
			v[i], mentions = item, mentions || inItem
		}
	case string:
		text := m.Text(v)
		return text, text != v
	}
	return v, mentions
}

func (m Mask) object(v map[string]any) (masked map[string]any, mentions bool) {
	masked, labelled, named := map[string]any{}, false, false
	for name, field := range v {
		if m.isLabel(field) {
			labelled, named = labelled || labelKey.MatchString(name), true
		}
	}
	var mentioning []string
	for name, field := range v {
		switch {
		case m.isKey(name), labelled && (!labelKey.MatchString(name) || !m.isLabel(field)), named && valueKey.MatchString(name):
			masked[name] = Hidden
		case m.holds(name):
			masked[m.Text(name)] = Hidden
		default:
			var inField bool
			if masked[name], inField = m.value(field); inField {
				mentioning = append(mentioning, name)
			}
		}
	}
	for name := range masked {
		if (len(mentioning) > 1 || len(mentioning) == 1 && mentioning[0] != name) && argumentsKey.MatchString(name) {
			masked[name] = Hidden
		}
	}
	return masked, len(mentioning) > 0
}

// isListOfBytes reports whether the numbers of an array, read as bytes, hold a masked name.
func (m Mask) isListOfBytes(array []any) bool {
	var list []byte
	for _, item := range array {
		number, ok := item.(json.Number)
		if !ok {
			return false
		}
		list = append(append(list, number...), ' ')
	}
	return m.holds(string(list))
}

// argumentsKey matches the keys that are hidden beside text that mentions a masked name, as a query's arguments are.
var argumentsKey = regexp.MustCompile(`(?i)(args?|arguments|params|parameters|binds|bindings|vars|variables|rows|^vals?|values?|^got|input|attempt|given|entered|provided|supplied|^raw|^want|expected|actual)$`)

var labelKey = regexp.MustCompile(`(?i)(^k|name|key|field|label|header|path)$`)

// valueKey matches the keys that are hidden beside a masked name, whatever that one's own key is.
var valueKey = regexp.MustCompile(`(?i)(^v|val|values?|data|content|text|^got|^old|^new)$`)

// isLabel reports whether a JSON value is itself a masked name, as in ["password", "x"] or {"key": "password", "value": "x"}.
func (m Mask) isLabel(v any) bool {
	text, ok := v.(string)
	return ok && m.isKey(strings.ReplaceAll(strings.TrimRight(text, "=: "), "/", ".")) // a JSON Patch gives a path
}
