package mask

import (
	"strings"
	"testing"
)

const logged = "2027/01/01 10:00:00 "

func TestAValueThatAnEarlierLineAnnouncesIsHiddenWhereverItIsCut(t *testing.T) {
	rows := func(row string) string { return strings.Repeat(row+"\n", 20) }
	for _, text := range []string{
		"id,password\n" + rows("1,SECRET"),
		"\"id\",\"password\"\r\n1,\"a\n\n\n\nb\n" + logged + "SECRET\"\r\n2,SECRET\r\n",
		"time,password\n" + rows("2027-01-01 10:00:00,SECRET"),
		"id;old password;name\n" + rows("1;SECRET;a\nlevel=INFO msg=between"),
		"id\tpassword\n" + rows("1\tSECRET"),
		"+----+----------+\n| id | password |\n+----+----------+\n" + rows("|  1 | SECRET   |\n+----+----------+"),
		"│ ID │ PASSWORD │\n" + rows("│ 1 │ SECRET │"),
		"id   name   password\n" + rows("1    a b    SECRET"),
		"NAME PASSWORD\n" + rows("a bc SECRET d"),
		"[id password]\n" + rows("[1 SECRET]"),
		"password\n--------\n" + rows("a SECRET"),
		logged + "id,password\n" + rows(logged+"1,SECRET"),
		"password = <<EOF\n" + rows("SECRET\n\n"+logged+"SECRET") + "EOF\n",
		"$password = <<EOF;\n" + rows("SECRET") + "EOF\n",
		"set(password, <<~EOS)\n" + rows("SECRET") + "EOS\n",
		"cat >password.txt <<-'end'\n" + rows("SECRET") + "\tend\n",
		logged + "UPDATE u SET password=$1\n" + logged + "args [SECRET]\n",
		`{"msg":"INSERT INTO u(id,password) VALUES(?,?)"}` + "\nlevel=INFO msg=between\n" + `{"msg":"bind","params":[1,"SECRET"]}` + "\n",
	} {
		for size := 0; size <= len(text); size++ {
			s, got := New([]string{"password"}).Stream(), ""
			for rest := text; rest != ""; {
				n := min(size, len(rest))
				if size == 0 {
					n = strings.IndexByte(rest, '\n') + 1
				}
				got, rest = got+s.Output(rest[:n]), rest[n:]
			}
			for range linesAfterQuery {
				got += s.Output(logged + "next\n")
			}
			const last = "plain,\twords; | args  1\n"
			if strings.Contains(got, "SEC") || strings.Contains(got, "RET") || !strings.Contains(got, "next") || s.Output(last) != last {
				t.Errorf("in writes of %d bytes, %.60q became %.200q", size, text, got)
				break
			}
		}
	}
}

func TestALineThatAnnouncesNoValueHidesNoLaterOne(t *testing.T) {
	for _, line := range []string{
		"wrong password for ada", "bad user, password, or token given", logged + "login failed, password too short", "password=<<nil>> given",
		"password=x flags=1<<SHIFT", `level=INFO msg="password <<EOF "`, "id,name", "cat <<EOF", "UPDATE u SET name=$1", "update your password now",
	} {
		const later = "a, b, c  args 1"
		if got := outputOf(line, later); !strings.Contains(got, later) {
			t.Errorf("after %q: %q", line, got)
		}
	}
}

func TestATableOrAHereDocumentOutlastsACheckpoint(t *testing.T) {
	m := New([]string{"password"})
	for _, start := range []string{"id,password\n", "password=<<EOF\n"} {
		whole, resumed := m.Stream(), m.Resume()
		whole.Output(start)
		for range 5 {
			whole.Output("1,a\n")
			resumed.Output("1,a\n")
		}
		if !whole.Outlasts(resumed) {
			t.Errorf("after %q the resumed stream is trusted", start)
		}
	}
}
