package redis

import (
	"regexp"
	"slices"
	"strings"
)

// sourceOf returns the script that a command runs, or "" if that is not known.
func (m *image) sourceOf(args []string) string {
	switch {
	case len(args) < 2:
		return ""
	case strings.HasPrefix(args[0], "evalsha"):
		return m.sources[strings.ToLower(args[1])]
	}
	return args[1]
}

var (
	// scriptCall matches a use of redis.call, with the command, its first argument and what follows that, if they are written plainly.
	scriptCall = regexp.MustCompile(`redis\.p?call(?:\(\s*['"](\w+)['"]\s*(?:,\s*(KEYS\[\w+\]|\w+)\s*)?([,)]))?`)
	// scriptCommand matches one with only its command, which is "" unless it is written out.
	scriptCommand = regexp.MustCompile(`redis\.p?call(?:\(\s*['"](\w+)['"]\s*[,)])?`)
	quotedWord    = regexp.MustCompile(`['"](\w+)['"]`)
	keyVariable   = regexp.MustCompile(`local\s+(\w+)\s*=\s*KEYS\[\w+\]\s*(\.\.)?`)
	severalKeys   = regexp.MustCompile(`(?i)^(del|unlink|exists|touch|m[gs]et.*|rename.*|copy|sort|.*(move|store|poplpush|union|inter|diff|merge))$`)
)

// declaresKeys reports whether a command's script is seen to touch only the keys that it is given.
func (m *image) declaresKeys(args []string) bool {
	source, variables := m.sourceOf(args), map[string]bool{}
	for _, match := range keyVariable.FindAllStringSubmatch(source, -1) {
		variables[match[1]] = match[2] == ""
	}
	return source != "" && !slices.ContainsFunc(scriptCall.FindAllStringSubmatch(source, -1), func(call []string) bool {
		command, key, hasMore := call[1], call[2], call[3] == ","
		isGiven := strings.HasPrefix(key, "KEYS[") || variables[key]
		return !strings.EqualFold(command, "time") && (!isGiven || hasMore && severalKeys.MatchString(command))
	})
}

// calls reports whether a command is one of some, or runs a script that may call one.
func (m *image) calls(args, commands []string) bool {
	if !isScript(args[0]) {
		return slices.Contains(commands, args[0])
	}
	return slices.ContainsFunc(quotedWord.FindAllStringSubmatch(m.sourceOf(args), -1), func(word []string) bool { return hasOption(word[1:], commands...) })
}
