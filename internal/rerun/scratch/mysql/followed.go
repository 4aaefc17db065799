package mysql

import (
	"regexp"
	"slices"
	"strings"
)

// followed are the functions whose result the rows, the session and its clock decide, with the keywords that a parenthesis may follow.
// Any other may read chance or the server's own state, as RAND and CONNECTION_ID do, and so makes its answer a guess.
var followed = slices.Concat(clocks, strings.Fields(`
	against all and any as between by case check columns distinct div duplicate else except exists from group having in index interval intersect into is join key
	lateral like limit match mod not offset on or over partition regexp return returning rlike row select set some then union unique update using value values when where while with xor
	bigint binary bit char character datetime dec decimal double enum float int integer nchar numeric smallint tinyint varbinary varchar
	avg bit_and bit_or bit_xor count group_concat max min std stddev stddev_pop stddev_samp sum var_pop var_samp variance any_value grouping
	cume_dist dense_rank first_value lag last_value lead nth_value ntile percent_rank rank row_number
	cast coalesce convert default greatest if elseif ifnull isnull least nullif nvl
	abs acos asin atan atan2 bit_count ceil ceiling conv cos crc32 degrees exp floor ln log log10 log2 pi pow power radians round sign sin sqrt tan truncate
	ascii bin bit_length char_length character_length concat concat_ws elt field find_in_set format from_base64 hex insert instr lcase left length locate lower
	lpad ltrim md5 mid octet_length ord position quote regexp_instr regexp_like regexp_replace regexp_substr repeat replace reverse right rpad rtrim sha sha1 sha2
	soundex space strcmp substr substring substring_index to_base64 trim ucase unhex upper aes_decrypt aes_encrypt
	bin_to_uuid is_uuid uuid_to_bin inet_aton inet_ntoa inet6_aton inet6_ntoa point
	adddate addtime convert_tz date date_add date_format date_sub datediff day dayname dayofmonth dayofweek dayofyear extract from_days from_unixtime hour last_day
	makedate maketime microsecond minute month monthname quarter sec_to_time second str_to_date subdate subtime time time_format time_to_sec timediff timestamp
	timestampadd timestampdiff to_days to_seconds week weekday weekofyear year yearweek
	database schema version last_insert_id lastval nextval setval`))

var (
	// called matches a name before a parenthesis, or else what may look like one: a comment, a quoted value, or the name of a table or an alias.
	called = regexp.MustCompile(`(?is)/\*[^!M].*?\*/|(?:-- |#)[^\n]*|'(?:[^'\\]|\\.)*'|"(?:[^"\\]|\\.)*"|\b(?:into|with|recursive|as)\s+[\w.]+\s*\(|\b([a-z_]\w*)\s*\(`)
	// ownState are the words that tell of the server with no parenthesis.
	ownState = strings.Fields("information_schema performance_schema current_user")
)

// unknownCall stands among the words of a definition for any function that is not followed.
const unknownCall = "()"

// callsUnfollowed reports whether some SQL may call a function that is neither among those, nor a stored one.
func (m *image) callsUnfollowed(sql string) bool {
	return slices.ContainsFunc(called.FindAllStringSubmatch(sql, -1), func(match []string) bool {
		name := strings.ToLower(match[1])
		isPure := strings.HasPrefix(name, "json_") || strings.HasPrefix(name, "st_") || slices.Contains(followed, name)
		return name != "" && !isPure && !m.tables[name] && !m.routines[name]
	})
}
