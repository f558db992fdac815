-- What has ended a statement's plan. $1 has the OIDs of its relations, $2 the first transaction since its last use, if that is known,
-- and $3 is empty, or has its role and path at that use and now. The columns are the next transaction, whether the plan has surely ended,
-- when one of the relations was last analyzed or vacuumed, and how many seconds ago.
WITH relations AS (SELECT xmin, oid FROM pg_class WHERE oid = ANY ($1::oid[])),
changes (made) AS (
  SELECT xmin FROM relations
  UNION ALL SELECT i.xmin FROM relations, pg_index i WHERE indrelid = oid
  UNION ALL SELECT a.xmin FROM relations, pg_attribute a WHERE attrelid = oid
  UNION ALL SELECT d.xmin FROM relations r, pg_attrdef d WHERE adrelid = r.oid
  UNION ALL SELECT k.xmin FROM relations r, pg_constraint k WHERE conrelid = r.oid
  UNION ALL SELECT t.xmin FROM relations r, pg_trigger t WHERE tgrelid = r.oid
  UNION ALL SELECT p.xmin FROM relations r, pg_policy p WHERE polrelid = r.oid
  UNION ALL SELECT w.xmin FROM relations r, pg_rewrite w WHERE ev_class = r.oid
  UNION ALL SELECT xmin FROM pg_namespace WHERE nspname !~ '^pg_(toast_)?temp_'
  UNION ALL SELECT xmin FROM pg_operator WHERE oid >= 16384),
paths (schemas) AS (
  SELECT ARRAY(SELECT name FROM json_array_elements_text(path) WITH ORDINALITY names (name, place)
    WHERE place > 1 AND (name = 'pg_temp' OR EXISTS (SELECT FROM pg_namespace WHERE nspname = name::name AND has_schema_privilege(path ->> 0, oid, 'USAGE')))
    GROUP BY name ORDER BY min(place))
  FROM json_array_elements(convert_from(decode($3, 'hex'), 'UTF8')::json) path)
SELECT xid(pg_snapshot_xmax(pg_current_snapshot())),
  EXISTS (SELECT FROM changes WHERE $2::xid <> '0' AND age(made) BETWEEN 0 AND age($2::xid))
    OR (SELECT count(DISTINCT schemas) > 1 FROM paths),
  extract(epoch FROM maintained), extract(epoch FROM clock_timestamp() - maintained)
FROM (SELECT max(greatest(pg_stat_get_last_analyze_time(oid), pg_stat_get_last_autoanalyze_time(oid),
  pg_stat_get_last_vacuum_time(oid), pg_stat_get_last_autovacuum_time(oid))) FROM relations) latest (maintained)
