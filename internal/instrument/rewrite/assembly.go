package rewrite

import (
	"regexp"
	"slices"
	"strings"
)

// instructions are those whose results come from outside the process's memory, with the bytes
// that older code spells them in. For each, the runtime has a stub that treats the registers as
// the instruction does. RDRAND and RDSEED need none: the processor is said to lack them.
var instructions = []struct{ name, bytes string }{
	{"SYSCALL", "0f 05"},
	{"CPUID", "0f a2"},
	{"XGETBV", "0f 01 d0"},
	{"RDTSCP", "0f 01 f9"},
	{"RDTSC", "0f 31"},
}

// Assembly returns a file of package pkg with calls to the runtime's stubs in place of
// instructions, and whether there were any.
func Assembly(pkg string, src []byte) (out []byte, changed bool) {
	root, _, _ := strings.Cut(pkg, "/")
	if root == "runtime" || pkg == "syscall" ||
		strings.HasPrefix(pkg, "internal/runtime/") || strings.HasPrefix(pkg, "internal/reprise/") {
		return src, false
	}
	var patterns []*regexp.Regexp
	for _, in := range instructions {
		// Bytes count only as a whole line; otherwise they may be part of a longer instruction.
		spelled := `BYTE\s+\$0x(?i:` + strings.ReplaceAll(in.bytes, " ", `)\s*;\s*BYTE\s+\$0x(?i:`) + `)`
		patterns = append(patterns, regexp.MustCompile(
			`(^\s*|[;:]\s*|^#define\s+\S+\s+)`+in.name+`(\s*(?:$|;|\\|/\*))|(^\s*)`+spelled+`(\s*;?\s*\\?\s*$)`))
	}

	lines := strings.Split(string(src), "\n")
	original := slices.Clone(lines)
	for i, line := range lines {
		code, _, _ := strings.Cut(line, "//")
		for j, in := range instructions {
			if mayHold(code, in.name) && patterns[j].MatchString(code) {
				code = patterns[j].ReplaceAllString(code, "${1}${3}CALL runtime·reprise"+in.name+"(SB)${2}${4}")
				lines[i], changed = code, true
			}
		}
	}
	keepFrames(original, lines)
	return []byte(strings.Join(lines, "\n")), changed
}

// mayHold spares most lines the regular expressions: generated assembly can be megabytes long.
func mayHold(code, name string) bool {
	return strings.Contains(code, name) || strings.Contains(code, "BYTE")
}

// keepFrames marks as NOFRAME each frameless function that has gained its first call. The
// assembler would otherwise push the frame pointer, and move whatever the code finds through SP.
func keepFrames(before, after []string) {
	frameless := regexp.MustCompile(`^(\s*TEXT\s[^,]+,)(?:([^,]+),)?(\s*\$0(?:-\d+)?\s*(?://.*)?)$`)
	end := len(before)
	for i := end - 1; i >= 0; i-- {
		if !strings.HasPrefix(strings.TrimSpace(before[i]), "TEXT") {
			continue
		}
		m := frameless.FindStringSubmatch(before[i])
		calls := func(line string) bool { return strings.HasPrefix(strings.TrimSpace(line), "CALL") }
		if m != nil && !slices.Equal(before[i:end], after[i:end]) && !slices.ContainsFunc(before[i:end], calls) {
			flags := "512" // NOFRAME, in a file that may not include textflag.h
			if m[2] != "" {
				flags = m[2] + "|512"
			}
			after[i] = m[1] + flags + "," + m[3]
		}
		end = i
	}
}
