package mask

import (
	"regexp"
	"slices"
	"strings"
)

// A sequel tracks the lines that hold a masked name's values although the line with the name looked whole:
// a here-document, the rows under a table's heading, the arguments of a logged query, and more lines of a bare value.
type sequel struct {
	terminator string // the line that ends the open here-document
	table      table
	queryLines int // how many more lines may have a query's arguments
	// bareAfter is the first word of a line that ended in a value with no quotes, while that may go on.
	bareAfter string
}

// A table is the shape of the rows under a heading that has a masked name.
type table struct {
	separator string // between cells, or a space if they are aligned
	cells     int
	column    int  // where the name's cell begins, in runes, if the cells are aligned
	quoted    bool // the last row ended inside a quoted cell
	lines     int  // how many more lines that are no rows end the table; 0 if there is none
}

const (
	linesAfterTable = 3 // rules, wrapped cells and other goroutines' records come between rows
	linesAfterQuery = 8
)

var (
	hereDocument = regexp.MustCompile(`[ =:]<<[-~]?(?:['"\\](\w+)['"]?|([A-Z][A-Z\d_]*|eo[a-z]|end|[a-z]\w*$))(?:[\s;,)]|$)`)
	queryVerb    = regexp.MustCompile(`(?i)\b(?:select|insert|update|delete|upsert|replace|merge|call|alter|create)\s`)
	placeholder  = regexp.MustCompile(`[=(,\s](?:\?|[$:@]\w)`)
	arguments    = regexp.MustCompile(`(?i)\b(?:args?|arguments|params|parameters?|binds?|binding|bindings|vars|values)\b|\[|\$1\b`)
	logPrefix    = regexp.MustCompile(`^\[?\d{4}[-/]\d\d[-/]\d\d[ T][\d:.Z+]+\]? (?:\S+\.go:\d+: )?(?:(?:DEBUG|INFO|WARN|ERROR) )?`)
	bareValue    = regexp.MustCompile(`^["']?\s*[=:]\s*[^\s"'\x60<{[(](?:.*[^\s"'}\])])?\s*$`)
	field        = regexp.MustCompile(`(?:^|\s)[\pL_][\w.-]*=[^=\s]`)
	setting      = regexp.MustCompile(`^[\pL_][\w.-]*(?: +=|:) `)
	timeOfDay    = regexp.MustCompile(`^.{0,40}\d\d:\d\d:\d\d`)
	digits       = regexp.MustCompile(`\d+`)
	columnName   = regexp.MustCompile(`^(?:[\pL\d_.#%/()-]+(?: [\pL\d_.#%/()-]+){0,2})?$`)
)

func (q *sequel) active() bool {
	return q.terminator != "" || q.table.lines > 0 || q.queryLines > 0 || q.bareAfter != ""
}

// read takes the next whole line, without its end, and reports whether it must be hidden.
func (q *sequel) read(m Mask, line string, named bool) (hide bool) {
	if q.terminator != "" {
		if strings.TrimSpace(withoutLogPrefix(line)) == q.terminator {
			q.terminator = ""
		}
		return true
	}
	if q.queryLines > 0 {
		q.queryLines--
		hide = !named && arguments.MatchString(withoutLogPrefix(line))
	}
	if q.table.lines > 0 && q.table.read(line) {
		hide = true
	}
	if q.bareAfter != "" && beginsRecord(line, q.bareAfter) {
		q.bareAfter = ""
	}
	hide = hide || q.bareAfter != ""
	if !named {
		return hide
	}
	if queryVerb.MatchString(line) && placeholder.MatchString(line) {
		q.queryLines = linesAfterQuery
	}
	if isStructured(line) {
		return hide
	}
	if q.bareAfter == "" && m.endsInBareValue(line) {
		q.bareAfter = firstWord(line)
	}
	if found := hereDocument.FindStringSubmatch(line); found != nil {
		q.terminator = found[1] + found[2]
	} else if t, ok := m.heading(withoutLogPrefix(line)); ok && q.table.lines < linesAfterTable { // a row may look like a heading
		q.table = t
	}
	return hide
}

