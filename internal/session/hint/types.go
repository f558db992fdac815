package hint

import "strings"

// typesSQL returns a transaction ID, which is $1 or else the next, and a sum over the types and columns that are older.
// Partitions come and go, and so are left out.
const typesSQL = `WITH bound (id) AS (SELECT coalesce(nullif($1, ''), (pg_snapshot_xmax(pg_current_snapshot())::text::int8 % 4294967296)::text)),
parts (oid, made) AS (
  SELECT t.oid, t.xmin FROM pg_type t WHERE t.oid >= 16384 AND t.typtype <> 'c' AND t.typcategory <> 'A'
  UNION ALL
  SELECT c.oid, a.xmin FROM pg_class c JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum > 0
  WHERE c.oid >= 16384 AND c.reltype <> 0 AND c.relpersistence <> 't' AND NOT c.relispartition)
SELECT concat((TABLE bound), ' ', sum(hashint8(oid::int8 * 65599 + made::text::int8))) FROM parts WHERE age(made) > (SELECT age(id::xid) FROM bound)`

// TypesVersion returns a version of the database's types and columns. Given an earlier one, it returns that
// again unless one of them has since been changed or dropped.
func TypesVersion(ask Ask, earlier string) (string, error) {
	bound, _, _ := strings.Cut(earlier, " ")
	rows, err := ask(typesSQL, bound)
	if err == nil && (len(rows) == 0 || len(rows[len(rows)-1]) != 1) {
		err = errShape
	}
	if err != nil {
		return "", err
	}
	return rows[len(rows)-1][0], nil
}
