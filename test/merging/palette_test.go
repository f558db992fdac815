package merging

// kind is a column type that the generator can use. It has few values, so that
// keys collide, and some are other spellings of the same value.
type kind struct {
	sql      string
	oids     []uint32 // types that a client might declare for it; the first is its own
	good     []string // text input
	bad      []string
	binary   []string // in the notation of a case's parameter
	literals []string // SQL other than a plain string
	check    string   // a condition on the column %s, which some good values fail
	wrap     []string // expressions around the value %s
	update   string   // of the stored value %s and the new one
	unkeyed  bool     // cannot be indexed
}

const paletteSchema = `CREATE TYPE mood AS ENUM ('sad', 'ok', 'a b', 'NULL');
	CREATE DOMAIN positive AS int CHECK (VALUE > 0); CREATE DOMAIN code AS varchar(3)`

var (
	integerOIDs     = []uint32{23, 21, 20, 1700, 701, 25}
	integerLiterals = []string{"1", "2", "3", "007", "-1", "- 2", "+3", "2.5", "1e1", "5000000000", "7/2", "'4'::int2", "CAST(2 AS bigint)"}
	integerWraps    = []string{"%s + 1", "abs(%s::int)", "%s::int8", "10 / %s::int", "-(%s::int)", "(%s)"}
	textOIDs        = []uint32{25, 1043, 1042, 23, 705}
	textValues      = []string{"a", "A", "b", "", " ", "a ", "é", `"`, `\`, "'", "{,}", "007", "$1", "ab  ", "NULL"}
	textLiterals    = []string{`E'\x61'`, `E'\\'`, `U&'\00e9'`, "$$a$$", "$x$'$x$", "007", "1.0", "true", "'a'\n'b'", "'abcd'::varchar(2)", "'a'::char(3)"}
	textWraps       = []string{"lower(%s)", "%s || 'x'", "%s::text", "%s::varchar(2)", "CAST(%s AS text)", "%s::code", "left(%s, 1)"}
)

var kinds = []kind{
	{sql: "int", oids: integerOIDs, good: []string{"1", "2", "3", "4", "0", "-1", " 2", "+1", "01", "2147483647"}, bad: []string{"", "x", "1.5", "2147483648"},
		binary: []string{"0x00000001", "0x00000005", "0xffffffff", "0x01"}, literals: integerLiterals, check: "%s > 0", wrap: integerWraps, update: "%s + %s"},
	{sql: "smallint", oids: []uint32{21, 23, 20}, good: []string{"1", "2", "3", "0", "32767"}, bad: []string{"32768"},
		binary: []string{"0x0001", "0x7fff"}, literals: integerLiterals, check: "10 / %s > 0", wrap: integerWraps, update: "%s + %s"},
	{sql: "bigint", oids: []uint32{20, 23, 21}, good: []string{"1", "2", "3", "-5", "5000000000"}, bad: []string{"9223372036854775808", "1e1"},
		binary: []string{"0x0000000000000002"}, literals: integerLiterals, check: "%s <> 3", wrap: integerWraps, update: "GREATEST(%s, %s)"},
	{sql: "positive", oids: integerOIDs, good: []string{"1", "2", "3", "4"}, bad: []string{"0", "x"},
		binary: []string{"0x00000001", "0x00000000"}, literals: append([]string{"1::positive", "0::positive"}, integerLiterals...), check: "%s < 4", update: "%s - %s + 1"},
	{sql: "numeric", oids: []uint32{1700, 23, 701}, good: []string{"1", "1.0", "1.00", "2.5", "-0", "NaN", "1e2"}, bad: []string{"1,0"},
		binary: []string{"0x0001_0000_0000_0000_0001"}, literals: integerLiterals, check: "%s > 0", wrap: []string{"round(%s::numeric, 1)", "%s * 1.5"}, update: "%s + %s"},
	{sql: "numeric(3,1)", oids: []uint32{1700, 23, 701}, good: []string{"1", "1.04", "0.01", "2.55", "99.9"}, bad: []string{"99.96", "Infinity"},
		literals: integerLiterals, check: "%s > 0", update: "%s + %s"},
	{sql: "float8", oids: []uint32{701, 700, 1700}, good: []string{"0", "-0", "0.1", "NaN", "1e300", "1"}, bad: []string{"1e999", ""},
		binary: []string{"0x3ff0000000000000"}, literals: []string{"-0.0", "0.1", "1", "1e+30", "'NaN'::float", "0.1::real"}, check: "%s < 2", update: "%s * %s"},
	{sql: "text", oids: textOIDs, good: textValues, bad: []string{"\xff"},
		binary: []string{"0x61", "0x", "0x00"}, literals: textLiterals, check: "%s <> ''", wrap: textWraps, update: "%s || %s"},
	{sql: `text COLLATE "en-x-icu"`, oids: textOIDs, good: textValues, bad: []string{"\xc3"}, literals: textLiterals, check: "%s < 'B'", wrap: textWraps, update: "LEAST(%s, %s)"},
	{sql: "varchar(3)", oids: textOIDs, good: textValues, bad: []string{"abcd", "éééé"},
		binary: []string{"0x61626364", "0x62"}, literals: textLiterals, check: "length(%s) < 3", wrap: textWraps, update: "%s || %s"},
	{sql: "char(3)", oids: textOIDs, good: textValues, bad: []string{"abcd"}, literals: textLiterals, check: "%s <> 'a'", wrap: textWraps},
	{sql: "code", oids: textOIDs, good: textValues, bad: []string{"abcd"}, literals: append([]string{"'abcd'::code"}, textLiterals...), check: "%s ~ '^.'", wrap: textWraps},
	{sql: "bool", oids: []uint32{16}, good: []string{"t", "false", "1", "off", " YES "}, bad: []string{"2"},
		binary: []string{"0x01", "0x00"}, literals: []string{"true", "FALSE", "1 = 1", "1"}, check: "%s", update: "%s AND NOT %s"},
	{sql: "uuid", oids: []uint32{2950, 25}, good: []string{"00000000-0000-0000-0000-00000000000a", "0000000000000000000000000000000A", "{00000000-0000-0000-0000-00000000000b}"}, bad: []string{"a"},
		binary: []string{"0x0000000000000000000000000000000a", "0x0a"}, literals: []string{"gen_random_uuid()"}, wrap: []string{"%s::uuid::UUID", "md5(%s)::uuid"}},
	{sql: "bytea", oids: []uint32{17}, good: []string{`\x61`, "a", "", `\000`, `\x5c`}, bad: []string{`\x6`, `\`},
		binary: []string{"0x61", "0x", "0x5c7836"}, literals: []string{`E'\\x00'::bytea`}, check: "length(%s) > 0", update: "%s || %s"},
	{sql: "jsonb", oids: []uint32{3802, 114, 25}, good: []string{"{}", `{"a": 1}`, `{"a":1.0}`, "null", `"\u00e9"`, "[1, 2]"}, bad: []string{"{", `"\u0000"`},
		binary: []string{"0x017b7d", "0x7b7d"}, check: "jsonb_typeof(%s) = 'object'", wrap: []string{"%s::jsonb", "%s::json", "to_jsonb(%s::text)"}, update: "%s || %s"},
	{sql: "json", oids: []uint32{114, 3802}, good: []string{"{ }", `{"a":1,"a":2}`, `"\u0000"`, " 1 "}, bad: []string{""}, binary: []string{"0x7b7d"}, unkeyed: true},
	{sql: "timestamptz", oids: []uint32{1184, 1114, 1082}, good: []string{"2020-01-02 03:04:05+00", "2020-01-02T05:04:05+02:00", "2020-01-02", "01/02/2020", "infinity"}, bad: []string{"2020-13-13"},
		binary: []string{"0x0000000000000000"}, literals: []string{"date '2020-01-02'", "timestamp '2020-01-02 03:04:05'"}, check: "isfinite(%s)",
		wrap: []string{"%s::timestamp AT TIME ZONE 'UTC'", "%s::date", "%s::timestamptz + interval '1 day'"}},
	{sql: "timestamp(0)", oids: []uint32{1114, 1184}, good: []string{"2020-01-02 03:04:05", "2020-01-02 03:04:05.4", "2020-01-02 03:04:05+09", "epoch"}, bad: []string{"x"}},
	{sql: "date", oids: []uint32{1082, 1184}, good: []string{"2020-01-02", "01/02/2020", "Feb 1 2020"}, bad: []string{"2019-02-29"}, binary: []string{"0x00000001"}},
	{sql: "interval", oids: []uint32{1186}, good: []string{"1 day", "24:00", "5", "P1M"}, bad: []string{"x"}, literals: []string{"interval '5' day", "interval '1 day'"}, update: "%s + %s"},
	{sql: "interval day", oids: []uint32{1186}, good: []string{"5", "1 day 1 hour"}, bad: []string{"x"}},
	{sql: "bit(2)", oids: []uint32{1560, 1562}, good: []string{"01", "10", "b11"}, bad: []string{"1", "101"}, literals: []string{"B'01'", "X'1'", "2::bit(2)"}},
	{sql: "inet", oids: []uint32{869, 650}, good: []string{"10.0.0.1", "10.0.0.1/32", "::1"}, bad: []string{"10.0.0.256"}},
	{sql: "mood", oids: []uint32{0, 25}, good: []string{"sad", "ok", "a b", "NULL"}, bad: []string{"OK", ""}, binary: []string{"0x6f6b"}, check: "%s > 'sad'", wrap: []string{"%s::mood", "%s::text::mood"}},
	{sql: "int[]", oids: []uint32{1007, 1005, 1016}, good: []string{"{}", "{1}", "{ 1 }", "{1,NULL}", "{{1},{2}}", "[0:0]={1}"}, bad: []string{"{x}", "1"},
		binary:   []string{"0x00000001_00000000_00000017_00000001_00000001_00000004_00000001", "0x00000000_00000000_00000017"},
		literals: []string{"ARRAY[1]", "ARRAY[1, -2, NULL]", "ARRAY[1.5]", "ARRAY['1']::int[]", "ARRAY[[1],[2]]", "ARRAY[]::int[]"}, check: "cardinality(%s) < 2", update: "%s || %s"},
	{sql: "varchar(2)[]", oids: []uint32{1015, 1009}, good: []string{"{}", "{a}", `{"\"",NULL,"\\"}`, `{" ",""}`}, bad: []string{"{abc}", "{"},
		literals: []string{"ARRAY['a']", `ARRAY['"', NULL, '\', ' ', '']`, "ARRAY['abc']", "ARRAY['abc']::varchar(2)[]", "ARRAY['a'::text, 'b'::text]"}},
	{sql: "mood[]", oids: []uint32{0}, good: []string{"{ok}", `{"NULL",NULL}`, `{"a b"}`}, bad: []string{"{x}"}, literals: []string{"ARRAY['ok', 'NULL']::mood[]", "ARRAY['sad'::mood]"}},
}

// sessionSettings change what a value means or how it is shown.
var sessionSettings = []string{
	"SET TimeZone = 'Asia/Kolkata'", "SET DateStyle = 'ISO, DMY'", "SET IntervalStyle = iso_8601", "SET bytea_output = escape",
	"SET array_nulls = off", "SET standard_conforming_strings = off", "SET client_encoding = LATIN1",
	"SET application_name = 'generated'",
}
