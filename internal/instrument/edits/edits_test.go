package edits

import "testing"

func TestApply(t *testing.T) {
	const src = "a := 1\nb := 1\n"
	for _, c := range []struct{ name, old, new, want string }{
		{"once", "a := 1", "a := 2", "a := 2\nb := 1\n"},
		{"never", "c := 1", "c := 2", ""},
		{"twice", ":= 1", ":= 2", ""},
		{"moves lines", "a := 1", "a := 1\na++", ""},
	} {
		got, err := Edit{File: "p/p.go", Old: c.old, New: c.new}.Apply([]byte(src))
		if string(got) != c.want || (err != nil) != (c.want == "") {
			t.Errorf("%s: got %q, %v; want %q", c.name, got, err, c.want)
		}
	}
}
