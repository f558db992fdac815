-- Everything about the table named by $1 that decides whether and how inserts
-- merge, as one JSON value. Every list is ordered, so that equal facts give
-- equal text. It is null if there is no such table. No row comes back if DDL has
-- just given the name another table, since to_regclass ignores the snapshot.
WITH RECURSIVE target AS (
  SELECT c.*, coalesce(pg_catalog.pg_partition_root(c.oid)::oid, c.oid) AS root
  FROM pg_catalog.pg_class c WHERE c.oid = pg_catalog.to_regclass($1)
), tree(oid) AS (
  SELECT oid FROM target
  UNION ALL
  SELECT i.inhrelid FROM tree JOIN pg_catalog.pg_inherits i ON i.inhparent = tree.oid
  WHERE (SELECT relkind FROM target) = 'p'
), members AS (
  SELECT ARRAY(SELECT oid FROM tree ORDER BY oid) AS oids
), columns AS (
  SELECT a.*, d.oid AS default_oid, d.adbin
  FROM pg_catalog.pg_attribute a
  LEFT JOIN pg_catalog.pg_attrdef d ON d.adrelid = a.attrelid AND d.adnum = a.attnum
  WHERE a.attrelid = (SELECT oid FROM target) AND a.attnum > 0 AND NOT a.attisdropped
), constraints AS (
  SELECT k.*, ARRAY(
    SELECT (SELECT attname FROM pg_catalog.pg_attribute WHERE attrelid = k.conrelid AND attnum = n)
    FROM pg_catalog.unnest(k.conkey) n) AS names
  FROM pg_catalog.pg_constraint k WHERE k.conrelid = ANY ((SELECT oids FROM members)::oid[])
), indexes AS (
  SELECT * FROM pg_catalog.pg_index WHERE indrelid = ANY ((SELECT oids FROM members)::oid[])
), expressions(place, attnum, tree, text) AS (
  -- Those with an attnum run only when that column takes its default.
  SELECT 'the default of column ' || attname, CASE WHEN attgenerated = '' THEN attnum END, adbin::text,
         pg_catalog.pg_get_expr(adbin, attrelid)
  FROM columns WHERE adbin IS NOT NULL
  UNION ALL
  SELECT 'the default of domain ' || t.typname, c.attnum, t.typdefaultbin::text, t.typdefault
  FROM columns c JOIN pg_catalog.pg_type t ON t.oid = c.atttypid WHERE c.adbin IS NULL AND t.typdefaultbin IS NOT NULL
  UNION ALL
  SELECT 'a generated column of a partition', NULL, d.adbin::text, ''
  FROM pg_catalog.pg_attrdef d JOIN pg_catalog.pg_attribute a ON a.attrelid = d.adrelid AND a.attnum = d.adnum
  WHERE d.adrelid = ANY ((SELECT oids FROM members)::oid[]) AND d.adrelid <> (SELECT oid FROM target) AND a.attgenerated <> ''
  UNION ALL
  SELECT 'constraint ' || conname, NULL, conbin::text, '' FROM constraints WHERE conbin IS NOT NULL
  UNION ALL
  SELECT 'index ' || indexrelid::regclass::text, NULL, pg_catalog.concat(indexprs::text, indpred::text), ''
  FROM indexes WHERE indexprs IS NOT NULL OR indpred IS NOT NULL
  UNION ALL
  SELECT 'the partition key', NULL, partexprs::text, '' FROM pg_catalog.pg_partitioned_table
  WHERE partrelid = ANY ((SELECT oids FROM members)::oid[]) AND partexprs IS NOT NULL
  UNION ALL
  SELECT 'policy ' || polname, NULL, pg_catalog.concat(polqual::text, polwithcheck::text),
         pg_catalog.concat(pg_catalog.pg_get_expr(polqual, polrelid), pg_catalog.pg_get_expr(polwithcheck, polrelid))
  FROM pg_catalog.pg_policy
  WHERE polrelid = (SELECT oid FROM target) AND polcmd <> 'd' AND pg_catalog.row_security_active(polrelid)
), obstacles(text) AS (
  SELECT relname || CASE WHEN relpersistence = 't' THEN ' is temporary' WHEN relhasrules AND relkind <> 'v' THEN ' has a rule'
                         ELSE ' is a view or foreign table' END
  FROM pg_catalog.pg_class c WHERE oid = ANY ((SELECT oids FROM members)::oid[])
    AND (relkind NOT IN ('r', 'p') OR relpersistence = 't'
         OR relhasrules AND EXISTS (SELECT FROM pg_catalog.pg_rewrite WHERE ev_class = c.oid))
  UNION ALL
  -- Triggers on INSERT. Those on UPDATE alone matter only to upserts.
  SELECT tgrelid::regclass::text || ' has trigger ' || tgname FROM pg_catalog.pg_trigger
  WHERE tgrelid = ANY ((SELECT oids FROM members)::oid[]) AND NOT tgisinternal AND tgenabled <> 'D' AND tgtype & 4 <> 0
  UNION ALL
  SELECT 'constraint ' || conname || ' is deferrable' FROM constraints WHERE condeferrable AND contype IN ('p', 'u', 'x')
  UNION ALL
  SELECT 'a partition''s own foreign key ' || conname || ' points back at the table' FROM constraints, target
  WHERE contype = 'f' AND conparentid = 0 AND conrelid <> target.oid AND pg_catalog.pg_partition_root(confrelid) = root
  UNION ALL
  SELECT 'transactions are SERIALIZABLE' WHERE pg_catalog.current_setting('transaction_isolation') = 'serializable'
  UNION ALL
  SELECT 'array_nulls is off' WHERE pg_catalog.current_setting('array_nulls') = 'off'
  UNION ALL
  SELECT 'transform_null_equals is on' WHERE pg_catalog.current_setting('transform_null_equals') = 'on'
), update_obstacles(text) AS (
  SELECT tgrelid::regclass::text || ' has trigger ' || tgname FROM pg_catalog.pg_trigger
  WHERE tgrelid = ANY ((SELECT oids FROM members)::oid[]) AND NOT tgisinternal AND tgenabled <> 'D' AND tgtype & 16 <> 0
  UNION ALL
  -- A later row of the batch could repair an earlier one before the check.
  SELECT 'foreign key ' || conname || ' is deferred' FROM constraints WHERE contype = 'f' AND condeferred
)
SELECT pg_catalog.json_build_object(
  'oid', t.oid::int8,
  'name', t.relname,
  'schema', (SELECT nspname FROM pg_catalog.pg_namespace WHERE oid = t.relnamespace),
  'partitioned', t.relkind = 'p',
  'oneSnapshot', pg_catalog.current_setting('transaction_isolation') = 'repeatable read',
  'rowSecurity', pg_catalog.row_security_active(t.oid),
  'hasRowSecurity', t.relrowsecurity,
  'policyRoles', ARRAY(
    SELECT pg_catalog.json_build_object('oid', r::int8, 'held', pg_catalog.pg_has_role(r, 'USAGE'))
    FROM pg_catalog.pg_policy, pg_catalog.unnest(polroles) r
    WHERE polrelid = t.oid AND r <> 0 AND pg_catalog.row_security_active(t.oid) GROUP BY r ORDER BY r),
  'columnGrants', EXISTS (SELECT FROM columns WHERE attacl IS NOT NULL),
  'deferred', EXISTS (SELECT FROM constraints WHERE condeferred),
  'partition', t.relispartition,
  'readable', pg_catalog.has_table_privilege(t.oid, 'SELECT') AND NOT pg_catalog.row_security_active(t.oid),
  'members', (SELECT oids::int8[] FROM members),
  'obstacles', ARRAY(SELECT text FROM obstacles ORDER BY 1),
  'updateObstacles', ARRAY(SELECT text FROM update_obstacles ORDER BY 1),
  'columns', ARRAY(
    SELECT pg_catalog.json_build_object(
      'name', attname, 'number', attnum, 'type', atttypid::int8, 'modifier', atttypmod, 'collation', attcollation::int8,
      'typeSQL', pg_catalog.format_type(atttypid, atttypmod), 'notNull', attnotnull, 'identity', attidentity, 'generated', attgenerated <> '',
      'insertable', pg_catalog.has_column_privilege(attrelid, attnum, 'INSERT'),
      'referenced', EXISTS (
        SELECT FROM pg_catalog.pg_trigger g JOIN pg_catalog.pg_constraint k ON k.oid = g.tgconstraint
        JOIN pg_catalog.pg_attribute a ON a.attrelid = k.confrelid AND a.attnum = ANY (k.confkey)
        WHERE g.tgrelid = ANY ((SELECT oids FROM members)::oid[]) AND k.confrelid = g.tgrelid
          AND (a.attname = c.attname OR a.attgenerated <> '')),
      'sequences', ARRAY(
        SELECT pg_catalog.json_build_object(
          'oid', seqrelid::int8,
          'cache', seqcache, 'values', pg_catalog.abs((seqmax::float8 - seqmin::float8) / seqincrement),
          'drawable', pg_catalog.has_sequence_privilege(seqrelid, 'USAGE, UPDATE'),
          'readable', pg_catalog.has_sequence_privilege(seqrelid, 'USAGE, SELECT'))
        FROM pg_catalog.pg_sequence WHERE seqrelid = ANY (ARRAY(
          SELECT refobjid FROM pg_catalog.pg_depend
          WHERE classid = 'pg_catalog.pg_attrdef'::regclass AND objid = default_oid
            AND refclassid = 'pg_catalog.pg_class'::regclass
          UNION ALL
          SELECT objid FROM pg_catalog.pg_depend
          WHERE c.attidentity <> '' AND refclassid = 'pg_catalog.pg_class'::regclass
            AND (refobjid, refobjsubid) IN (
              SELECT attrelid, attnum FROM pg_catalog.pg_attribute WHERE attrelid IN (t.oid, t.root) AND attname = c.attname)
            AND classid = 'pg_catalog.pg_class'::regclass AND deptype = 'i'))
        ORDER BY seqrelid))
    FROM columns c ORDER BY attnum),
  'expressions', ARRAY(
    SELECT pg_catalog.json_build_object(
      'place', place, 'column', attnum, 'text', text,
      'subquery', tree LIKE '%{SUBLINK %', 'clock', tree ~ '[{](SQLVALUEFUNCTION|COERCEVIAIO) ',
      'lazy', tree ~ '[{](CASEEXPR|COALESCEEXPR|BOOLEXPR) ',
      'casts', ARRAY(SELECT m[1]::int8 FROM pg_catalog.regexp_matches(tree, ':(?:resulttype|(?:consttype|typid)(?= [0-9]{5})) ([0-9]+)', 'g') m),
      'calls', ARRAY(SELECT m[1]::int8 FROM pg_catalog.regexp_matches(tree, ':(?:op)?funcid ([1-9][0-9]*)', 'g') m))
    FROM expressions ORDER BY place, attnum, tree),
  'checks', ARRAY(
    SELECT pg_catalog.pg_get_expr(conbin, conrelid) FROM constraints WHERE contype = 'c' AND conrelid = t.oid ORDER BY oid),
  'keys', ARRAY(
    SELECT pg_catalog.json_build_object(
      'constraint', (SELECT conname FROM constraints WHERE conindid = indexrelid AND contype IN ('p', 'u', 'x')),
      'plain', indisunique AND indisvalid AND indexprs IS NULL AND indpred IS NULL AND NOT EXISTS (
        SELECT FROM pg_catalog.generate_series(0, indnkeyatts - 1) i
        WHERE NOT (SELECT opcdefault FROM pg_catalog.pg_opclass WHERE oid = indclass[i])
           OR indcollation[i] <> (SELECT attcollation FROM pg_catalog.pg_attribute WHERE attrelid = indrelid AND attnum = indkey[i])),
      'columns', ARRAY(
        SELECT attname FROM pg_catalog.pg_attribute WHERE attrelid = indrelid AND attnum > 0
          AND (attnum = ANY ((indkey::int2[])[:indnkeyatts - 1]) OR indexprs::text ~ (':varattno (0|' || attnum || ') '))
        ORDER BY attnum))
    FROM indexes WHERE indisunique OR indisexclusion ORDER BY indexrelid),
  'foreignKeys', ARRAY(
    SELECT pg_catalog.json_build_object(
      'name', conname, 'columns', names, 'parent', p.oid::int8,
      'parentSQL', pg_catalog.format('%s%s.%I', CASE WHEN p.relkind = 'r' THEN 'ONLY ' END, p.relnamespace::regnamespace, p.relname),
      'parentColumns', ARRAY(
        SELECT (SELECT attname FROM pg_catalog.pg_attribute WHERE attrelid = p.oid AND attnum = n)
        FROM pg_catalog.unnest(confkey) n),
      'self', coalesce(pg_catalog.pg_partition_root(p.oid)::oid, p.oid) = t.root,
      'readable', pg_catalog.has_table_privilege(p.oid, 'SELECT') AND NOT pg_catalog.row_security_active(p.oid)
                  AND pg_catalog.has_schema_privilege(p.relnamespace, 'USAGE'),
      'lockable', pg_catalog.has_table_privilege(p.oid, 'UPDATE'))
    FROM constraints k JOIN pg_catalog.pg_class p ON p.oid = k.confrelid
    WHERE contype = 'f' AND conrelid = t.oid AND conparentid NOT IN (SELECT oid FROM constraints) ORDER BY k.oid))
FROM target t
UNION ALL
SELECT 'null' WHERE pg_catalog.to_regclass($1) IS NULL
