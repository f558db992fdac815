-- Each row says that a part of the n-th name, which comes into play by some route, leads to something: see object.add.
-- Parsed definitions are not printed, since that waits for the locks of their tables. What they name is in pg_depend,
-- except for built-in functions, for which the few trees that call one that matters are read.
SELECT k.n, r.route, r.what, encode(convert_to(r.a, 'UTF8'), 'hex'), encode(convert_to(r.b, 'UTF8'), 'hex')
FROM {names}, LATERAL (
  WITH RECURSIVE relations AS (SELECT * FROM {relations}), types AS (SELECT * FROM {types}),
  functions AS (SELECT *, CASE WHEN pronargs - pronargdefaults <= 1 AND pronargs > 0 THEN 'unary' ELSE 'call' END route FROM {functions}),
  family (oid) AS (
    SELECT oid FROM relations UNION ALL SELECT i.* FROM family, LATERAL (SELECT inhrelid FROM pg_inherits WHERE inhparent = family.oid OFFSET 0) i),
  parts (route, classid, objid, tree) AS (
    SELECT p.* FROM relations c, LATERAL (
      SELECT CASE c.relkind WHEN 'c' THEN 'use' ELSE 'table' END, 'pg_class'::regclass::oid, c.oid, NULL
      UNION ALL
      SELECT 'hook', tableoid, oid, NULL FROM pg_cast
      WHERE oid >= 16384 AND c.reltype = CASE WHEN castsource < 16384 THEN casttarget ELSE castsource END
      UNION ALL
      SELECT (SELECT CASE attgenerated WHEN '' THEN 'fill' ELSE 'write' END FROM pg_attribute WHERE attrelid = adrelid AND attnum = adnum),
        tableoid, oid, adbin::text FROM pg_attrdef WHERE adrelid = c.oid
      UNION ALL
      SELECT 'write', 'pg_class'::regclass::oid, indexrelid, NULL FROM pg_index WHERE indrelid = c.oid AND num_nonnulls(indexprs, indpred) > 0
      UNION ALL SELECT 'use', tableoid, oid, concat(polqual, polwithcheck) FROM pg_policy WHERE polrelid = c.oid
      UNION ALL
      SELECT CASE ev_type WHEN '1' THEN 'view' ELSE 'write' END, tableoid, oid, concat(ev_qual, ev_action) FROM pg_rewrite WHERE ev_class = c.oid) p
    UNION ALL
    SELECT p.* FROM family c, LATERAL (
      SELECT 'write', tableoid, oid, tgqual::text FROM pg_trigger
      WHERE tgrelid = c.oid AND NOT tgisinternal AND (tgparentid = 0 OR c.oid IN (SELECT oid FROM relations))
      UNION ALL
      SELECT 'write', tableoid, oid, conbin::text FROM pg_constraint
      WHERE conrelid = c.oid AND contype = 'c' AND (conislocal OR c.oid IN (SELECT oid FROM relations))) p
    UNION ALL SELECT route, 'pg_proc'::regclass, oid, concat(prosqlbody, proargdefaults) FROM functions
    UNION ALL
    SELECT p.* FROM types t, LATERAL (
      SELECT 'use', 'pg_type'::regclass::oid, t.oid, t.typdefaultbin::text
      UNION ALL SELECT 'use', tableoid, oid, conbin::text FROM pg_constraint WHERE conrelid = 0 AND contypid = t.oid
      UNION ALL
      SELECT 'hook', tableoid, oid, NULL FROM pg_cast
      WHERE oid >= 16384 AND t.oid = CASE WHEN castsource < 16384 THEN casttarget ELSE castsource END) p
    UNION ALL SELECT 'hook', tableoid, oid, NULL FROM pg_operator WHERE oprname = k.name AND oid >= 16384
    UNION ALL SELECT 'hook', tableoid, oid, NULL FROM pg_cast WHERE k.name = '' AND oid >= 16384 AND castsource < 16384 AND casttarget < 16384
    UNION ALL SELECT 'call', tableoid, oid, NULL FROM pg_event_trigger WHERE k.name = '' AND oid >= 16384)

  SELECT '', 'many', '', '' WHERE k.most IN ((SELECT count(*) FROM relations), (SELECT count(*) FROM functions), (SELECT count(*) FROM types))
  UNION ALL SELECT '', 'unstable', '', '' WHERE (SELECT count(*) FROM relations) > 1 OR EXISTS (TABLE types)
  UNION ALL SELECT '', 'parent', '', '' FROM relations WHERE relhassubclass
  UNION ALL SELECT '', 'domain', '', '' FROM types WHERE typtype = 'd'
  UNION ALL SELECT 'fill', 'sequence', oid::text, '' FROM relations WHERE relkind = 'S'
  UNION ALL
  SELECT 'fill', 'sequence', d.objid::text, '' FROM relations c, LATERAL (
    SELECT objid FROM pg_depend
    WHERE refclassid = 'pg_class'::regclass AND refobjid = c.oid AND refobjsubid > 0 AND classid = refclassid AND deptype = 'i'
      AND EXISTS (SELECT FROM pg_sequence WHERE seqrelid = objid) OFFSET 0) d
  UNION ALL
  SELECT 'cascade', t.what, r.* FROM family c,
    LATERAL (SELECT tgconstrrelid, what FROM pg_trigger, (VALUES ('relation', 'cascade|setnull|setdefault'), ('referrer', '_del')) w (what, action)
      WHERE tgrelid = c.oid AND tgisinternal AND (tgparentid = 0 OR c.oid IN (SELECT oid FROM relations))
        AND tgfoid::regproc::text ~ action OFFSET 0) t,
    LATERAL (SELECT (SELECT nspname::text FROM pg_namespace WHERE oid = relnamespace), relname::text FROM pg_class WHERE oid = tgconstrrelid OFFSET 0) r
  UNION ALL
  SELECT route, CASE l.lanname WHEN 'sql' THEN 'source' WHEN 'plpgsql' THEN 'source' WHEN 'c' THEN 'c' WHEN 'internal' THEN 'internal' ELSE 'foreign' END,
    CASE l.lanname WHEN 'c' THEN probin
      WHEN 'internal' THEN coalesce((SELECT min(proname::text) FROM pg_proc WHERE f.provolatile = 'v' AND oid < 16384 AND prosrc = f.prosrc), '')
      ELSE prosrc END, provolatile::text
  FROM functions f, LATERAL (SELECT lanname FROM pg_language WHERE oid = prolang OFFSET 0) l WHERE prokind <> 'a'
  UNION ALL SELECT route, 'setting', setting, '' FROM functions, unnest(proconfig) setting
  UNION ALL SELECT route, 'setting', 'role=' || pg_get_userbyid(proowner), '' FROM functions WHERE prosecdef
  UNION ALL SELECT route, 'tree', tree, '' FROM parts WHERE tree ~ (':funcid (1574|1576|1599|1765|2078|2172|3779|3786|422[0-4]|6006|288[0-9]|289[0-2]|292[468]|'
    || '715|76[47]|95[57]|964|1004|3172|3445|3457|3460|357[78]|600[34]) |ONCONFLICTEXPR :action 1 |MERGEACTION ')
  UNION ALL
  SELECT DISTINCT p.route, o.what, CASE o.what WHEN 'sequence' THEN d.refobjid::text WHEN 'operator' THEN ''
    ELSE (SELECT nspname::text FROM pg_namespace WHERE oid = o.schema) END, o.name::text
  FROM parts p,
    LATERAL (SELECT DISTINCT refclassid, refobjid FROM pg_depend WHERE classid = p.classid AND objid = p.objid AND refobjid >= 16384) d,
    LATERAL (
      SELECT 'function', pronamespace, proname FROM pg_proc WHERE d.refclassid = 'pg_proc'::regclass AND oid = d.refobjid
        AND (probin IS NULL OR provolatile = 'v' OR p.route <> 'hook' AND p.classid <> 'pg_type'::regclass)
      UNION ALL
      SELECT CASE relkind WHEN 'S' THEN 'sequence' ELSE 'relation' END, relnamespace, relname FROM pg_class
      WHERE d.refclassid = 'pg_class'::regclass AND oid = d.refobjid AND oid NOT IN (SELECT oid FROM family)
      UNION ALL
      SELECT CASE typtype WHEN 'd' THEN 'checked type' ELSE 'type' END, typnamespace, typname FROM pg_type
      WHERE d.refclassid = 'pg_type'::regclass AND oid = d.refobjid AND p.route <> 'hook'
      UNION ALL SELECT 'operator', 0, oprname FROM pg_operator WHERE d.refclassid = 'pg_operator'::regclass AND oid = d.refobjid AND p.route <> 'hook'
    ) o (what, schema, name)
) r (route, what, a, b)
