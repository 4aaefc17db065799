package roster

import "testing"

func TestAListedHostIsAwaitedFromTheLastStoredCut(t *testing.T) {
	listed := []string{"a", "b"}
	r := Roster{}.Join("a", 50).Expect(listed, 0, 0).Close(100).Expect(listed, 0, 0)
	if b, _ := r.Latest("b"); b.Since > 51 || !r.IsDeclared("a") || r.Through != 100 {
		t.Errorf("after the first cut: %+v", r)
	}
	r = r.Close(9000).Expect([]string{"a", "b", "c"}, 100, 100)
	if c, _ := r.Latest("c"); c.Since != 101 || r.Through != 9000 {
		t.Errorf("after a restore: %+v", r)
	}
	if again := r.Expect(listed, 9000, 9000); again.Height() != r.Height() {
		t.Errorf("a repetition gives %+v", again)
	}
	if r = r.Dismiss("b", 9100).Close(9200).Expect(listed, 9000, 9000); r.Awaits("b") {
		t.Errorf("after a removal: %+v", r)
	}
	if r = r.Join("b", 9300).Expect(listed, 9200, 9200); !r.IsDeclared("b") {
		t.Errorf("after a return: %+v", r)
	}
}
