package protocols

import (
	"regexp"
	"strings"
)

var (
	sqlVerbs = setOf(`ABORT ALTER ANALYZE BEGIN CALL CLOSE COMMIT COPY CREATE DEALLOCATE DECLARE DELETE DISCARD DO DROP END EXECUTE EXPLAIN FETCH
		GRANT INSERT LISTEN LOCK MERGE NOTIFY PREPARE REFRESH RELEASE REPLACE RESET REVOKE ROLLBACK SAVEPOINT SELECT SET SHOW START TRUNCATE
		UNLISTEN UPDATE USE VACUUM VALUES WITH`)
	// sqlToken matches a comment, a string, a name or a parenthesis.
	sqlToken = regexp.MustCompile("(?s)--[^\n]*|/\\*.*?\\*/|'[^']*'|[\\pL_\"`][\\pL\\pN_$.\"`]*|[()]")
	// tableFollows has, for a verb, the word that comes before its table.
	tableFollows = map[string]string{
		"SELECT": "FROM", "DELETE": "FROM", "INSERT": "INTO", "REPLACE": "INTO", "MERGE": "INTO", "UPDATE": "UPDATE", "COPY": "COPY",
	}
)

// nameSQL returns a statement's verb, and its first table outside parentheses, if any.
func nameSQL(sql string) (verb, table string) {
	depth, previous := 0, ""
	for _, token := range sqlToken.FindAllString(sql[:min(len(sql), maxText)], -1) {
		word := strings.ToUpper(token)
		switch {
		case strings.HasPrefix(token, "--"), strings.HasPrefix(token, "/*"), word == "ONLY":
			continue
		case token == "(":
			depth++
		case token == ")":
			depth--
		case verb == "" && !sqlVerbs[word]:
			return otherVerb, ""
		case verb == "":
			verb = word
		case depth == 0 && previous == tableFollows[verb] && token[0] != '\'':
			return verb, strings.NewReplacer(`"`, "", "`", "").Replace(token)
		}
		previous = word
	}
	if verb == "" {
		return "PING", "" // that is what drivers use an empty statement for
	}
	return verb, ""
}
