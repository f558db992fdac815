-- For each name, a number that changes whenever graph.sql could say something else of the objects so named.
-- The empty name stands for those that no name leads to. OIDs from 16384 up are users' objects.
-- Whatever hangs on a relation, such as a trigger or a default, records a dependency on it anew with each change.
SELECT name, sum(hashtext(version)) FROM (
  SELECT relname, concat_ws(' ', oid, relispartition, (
    SELECT sum(hashtext(concat_ws(' ', d.objid, d.xmin))) FROM pg_depend d
    WHERE (d.refclassid, d.refobjid) = (c.tableoid, c.oid)))
  FROM pg_class c WHERE oid >= 16384 AND relpersistence <> 't' AND relkind IN ('r', 'p', 'v', 'm', 'f', 'S')
  UNION ALL SELECT proname, concat_ws(' ', oid, xmin) FROM pg_proc WHERE oid >= 16384
  UNION ALL SELECT '', concat_ws(' ', oid, xmin) FROM pg_operator WHERE oid >= 16384
  UNION ALL SELECT '', concat_ws(' ', oid, xmin) FROM pg_cast WHERE oid >= 16384
  UNION ALL SELECT '', concat_ws(' ', oid, xmin) FROM pg_constraint WHERE contypid >= 16384
  UNION ALL SELECT '', concat_ws(' ', oid, xmin) FROM pg_event_trigger
) objects (name, version)
