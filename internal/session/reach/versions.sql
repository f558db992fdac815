-- For each name, a number that changes whenever graph.sql could say something else of the objects so named.
-- The empty name stands for those that no name leads to. OIDs from 16384 up are users' objects.
SELECT name, sum(hashtext(version)) FROM (
  SELECT relname, concat_ws(' ', oid, relispartition,
    -- Whatever hangs on a relation, such as a trigger or a default, records its dependency anew with each change.
    (SELECT sum(hashtext(concat_ws(' ', objid, xmin))) FROM pg_depend
     WHERE (refclassid, refobjid) = (c.tableoid, c.oid) AND refobjsubid >= c.relhassubclass::int),
    (SELECT sum(hashtext(concat_ws(' ', attnum, (SELECT typdefault FROM pg_type WHERE oid = atttypid))))
     FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND atttypid >= 16384),
    -- A parent may have thousands of children. So it answers for them, by what any child could reach by itself.
    CASE WHEN relhassubclass THEN concat_ws(' ',
      ARRAY(SELECT xmin FROM pg_trigger WHERE tgrelid = c.oid ORDER BY tgname),
      ARRAY(SELECT xmin FROM pg_policy WHERE polrelid = c.oid ORDER BY polname),
      ARRAY(SELECT xmin FROM pg_rewrite WHERE ev_class = c.oid ORDER BY rulename),
      (SELECT sum(hashtext(concat_ws(' ', version, (
         WITH RECURSIVE line (id) AS (SELECT relid UNION SELECT inhparent FROM pg_inherits, line WHERE inhrelid = id)
         SELECT sum(id::int8) FROM line))))
       FROM (
         SELECT xmin, tgrelid FROM pg_trigger
         WHERE tgparentid = 0 AND tgfoid NOT IN (1644, 1645, 1648, 1649, 1654, 1655) -- a foreign key's checks
         UNION ALL
         SELECT d.xmin, (SELECT conrelid FROM pg_constraint WHERE oid = d.objid) FROM pg_depend d
         WHERE (refclassid, classid) = ('pg_proc'::regclass, 'pg_constraint'::regclass)
       ) hooks (version, relid))) END)
  FROM pg_class c WHERE oid >= 16384 AND relpersistence <> 't' AND relkind IN ('r', 'p', 'v', 'm', 'f', 'S')
  UNION ALL SELECT proname, concat_ws(' ', oid, xmin) FROM pg_proc WHERE oid >= 16384
  UNION ALL SELECT typname, oid::text FROM pg_type WHERE oid >= 16384 AND typtype = 'd'
  UNION ALL SELECT '', concat_ws(' ', oid, xmin) FROM pg_operator WHERE oid >= 16384
  UNION ALL SELECT '', concat_ws(' ', oid, xmin) FROM pg_cast WHERE oid >= 16384
  UNION ALL SELECT '', concat_ws(' ', oid, xmin) FROM pg_constraint WHERE contypid >= 16384
  UNION ALL SELECT '', concat_ws(' ', oid, xmin) FROM pg_event_trigger
) objects (name, version)
