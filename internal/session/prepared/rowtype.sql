-- The columns of the row types that a query's functions return, or that it casts to. $1 is a sqltext.StarQuery, and $2 its age in seconds.
-- A column is new if it has changed later than all that would have ended the server's plan.
WITH query AS (
  SELECT * FROM json_to_record(convert_from(decode($1, 'hex'), 'UTF8')::json) AS ("Calls" name[], "Casts" name[], "Relations" name[])),
functions AS (SELECT p.xmin, prorettype FROM query, pg_proc p WHERE proname = ANY ("Calls") AND oid >= 16384),
relations AS (SELECT c.xmin, oid, relkind FROM query, pg_class c WHERE relname = ANY ("Relations")),
ended (age) AS (
  SELECT age(xmin) FROM functions
  UNION ALL SELECT age(xmin) FROM relations
  UNION ALL SELECT age(a.xmin) FROM relations, pg_attribute a WHERE attrelid = oid
  UNION ALL SELECT age(xmin) FROM pg_namespace
  UNION ALL SELECT age(xmin) FROM pg_operator WHERE oid >= 16384
  UNION ALL SELECT 0 FROM relations WHERE relkind = 'v' OR now() - make_interval(secs => $2::float8) < greatest(
    pg_stat_get_last_analyze_time(oid), pg_stat_get_last_autoanalyze_time(oid), pg_stat_get_last_vacuum_time(oid), pg_stat_get_last_autovacuum_time(oid)))
SELECT attrelid, encode(convert_to(attname::text, 'UTF8'), 'hex'), attisdropped, age(a.xmin) < (SELECT min(age) FROM ended WHERE age >= 0)
FROM pg_attribute a WHERE attnum > 0 AND attrelid IN (
  SELECT typrelid FROM functions, pg_type WHERE oid = prorettype
  UNION SELECT typrelid FROM query, pg_type WHERE typname = ANY ("Casts"))
ORDER BY attrelid, attnum
