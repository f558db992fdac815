-- Each row says: doing <kind> to <name> leads to <what> <value>. The last two are another kind and name,
-- a child table, a sequence's OID, a setting made for a while, a domain, source text, a language that cannot be
-- read, or a definition that cannot be read just now.

SELECT 'call', p.proname::text, CASE WHEN l.lanname IN ('sql', 'plpgsql') THEN 'source' ELSE 'language' END, p.prosrc
FROM pg_proc p JOIN pg_language l ON l.oid = p.prolang
WHERE p.oid >= 16384 AND l.lanname NOT IN ('c', 'internal') AND p.prosqlbody IS NULL;

-- Printing a parsed definition waits for the locks of the tables in it, which a migration may hold for hours.
WITH locked AS MATERIALIZED (
  SELECT d.classid, d.objid FROM pg_lock_status() l JOIN pg_depend d ON (refclassid, refobjid) = ('pg_class'::regclass, l.relation)
  WHERE l.mode = 'AccessExclusiveLock' AND l.database = (SELECT objid FROM pg_get_object_address('database', ARRAY[current_database()], '{}'))),
-- Built-in functions leave no dependencies, so definitions that call the stateful ones are read as text.
stateful (call) AS (
  SELECT ':funcid (' || string_agg(oid::text, '|') || ') ' FROM pg_proc
  WHERE proname IN ('set_config', 'setseed', 'pg_advisory_lock', 'pg_advisory_lock_shared',
                    'pg_try_advisory_lock', 'pg_try_advisory_lock_shared'))
SELECT o.kind, coalesce(o.function, c.relname, '')::text, CASE WHEN k.waits THEN 'locked' ELSE 'source' END,
  CASE WHEN k.waits THEN '' ELSE concat(CASE o.classid
    WHEN 'pg_proc'::regclass THEN pg_get_function_sqlbody(o.objid)
    WHEN 'pg_rewrite'::regclass THEN 'SELECT ' || pg_get_ruledef(o.objid)
    WHEN 'pg_trigger'::regclass THEN 'SELECT ' || substring(pg_get_triggerdef(o.objid) FROM ' WHEN (.*) EXECUTE FUNCTION ')
    ELSE 'SELECT ' || coalesce(o.source, pg_get_expr(o.tree, o.relid)) END) END
FROM stateful, LATERAL (
  SELECT tableoid, oid, 'call', proname, NULL::oid, NULL::pg_node_tree, NULL FROM pg_proc WHERE oid >= 16384 AND prosqlbody IS NOT NULL
  UNION ALL
  SELECT tableoid, oid, CASE ev_type WHEN '1' THEN 'use' ELSE 'write' END, NULL, ev_class, NULL, NULL FROM pg_rewrite
  WHERE oid >= 16384 AND concat(ev_qual, ev_action) ~ call
  UNION ALL SELECT tableoid, oid, 'fill', NULL, adrelid, adbin, NULL FROM pg_attrdef WHERE adbin::text ~ call
  UNION ALL SELECT tableoid, oid, 'write', NULL, tgrelid, NULL, NULL FROM pg_trigger WHERE tgqual::text ~ call
  UNION ALL SELECT tableoid, oid, 'use', NULL, polrelid, polqual, NULL FROM pg_policy WHERE polqual::text ~ call
  UNION ALL SELECT tableoid, oid, 'use', NULL, polrelid, polwithcheck, NULL FROM pg_policy WHERE polwithcheck::text ~ call
  UNION ALL
  SELECT tableoid, oid, CASE conrelid WHEN 0 THEN 'use' ELSE 'write' END, NULL, conrelid, conbin, NULL FROM pg_constraint
  WHERE conbin::text ~ call
  UNION ALL
  SELECT t.tableoid, t.oid, 'fill', NULL, attrelid, NULL, t.typdefault FROM pg_type t JOIN pg_attribute ON atttypid = t.oid
  WHERE typdefaultbin::text ~ call
) o (classid, objid, kind, function, relid, tree, source)
LEFT JOIN pg_class c ON c.oid = o.relid,
LATERAL (SELECT (o.classid, o.objid) IN (TABLE locked)) k (waits)
WHERE c.relkind IS DISTINCT FROM 'm';

-- With a schema for each tenant, one name stands for too many sequences to probe them all.
SELECT 'fill', relname::text, CASE WHEN count(*) > 4 THEN 'namesakes' ELSE 'sequence' END,
  unnest(CASE WHEN count(*) > 4 THEN '{0}' ELSE array_agg(oid::text) END)
FROM pg_class WHERE relkind = 'S' AND relpersistence <> 't' GROUP BY relname;

SELECT 'call', proname::text, 'setting', split_part(setting, '=', 1)
FROM pg_proc, unnest(proconfig) setting WHERE oid >= 16384 AND split_part(setting, '=', 1) LIKE '%.%';

SELECT 'use', typname::text, 'domain', '' FROM pg_type WHERE oid >= 16384 AND typtype = 'd' LIMIT 1;

