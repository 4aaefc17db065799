package mask

import (
	"strings"
	"testing"
)

func outputOf(writes ...string) string {
	s, shown := New([]string{"password"}).Stream(), ""
	for _, w := range writes {
		shown += s.Output(w + "\n")
	}
	return shown
}

func TestAValueApartFromItsNameIsHidden(t *testing.T) {
	for _, writes := range [][]string{
		{`{"msg":"Query","sql":"UPDATE u SET password=$1 WHERE id=$2","args":["SECRET",3]}`},
		{`{"msg":"Query","query":{"sql":"INSERT INTO u(id,password) VALUES(?,?)"},"params":[3,"SECRET"]}`},
		{`level=INFO sql="UPDATE u SET password=$1" args="[SECRET 3]"`},
		{`level=INFO args="[SECRET 3]" sql="UPDATE u SET password=$1"`},
		{`level=INFO msg="bad password" got=SECRET`},
		{`{"columns":["id","password"],"rows":[[1,"SECRET"]]}`},
		{`{"b":[112,97,115,115,119,111,114,100,61,126,126]}`},
		{"2027/01/01 10:00:00 password:", "2027/01/01 10:00:00 SECRET"},
		{strings.Join(strings.Split("password=", ""), "\x00") + "SECRET"},
	} {
		got := outputOf(append(writes, "level=INFO msg=next")...)
		if strings.Contains(got, "SECRET") || strings.Contains(got, "126") || !strings.Contains(got, "next") {
			t.Errorf("%q became %q", writes, got)
		}
	}
}

func TestArgumentsAreKeptWhereNoTextMentionsAName(t *testing.T) {
	for _, line := range []string{
		`{"password":"x","sql":"SELECT $1","args":["KEPT",1,2,3]}`, `level=INFO password=x args=KEPT`, `{"params":{"note":"my password","id":"KEPT"}}`,
	} {
		if got := outputOf(line); !strings.Contains(got, "KEPT") {
			t.Errorf("%q became %q", line, got)
		}
	}
}
