package catalog

import "strconv"

// ClockWords is a regular expression for the names by which code reads the clock.
const ClockWords = `(now|timeofday|(transaction|statement|clock|current)_timestamp|current_time|localtime(stamp)?)`

// timedKeySQL finds a unique key or an exclusion constraint in which only a time may tell two rows apart. The key has no ID of its own, and
// has a column of a type of time, or one that a default, a generated column or a trigger may fill from the clock.
const timedKeySQL = `WITH clock (tree, words) AS (VALUES (
  '\{SQLVALUEFUNCTION :op [1-8] |:funcid (274|1299|264[7-9]|[1-9]\d{4,}) |:vartype (1083|1114|1184|1266) ',
  '\m` + ClockWords + `\M'))
SELECT FROM clock, pg_index i WHERE indrelid >= $1::oid AND (indisunique OR indisexclusion) AND (
  SELECT bool_or(timed) AND NOT bool_or(drawn AND indexprs IS NULL) FROM pg_attribute a,
    LATERAL (SELECT concat((SELECT adbin::text FROM pg_attrdef WHERE adrelid = attrelid AND adnum = attnum), typdefaultbin::text),
      CASE typtype WHEN 'd' THEN typbasetype ELSE t.oid END FROM pg_type t WHERE t.oid = atttypid) d (made, base),
    LATERAL (SELECT attidentity <> '' OR made ~ '^\{FUNCEXPR :funcid (1574|3432) |^\{FUNCEXPR :funcid 480 .*:funcid 1574 ',
      base IN (1083, 1114, 1184, 1266, 3908, 3910) OR base NOT IN (1082, 2950) AND (made ~ tree OR EXISTS (
        SELECT FROM pg_trigger, pg_proc p WHERE tgrelid = attrelid AND tgtype & 7 = 7 AND p.oid = tgfoid
          AND prosrc COLLATE "C" ~* words AND strpos(lower(prosrc COLLATE "C"), lower(attname::text COLLATE "C")) > 0))) c (drawn, timed)
  WHERE attrelid = indrelid AND attnum > 0
    AND (attnum = ANY ((indkey::int2[])[:indnkeyatts - 1]) OR strpos(indexprs::text, concat(':varattno ', attnum, ' ')) > 0))
LIMIT 1`

// HasTimedKey reports whether the database has a table in which an insert could meet another only because its time is late.
func HasTimedKey(ask Ask) (bool, error) {
	rows, err := ask(timedKeySQL, strconv.Itoa(FirstUserOID))
	return len(rows) > 0, err
}