-- Built-in functions under other names.
SELECT 'call', p.proname::text, 'source', 'SELECT ' || quote_ident(b.proname) || '(x)'
FROM pg_proc p JOIN pg_proc b USING (prosrc, prolang)
WHERE p.oid >= 16384 AND p.provolatile = 'v' AND b.oid < 16384 AND b.provolatile = 'v' AND p.prokind = 'f';

-- A function of one row can be written like a column.
SELECT 'use', p.proname::text, 'call', p.proname::text
FROM pg_proc p JOIN pg_type t ON t.oid = p.proargtypes[0]
WHERE p.oid >= 16384 AND p.pronargs - p.pronargdefaults <= 1 AND t.typtype IN ('c', 'p');

-- The parts of aggregates, and default arguments.
SELECT 'call', a.proname::text, 'call', p.proname::text
FROM pg_proc a
JOIN pg_depend d ON (d.classid, d.objid, d.refclassid) = (a.tableoid, a.oid, a.tableoid)
JOIN pg_proc p ON p.oid = d.refobjid
WHERE a.oid >= 16384;

SELECT 'call', '', 'call', p.proname::text FROM pg_event_trigger e JOIN pg_proc p ON p.oid = e.evtfoid;

-- No name in a statement need lead to these, so every statement does.
SELECT DISTINCT 'use', '', 'call', p.proname::text
FROM (
  SELECT oprcode::oid FROM pg_operator WHERE oid >= 16384
  UNION ALL SELECT castfunc FROM pg_cast WHERE oid >= 16384
  UNION ALL
  SELECT d.refobjid FROM pg_constraint k
  JOIN pg_depend d ON (d.classid, d.objid, d.refclassid) = (k.tableoid, k.oid, 'pg_proc'::regclass)
  WHERE k.contypid >= 16384
) f (oid)
JOIN pg_proc p USING (oid) JOIN pg_language l ON l.oid = p.prolang
WHERE p.oid >= 16384 AND l.lanname IN ('sql', 'plpgsql');

-- Functions that hang on a relation.
SELECT o.kind, c.relname::text, 'call', p.proname::text
FROM (
  SELECT tableoid, oid, 'write', tgrelid FROM pg_trigger WHERE NOT tgisinternal
  UNION ALL SELECT tableoid, oid, 'write', conrelid FROM pg_constraint WHERE contype = 'c'
  UNION ALL SELECT tableoid, oid, 'fill', adrelid FROM pg_attrdef
  UNION ALL
  SELECT t.tableoid, t.oid, 'fill', attrelid FROM pg_type t JOIN pg_attribute ON atttypid = t.oid WHERE typdefaultbin IS NOT NULL
  UNION ALL SELECT tableoid, oid, 'use', polrelid FROM pg_policy
  UNION ALL SELECT tableoid, oid, 'use', ev_class FROM pg_rewrite WHERE oid >= 16384
) o (classid, objid, kind, relid)
JOIN pg_depend d USING (classid, objid)
JOIN pg_proc p ON (p.tableoid, p.oid) = (d.refclassid, d.refobjid)
JOIN pg_class c ON c.oid = o.relid;

-- Relations that lead to others.
SELECT DISTINCT e.kind, a.relname::text, CASE b.relkind WHEN 'S' THEN 'fill' ELSE e.next END, b.relname::text
FROM (
  SELECT 'fill', f.adrelid, 'fill', d.refobjid
  FROM pg_attrdef f JOIN pg_depend d ON (d.classid, d.objid, d.refclassid) = (f.tableoid, f.oid, 'pg_class'::regclass)
  UNION ALL
  SELECT 'fill', d.refobjid, 'fill', d.objid
  FROM pg_sequence s JOIN pg_depend d ON (d.classid, d.objid, d.deptype) = ('pg_class'::regclass, s.seqrelid, 'i')
  UNION ALL
  SELECT 'fill', attrelid, 'fill', d.refobjid FROM pg_type t JOIN pg_attribute ON atttypid = t.oid
  JOIN pg_depend d ON (d.classid, d.objid, d.refclassid) = (t.tableoid, t.oid, 'pg_class'::regclass)
  WHERE typdefaultbin IS NOT NULL
  UNION ALL SELECT 'fill', inhrelid, 'fill', inhparent FROM pg_inherits
  UNION ALL SELECT 'write', inhparent, 'child', inhrelid FROM pg_inherits
  UNION ALL
  SELECT 'write', confrelid, 'write', conrelid FROM pg_constraint
  WHERE contype = 'f' AND (confupdtype NOT IN ('a', 'r') OR confdeltype NOT IN ('a', 'r'))
  UNION ALL
  SELECT CASE r.ev_type WHEN '1' THEN k.kind ELSE 'write' END, r.ev_class, k.kind, d.refobjid
  FROM pg_rewrite r JOIN pg_depend d ON (d.classid, d.objid, d.refclassid) = (r.tableoid, r.oid, 'pg_class'::regclass),
    (VALUES ('use'), ('write'), ('fill')) k (kind)
  WHERE r.oid >= 16384
) e (kind, source, next, target)
JOIN pg_class a ON a.oid = e.source
JOIN pg_class b ON b.oid = e.target
WHERE a.oid <> b.oid