// endsInBareValue reports whether a line ends in a masked name's value, with nothing to mark that end.
func (m Mask) endsInBareValue(line string) bool {
	if !strings.ContainsAny(line, "{[(") { // then a closing bracket is part of the value
		line = strings.TrimRight(line, "}]) \r")
	}
	if fields := field.FindAllStringIndex(line, -1); fields != nil {
		line = line[fields[len(fields)-1][0]:]
	}
	end, found := m.findName(line)
	return found && bareValue.MatchString(line[end:])
}

// beginsRecord reports whether a line is taken for no part of a bare value: it has a time or a
// field of its own, or it begins with the same word as the line of that value.
func beginsRecord(line, word string) bool {
	return recordStart.MatchString(line) || isStructured(line) || timeOfDay.MatchString(line) ||
		field.MatchString(line) || setting.MatchString(line) || firstWord(line) == word
}

// firstWord is never empty, and all numbers in it are alike.
func firstWord(line string) string {
	word, _, _ := strings.Cut(line[:min(len(line), 64)], " ")
	return digits.ReplaceAllString(word, "0") + " "
}

func withoutLogPrefix(line string) string { return line[len(logPrefix.FindString(line)):] }

// isStructured reports whether a line begins as a record of JSON or of name=value pairs.
func isStructured(line string) bool {
	return strings.HasPrefix(line, `{"`) || line != "" && line[0] >= 'a' && recordStart.MatchString(line)
}

// heading reports whether a line is nothing but the names of columns.
func (m Mask) heading(line string) (t table, ok bool) {
	line = strings.TrimRight(line, " \r")
	t = table{separator: " ", lines: linesAfterTable}
	for _, separator := range []string{"\t", "|", "│", ",", ";"} {
		if strings.Contains(line, separator) {
			t.separator = separator
			break
		}
	}
	cells := strings.Split(line, t.separator)
	if t.separator == " " {
		cells = strings.Fields(line)
		listed := strings.HasPrefix(line, "[") && strings.HasSuffix(line, "]")
		if len(cells) > 1 && !listed && !strings.Contains(strings.TrimSpace(line), "  ") && line != strings.ToUpper(line) {
			return table{}, false
		}
	}
	sentence := strings.Contains(line, ", ") || strings.Contains(line, "; ")
	if slices.ContainsFunc(cells, func(cell string) bool {
		cell = strings.Trim(cell, " \"'[]\ufeff")
		return !columnName.MatchString(cell) || sentence && strings.Contains(cell, " ")
	}) {
		return table{}, false
	}
	end, found := m.find(line)
	t.cells, t.column = len(cells), len([]rune(line[:strings.LastIndexByte(line[:end], ' ')+1]))
	return t, found
}

// read takes the next line, and reports whether it may be part of the table. Any line may that is no log record.
func (t *table) read(line string) (hide bool) {
	// A row whose first cell is like time=1 has no space before its separator, as a logger's pairs would.
	first, _, _ := strings.Cut(line, t.separator)
	isPairs := isStructured(line) && (t.separator == " " || line[0] == '{' || strings.Contains(strings.TrimSpace(first), " "))
	row := t.quoted || !isPairs && t.fits(line)
	if row && (t.separator == "," || t.separator == ";") && strings.Count(line, `"`)%2 == 1 {
		t.quoted = !t.quoted
	}
	if row {
		t.lines = linesAfterTable
	} else if t.lines--; t.lines == 0 {
		*t = table{}
	}
	return row || !recordStart.MatchString(line) && !isStructured(line)
}

// fits reports whether a line has the shape of a row. One whose first cell is a time looks like a log record too.
func (t *table) fits(line string) bool {
	if t.separator != " " {
		opensCell := strings.Count(line, `"`)%2 == 1 && (line[0] == '"' || strings.Contains(line, t.separator+`"`))
		return opensCell || strings.Count(line, t.separator) >= t.cells-1
	}
	if t.cells == 1 {
		return strings.TrimSpace(line) != "" && !recordStart.MatchString(line)
	}
	aligned := func(line string) bool {
		runes := []rune(line)
		return t.column > 0 && t.column < len(runes) && runes[t.column-1] == ' ' && runes[t.column] != ' '
	}
	message := withoutLogPrefix(line)
	return strings.Contains(line, "  ") || aligned(line) || aligned(message) || len(strings.Fields(message)) == t.cells
}
