package trace

import (
	"regexp"
	"strings"
)

var traceparent = regexp.MustCompile(`^([0-9a-f]{2})-([0-9a-f]{32})-([0-9a-f]{16})-[0-9a-f]{2}(-.*)?$`)

// ParseTraceparent returns the ids in a W3C traceparent. Both are empty unless it is valid.
func ParseTraceparent(text string) (trace, parent string) {
	parts := traceparent.FindStringSubmatch(text)
	if parts == nil {
		return "", ""
	}
	version, trace, parent, extension := parts[1], parts[2], parts[3], parts[4]
	if version == "ff" || version == "00" && extension != "" || strings.Trim(trace, "0") == "" || strings.Trim(parent, "0") == "" {
		return "", ""
	}
	return trace, parent
}
