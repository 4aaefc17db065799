package rpc

import (
	"slices"
	"strings"

	"reprise.dev/reprise/internal/shim/tag"
)

// A Head sums up the fields of a header or a trailer, to decide whether a tag can be added or removed unnoticed.
type Head struct {
	bytes, fields int

	namesTag  bool // a value has the tag's name, as a list of signed fields would
	signed    bool // a field looks like a signature
	listsWhat bool // a field says which others are signed
}

// A head is tagged only if it is far below the default limits of servers and proxies, which nothing announces. The least
// are nginx's 4 KiB for a reply and Varnish's 64 fields. The rest is for what the library, the tag and proxies add.
const (
	maxHeadBytes  = 3 << 10
	maxHeadFields = 40
	spareBytes    = 1 << 10

	fieldOverhead = 32 // by which HTTP/2 counts each field as longer
)

// MaxTagField is the most that a tag adds to an HTTP/2 header list, in bytes.
const MaxTagField = len(TagField) + (tag.MaxHeaderSize+2)/3*4 + len(afterSignature) + fieldOverhead

// IsTag reports whether a field of HTTP/2 is to be treated as a tag.
func IsTag(name, value string) bool {
	return recorded && name == TagField && len(name)+len(value)+fieldOverhead <= MaxTagField
}

func headOf(header map[string][]string) (h Head) {
	for name, values := range header {
		for _, value := range values {
			h.Add(name, value)
		}
	}
	return h
}

// Add counts one field.
func (h *Head) Add(name, value string) {
	h.bytes += len(name) + len(": \r\n") + len(value)
	h.fields++
	switch {
	case !maySign(name) && !hasAny(value, TagField):
		return
	case hasAny(name, "access-control-"), strings.EqualFold(name, "connection"), strings.EqualFold(name, "vary"), strings.EqualFold(name, "trailer"):
		return // these list fields for other reasons
	case hasAny(name, "signed-headers", "signedheaders", "signature-headers", "signature-input"):
		h.signed, h.listsWhat = true, true
	case isSignature(name, value):
		h.signed, h.listsWhat = true, h.listsWhat || hasAny(value, "headers=")
	}
	h.namesTag = h.namesTag || hasAny(value, TagField)
}

// maySign is a quick test that passes the name of every field which can be a signature, or say what is signed.
func maySign(name string) bool {
	var last uint32 // three letters
	for i := range len(name) {
		switch last = last<<8&0xffffff | uint32(name[i]|0x20); last {
		case 's'<<16 | 'i'<<8 | 'g', 'm'<<16 | 'a'<<8 | 'c', 'a'<<16 | 'u'<<8 | 't':
			return true
		}
	}
	return false
}

func isSignature(name, value string) bool {
	if hasAny(name, "authorization") {
		scheme, _, _ := strings.Cut(value, " ")
		return len(scheme) < len(value) && hasAny(scheme, "sig", "mac")
	}
	last := name[strings.LastIndexByte(name, '-')+1:]
	return hasAny(name, "signature", "hmac") || strings.EqualFold(last, "sig") || strings.EqualFold(last, "sign") || strings.EqualFold(last, "mac")
}

// hasAny reports whether text holds one of some words, in any case. Each begins with a lower-case letter.
func hasAny(text string, words ...string) bool {
	return slices.ContainsFunc(words, func(word string) bool {
		for i := range len(text) - len(word) + 1 {
			if text[i]|0x20 == word[0] && strings.EqualFold(text[i:i+len(word)], word) {
				return true
			}
		}
		return false
	})
}

// takesTag reports whether a tag may be added. limit is the peer's on an HTTP/2 header list, or 0 if it has announced none.
// A head that names the tag is being passed on with a signature, which a second tag would break.
func (h Head) takesTag(limit uint64) bool {
	return h.bytes <= maxHeadBytes && h.fields <= maxHeadFields && !h.namesTag &&
		(limit == 0 || uint64(h.bytes+h.fields*fieldOverhead+spareBytes) <= limit)
}

// afterSignature ends a tag that was added to a head which was signed already.
const afterSignature = "."

// Covers reports whether a signature that a proxy has made may include a tag, so that the application must see that.
func (h Head) Covers(tag string) bool {
	return h.namesTag || h.signed && !h.listsWhat && !strings.HasSuffix(tag, afterSignature)
}

// NamesTag reports whether a signature lists a tag that the application has copied into a head which leaves.
// Otherwise that tag must be removed: it names another sender, and the peer may be public.
func (h Head) NamesTag() bool { return h.namesTag }
