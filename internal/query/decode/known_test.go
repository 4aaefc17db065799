//go:build knownissues

package decode

import "testing"

func TestKnownIssueAShortCompressedValueInBase64IsTakenForAnID(t *testing.T) {
	data := readable["base64"](others["deflate"](document))
	if ok, result := found(data, text); !ok && result.Opacity == Plain {
		t.Errorf("the text is neither found in %s, nor named", data)
	}
}
