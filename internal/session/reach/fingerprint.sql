-- Changes whenever graph.sql could give another answer. OIDs from 16384 up are those of users' objects.
WITH lasting AS MATERIALIZED (
  SELECT oid, xmin AS version FROM pg_class WHERE oid >= 16384 AND relpersistence <> 't' AND relkind NOT IN ('i', 't')
)
SELECT count(*), coalesce(sum(hashint8(version::text::int8)), 0) FROM (
  SELECT version FROM lasting
  UNION ALL SELECT xmin FROM pg_attrdef WHERE adrelid IN (SELECT oid FROM lasting)
  UNION ALL SELECT xmin FROM pg_constraint
    WHERE oid >= 16384 AND contype IN ('c', 'f') AND (conrelid = 0 OR conrelid IN (SELECT oid FROM lasting))
  UNION ALL SELECT xmin FROM pg_proc WHERE oid >= 16384
  UNION ALL SELECT xmin FROM pg_rewrite WHERE oid >= 16384
  UNION ALL SELECT xmin FROM pg_operator WHERE oid >= 16384
  UNION ALL SELECT xmin FROM pg_cast WHERE oid >= 16384
  UNION ALL SELECT xmin FROM pg_trigger
  UNION ALL SELECT xmin FROM pg_policy
  UNION ALL SELECT xmin FROM pg_event_trigger
) objects
