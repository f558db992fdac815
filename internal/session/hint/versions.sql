-- The rows whose versions make up that of a name, for each Scope in turn.
SELECT part.* FROM {relations}, LATERAL (
  SELECT c.oid, relhassubclass::int::text::xid
  UNION ALL SELECT atttypid, xmin FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND (atttypid >= 16384 OR attidentity <> '')
  UNION ALL SELECT oid, xmin FROM pg_trigger WHERE tgrelid = c.oid
  UNION ALL SELECT oid, xmin FROM pg_rewrite WHERE ev_class = c.oid
  UNION ALL SELECT oid, xmin FROM pg_policy WHERE polrelid = c.oid
  UNION ALL SELECT oid, xmin FROM pg_attrdef WHERE adrelid = c.oid
  UNION ALL SELECT indexrelid, xmin FROM pg_index WHERE indrelid = c.oid AND num_nonnulls(indexprs, indpred) > 0
  UNION ALL SELECT oid, xmin FROM pg_constraint WHERE conrelid = c.oid AND contype = 'c') part;

SELECT oid, xmin FROM {functions};

SELECT part.* FROM {relations}, LATERAL (
  SELECT oid, xmin FROM pg_cast WHERE oid >= 16384 AND c.reltype IN (castsource, casttarget)
  UNION ALL
  SELECT t.oid, t.xmin FROM (
    WITH RECURSIVE tree (oid) AS (
      SELECT c.oid UNION ALL SELECT i.* FROM tree, LATERAL (SELECT inhrelid FROM pg_inherits WHERE inhparent = tree.oid OFFSET 0) i)
    SELECT oid FROM tree OFFSET 1 LIMIT 200) child,
  LATERAL (SELECT oid, xmin FROM pg_trigger WHERE tgrelid = child.oid AND tgparentid = 0 OFFSET 0) t
  WHERE c.relhassubclass) part
UNION ALL
SELECT part.* FROM {types}, LATERAL (
  SELECT t.oid, t.xmin
  UNION ALL SELECT oid, xmin FROM pg_constraint WHERE conrelid = 0 AND contypid = t.oid
  UNION ALL SELECT oid, xmin FROM pg_cast WHERE oid >= 16384 AND t.oid IN (castsource, casttarget)) part
UNION ALL SELECT oid, xmin FROM pg_operator WHERE oprname = k.name AND oid >= 16384
UNION ALL SELECT oid, xmin FROM pg_cast WHERE k.name = '' AND oid >= 16384 AND castsource < 16384 AND casttarget < 16384
UNION ALL SELECT oid, xmin FROM pg_event_trigger WHERE k.name = '' AND oid >= 16384
