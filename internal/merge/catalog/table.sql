-- Everything about the table whose name or OID is $1 that decides whether and how inserts
-- merge, as one JSON value. Every list is ordered, so that equal facts give
-- equal text. It is null if there is no such table. No row comes back if DDL has
-- just given the name another table, since to_regclass ignores the snapshot.
--
-- The catalogs' statistics say little about a table with thousands of partitions,
-- so there are no joins to misplan: only look-ups by a key, or by an array of keys.
-- No partition is locked. Nor is a table that has a zero before its OID, since its expressions are then not printed.
WITH RECURSIVE named AS (
  SELECT CASE WHEN name ~ '^[0-9]' THEN pg_catalog.int8in(pg_catalog.textout(name))::oid ELSE {{relation of name}} END AS oid, name !~ '^0' AS printed FROM (SELECT $1 OFFSET 0) asked(name)
), target AS (
  SELECT oid, relname, relnamespace, relkind, relrowsecurity, relispartition, relhassubclass,
         coalesce(pg_catalog.pg_partition_root(oid)::oid, oid) AS root, pg_catalog.row_security_active(oid) AS secured
  FROM pg_catalog.pg_class WHERE oid = (SELECT oid FROM named)
), own_constraints AS (
  -- Without the copies that a foreign key has for its parent's partitions. Older servers lack the two flags.
  SELECT oid, conname, contype, conrelid, confrelid, conkey, confkey, conbin, conppeqop = conffeqop AND NOT {{casts its key}} AS alike, pg_catalog.to_jsonb(k) @> '{"conperiod": true}' AS period
  FROM pg_catalog.pg_constraint k
  WHERE conrelid = (SELECT oid FROM target) AND contype IN ('c', 'f')
    AND CASE WHEN conrelid = (SELECT conrelid FROM pg_catalog.pg_constraint WHERE oid = k.conparentid) THEN false
             ELSE NOT pg_catalog.to_jsonb(k) @> '{"conenforced": false}' END
), levels(top, oids) AS (
  -- The partition trees of the table and of its foreign keys' parents, a level at a time.
  SELECT oid, ARRAY[oid] FROM (SELECT oid FROM target UNION SELECT confrelid FROM own_constraints WHERE contype = 'f') tops
  UNION ALL
  SELECT top, ARRAY(
    SELECT inhrelid FROM pg_catalog.pg_inherits
    WHERE inhparent = ANY (ARRAY(SELECT oid FROM pg_catalog.pg_class WHERE oid = ANY (oids) AND relkind = 'p')))
  FROM levels WHERE oids <> '{}'
), members AS (
  SELECT ARRAY(SELECT pg_catalog.unnest(oids) FROM levels WHERE top = (SELECT oid FROM target) ORDER BY 1) AS oids
), lineage(oid) AS (
  -- A row must also fit the partition keys above the table.
  SELECT oid FROM target WHERE relispartition
  UNION ALL
  SELECT (SELECT inhparent FROM pg_catalog.pg_inherits WHERE inhrelid = lineage.oid) FROM lineage
  WHERE (SELECT relispartition FROM pg_catalog.pg_class WHERE oid = lineage.oid)
), partition_keys AS (
  SELECT partexprs, partclass, partstrat FROM pg_catalog.pg_partitioned_table
  WHERE partrelid = ANY ((SELECT oids FROM members) || ARRAY(SELECT oid FROM lineage))
), columns AS (
  SELECT attrelid, attname, attnum, atttypid, atttypmod, attcollation, attnotnull, attidentity, attgenerated, attacl,
    (SELECT adbin FROM pg_catalog.pg_attrdef WHERE adrelid = attrelid AND adnum = attnum),
    ARRAY(
      SELECT refobjid FROM pg_catalog.pg_depend
      WHERE classid = 'pg_catalog.pg_attrdef'::regclass AND refclassid = 'pg_catalog.pg_class'::regclass
        AND objid = (SELECT oid FROM pg_catalog.pg_attrdef WHERE adrelid = attrelid AND adnum = attnum)
      UNION ALL
      SELECT pg_catalog.unnest(ARRAY(
        SELECT objid FROM pg_catalog.pg_depend
        WHERE refclassid = 'pg_catalog.pg_class'::regclass AND refobjid = owner.attrelid AND refobjsubid = owner.attnum
          AND classid = 'pg_catalog.pg_class'::regclass AND deptype = 'i'))
      FROM pg_catalog.pg_attribute owner
      WHERE a.attidentity <> '' AND owner.attrelid IN (a.attrelid, (SELECT root FROM target)) AND owner.attname = a.attname) AS draws
  FROM pg_catalog.pg_attribute a WHERE attrelid = (SELECT oid FROM target) AND attnum > 0 AND NOT attisdropped
), constraints AS (
  SELECT conname, contype, conrelid, confrelid, conindid, conexclop || conpfeqop AS operators, conparentid, coninhcount, condeferrable, condeferred, conbin, conkey, confkey,
         oid, conrelid = (SELECT oid FROM target) AS own
  FROM pg_catalog.pg_constraint WHERE conrelid = ANY ((SELECT oids FROM members)::oid[]) AND contype <> 'n'
), parent_levels(oids) AS (
  SELECT ARRAY(SELECT DISTINCT confrelid FROM constraints WHERE contype = 'f')
  UNION ALL
  SELECT ARRAY(
    SELECT inhrelid FROM pg_catalog.pg_inherits
    WHERE inhparent = ANY (ARRAY(SELECT oid FROM pg_catalog.pg_class WHERE oid = ANY (oids) AND relkind = 'p')))
  FROM parent_levels WHERE oids <> '{}'
), parents AS (
  -- The other tables that the tests of any member's foreign keys read.
  SELECT ARRAY(SELECT pg_catalog.unnest(oids) FROM parent_levels EXCEPT SELECT pg_catalog.unnest(oids) FROM members) AS oids
), parent_keys(owner, tree, classes) AS (
  SELECT indrelid, pg_catalog.concat(indexprs::text, indpred::text), indclass FROM pg_catalog.pg_index WHERE indrelid = ANY ((SELECT oids FROM parents)::oid[])
  UNION ALL
  SELECT partrelid, partexprs::text, partclass FROM pg_catalog.pg_partitioned_table WHERE partrelid = ANY ((SELECT oids FROM parents)::oid[])
), planned(owner, tree) AS (
  SELECT owner, tree FROM parent_keys
  UNION ALL
  SELECT conrelid, conbin::text FROM pg_catalog.pg_constraint WHERE conrelid = ANY ((SELECT oids FROM parents)::oid[]) AND contype = 'c'
  UNION ALL
  SELECT stxrelid, stxexprs::text FROM pg_catalog.pg_statistic_ext WHERE stxrelid = ANY ((SELECT oids FROM parents) || (SELECT oids FROM members))
), indexes AS (
  -- Without the copies that an index has in each partition.
  SELECT *, indrelid = (SELECT oid FROM target) AS own FROM pg_catalog.pg_index
  WHERE indrelid = ANY ((SELECT oids FROM members)::oid[]) AND ({{index matters}})
    AND (indrelid = (SELECT oid FROM target) OR NOT (SELECT relispartition FROM pg_catalog.pg_class WHERE oid = indexrelid))
), operator_classes AS (
  -- Those of the indexes and partition keys that are not built in.
  SELECT ARRAY(
    SELECT c FROM (SELECT indclass FROM indexes UNION ALL SELECT partclass FROM partition_keys) k, pg_catalog.unnest(indclass) c WHERE c >= 16384) AS oids
), triggers AS (
  SELECT tgrelid, tgname, tgfoid, tgqual, tgtype, tgconstraint, tgnewtable, tgoldtable, NOT tgisinternal AND tgenabled <> 'D' AS users
  FROM pg_catalog.pg_trigger WHERE tgrelid = ANY ((SELECT oids FROM members)::oid[])
), referenced AS (
  -- The columns to which foreign keys point. A null stands for a generated one, which may depend on any.
  SELECT ARRAY(SELECT DISTINCT pg_catalog.unnest((
    SELECT ARRAY(SELECT CASE WHEN attgenerated = '' THEN attname END FROM pg_catalog.pg_attribute WHERE attrelid = confrelid AND attnum = ANY (confkey))
    FROM pg_catalog.pg_constraint WHERE oid = tgconstraint AND confrelid = tgrelid)) FROM triggers) AS names
), related AS (
  SELECT ARRAY(
    SELECT seqrelid FROM pg_catalog.pg_sequence WHERE seqrelid = ANY (ARRAY(SELECT pg_catalog.unnest(draws) FROM columns))
    UNION SELECT oid FROM lineage WHERE oid <> (SELECT oid FROM target)
    UNION SELECT pg_catalog.unnest(oids) FROM parents ORDER BY 1) AS oids
), expressions(place, attnum, tree, text) AS (
  -- Those with an attnum run only when that column takes its default. Printing with a relation waits for its lock.
  SELECT CASE WHEN attgenerated = '' THEN 'the default of column ' ELSE 'generated column ' END || attname,
         CASE WHEN attgenerated = '' THEN attnum END, adbin::text,
         pg_catalog.pg_get_expr(adbin, CASE WHEN attgenerated = '' THEN 0 ELSE {{printed}} END)
  FROM columns WHERE adbin IS NOT NULL
  UNION ALL
  SELECT 'the default of domain ' || typname, attnum, typdefaultbin::text, pg_catalog.pg_get_expr(typdefaultbin, 0)
  FROM columns, LATERAL (SELECT typname, typdefaultbin FROM pg_catalog.pg_type WHERE oid = atttypid OFFSET 0) t
  WHERE adbin IS NULL AND typdefaultbin IS NOT NULL
  UNION ALL
  SELECT DISTINCT 'a generated column of a partition', NULL::int2, adbin::text, '' FROM pg_catalog.pg_attrdef
  WHERE adrelid = ANY ((SELECT oids FROM members)::oid[]) AND adrelid <> (SELECT oid FROM target)
    AND (SELECT attgenerated <> '' FROM pg_catalog.pg_attribute WHERE attrelid = adrelid AND attnum = adnum)
  UNION ALL
  SELECT 'constraint ' || conname, NULL, conbin::text, pg_catalog.pg_get_expr(conbin, {{printed}}) FROM own_constraints WHERE contype = 'c'
  UNION ALL
  SELECT 'constraint ' || conname, NULL, conbin::text, '' FROM constraints WHERE conbin IS NOT NULL AND NOT own AND coninhcount = 0
  UNION ALL
  SELECT 'index ' || (SELECT relname FROM pg_catalog.pg_class WHERE oid = indexrelid), NULL, pg_catalog.concat(indexprs::text, indpred::text), ''
  FROM indexes WHERE indexprs IS NOT NULL OR indpred IS NOT NULL
  UNION ALL
  SELECT DISTINCT 'the partition key', NULL::int2, partexprs::text, '' FROM partition_keys WHERE partexprs IS NOT NULL
  UNION ALL
  SELECT 'policy ' || polname, NULL, pg_catalog.concat(polqual::text, polwithcheck::text),
         pg_catalog.concat(pg_catalog.pg_get_expr(polqual, {{printed}}), pg_catalog.pg_get_expr(polwithcheck, {{printed}}))
  FROM pg_catalog.pg_policy WHERE polrelid = (SELECT oid FROM target WHERE secured) AND polcmd <> 'd'
), obstacles(text) AS (
  SELECT pg_catalog.min(relname::text) || cause FROM (
    SELECT relname, CASE
      WHEN relpersistence = 't' THEN ' is temporary' WHEN relkind NOT IN ('r', 'p') THEN ' is a view or foreign table'
      WHEN relhasrules AND EXISTS (SELECT FROM pg_catalog.pg_rewrite WHERE ev_class = c.oid) THEN ' has a rule' END AS cause
    FROM pg_catalog.pg_class c WHERE oid = ANY ((SELECT oids FROM members)::oid[])) causes
  WHERE cause IS NOT NULL GROUP BY cause
  UNION ALL
  SELECT 'constraint ' || pg_catalog.min(conname::text) || ' is deferrable' FROM constraints WHERE condeferrable AND contype IN ('p', 'u', 'x')
  UNION ALL
  SELECT 'a partition''s own foreign key ' || pg_catalog.min(conname::text) || ' points back at the table' FROM constraints
  WHERE contype = 'f' AND conparentid = 0 AND NOT own AND pg_catalog.pg_partition_root(confrelid) = (SELECT root FROM target)
  UNION ALL
  SELECT 'foreign key ' || conname || ' has a PERIOD and points back at the table' FROM own_constraints
  WHERE period AND coalesce(pg_catalog.pg_partition_root(confrelid)::oid, confrelid) = (SELECT root FROM target)
  UNION ALL
  -- The keys that foreignKeys leaves out must not compare a local time with an absolute one.
  SELECT 'foreign key ' || pg_catalog.min(conname::text) || ' compares times of different types' FROM constraints k
  WHERE contype = 'f' AND (NOT own AND conparentid = 0 OR oid = ANY (ARRAY(SELECT oid FROM own_constraints WHERE period))) AND ({{casts its key}} OR EXISTS (
    SELECT FROM pg_catalog.pg_operator o WHERE o.oid = ANY (operators) AND (SELECT provolatile <> 'i' FROM pg_catalog.pg_proc WHERE oid = oprcode)))
  UNION ALL
  -- No expression shows what an operator class or a constraint's operators call.
  SELECT 'a key compares values with function ' || pg_catalog.min(proname::text) FROM pg_catalog.pg_proc
  WHERE oid = ANY (ARRAY(
      SELECT oprcode::oid FROM pg_catalog.pg_operator WHERE oid = ANY (ARRAY(SELECT pg_catalog.unnest(operators) FROM constraints))
      UNION ALL
      SELECT amproc::oid FROM pg_catalog.pg_amproc WHERE amprocfamily = ANY (ARRAY(
        SELECT opcfamily FROM pg_catalog.pg_opclass WHERE oid = ANY (
          (SELECT oids FROM operator_classes) || ARRAY(SELECT c FROM parent_keys, pg_catalog.unnest(classes) c WHERE c >= 16384))))))
    AND oid >= 16384 AND NOT (SELECT lanname IN ('c', 'internal') FROM pg_catalog.pg_language WHERE oid = prolang)
  UNION ALL
  {{unknown columns}}
  UNION ALL
  VALUES (CASE WHEN pg_catalog.current_setting('default_transaction_isolation') = 'serializable' THEN 'transactions are SERIALIZABLE' END),
         (CASE WHEN pg_catalog.current_setting('array_nulls') = 'off' THEN 'array_nulls is off' END),
         (CASE WHEN pg_catalog.current_setting('transform_null_equals') = 'on' THEN 'transform_null_equals is on' END)
), keys AS (
  SELECT pg_catalog.min(indexrelid) AS oid, name, exact, whole, indisexclusion, indnullsnotdistinct, pg_catalog.min(tree) AS tree, columns FROM (
    SELECT indexrelid, indisexclusion, indnullsnotdistinct,
      CASE WHEN own THEN (
        SELECT conname FROM pg_catalog.pg_constraint WHERE conrelid = indrelid AND conindid = indexrelid AND contype IN ('p', 'u', 'x')) END AS name,
      own AND NOT indisexclusion AND indisvalid AND indexprs IS NULL AND NOT EXISTS (
        SELECT FROM pg_catalog.generate_series(0, indnkeyatts - 1) i
        WHERE NOT ( -- another type's default class may serve the column too, as that of char does for text
          SELECT opcdefault AND ((SELECT typtype = 'p' FROM pg_catalog.pg_type WHERE oid = opcintype) OR opcintype = (
            SELECT CASE WHEN base = 'pg_catalog.varchar'::regtype THEN 'pg_catalog.text'::regtype::oid ELSE base END FROM (
              SELECT CASE WHEN typtype = 'd' THEN typbasetype ELSE oid END FROM pg_catalog.pg_type
              WHERE oid = (SELECT atttypid FROM pg_catalog.pg_attribute WHERE attrelid = indrelid AND attnum = indkey[i])) own(base)))
          FROM pg_catalog.pg_opclass WHERE oid = indclass[i])
           OR indcollation[i] <> (SELECT attcollation FROM pg_catalog.pg_attribute WHERE attrelid = indrelid AND attnum = indkey[i])) AS exact,
      indpred IS NULL AS whole, indexprs::text AS tree,
      ARRAY(
        SELECT attname FROM pg_catalog.pg_attribute WHERE attrelid = indrelid AND attnum > 0 AND NOT attisdropped
          AND (attnum = ANY ((indkey::int2[])[:indnkeyatts - 1]) OR indexprs::text ~ pg_catalog.concat(':varattno (0|', attnum, ') '))
        ORDER BY pg_catalog.array_position(indkey::int2[], attnum), attnum) AS columns
    FROM indexes WHERE indisunique OR indisexclusion) k
  GROUP BY name, exact, whole, indisexclusion, indnullsnotdistinct, tree IS NULL, columns
)
SELECT pg_catalog.json_build_object(
  'oid', t.oid::int8,
  'major', pg_catalog.current_setting('server_version_num')::int / 10000,
  'name', t.relname,
  'schema', (SELECT nspname FROM pg_catalog.pg_namespace WHERE oid = t.relnamespace),
  'version', (SELECT {{version of r}} FROM (SELECT t.oid || (SELECT oids FROM members) || (SELECT oids FROM related) AS r OFFSET 0) relations),
  'partitioned', t.relkind = 'p',
  'runsQueries', pg_catalog.has_function_privilege('pg_catalog.query_to_xml(pg_catalog.text, boolean, boolean, pg_catalog.text)', 'EXECUTE'),
  'oneSnapshot', pg_catalog.current_setting('default_transaction_isolation') = 'repeatable read',
  'rowSecurity', t.secured,
  'hasRowSecurity', t.relrowsecurity,
  'policyRoles', ARRAY(
    SELECT pg_catalog.json_build_object('oid', r::int8, 'held', pg_catalog.pg_has_role(r, 'USAGE'))
    FROM (SELECT DISTINCT pg_catalog.unnest(polroles) AS r FROM pg_catalog.pg_policy WHERE polrelid = t.oid AND t.secured) roles
    WHERE r <> 0 ORDER BY r),
  'columnGrants', EXISTS (SELECT FROM columns WHERE attacl IS NOT NULL),
  'deferred', EXISTS (SELECT FROM constraints WHERE condeferred),
  'meetsUnlogged', EXISTS (SELECT FROM pg_catalog.pg_class WHERE oid = ANY ((SELECT oids FROM members) || ARRAY(SELECT pg_catalog.unnest(draws) FROM columns)) AND relpersistence = 'u'),
  'unlogged', EXISTS (SELECT FROM pg_catalog.pg_class WHERE oid = ANY ((SELECT oids FROM members)::oid[]) AND relpersistence <> 'p'),
  'decodable', {{decodable}},
  'partition', t.relispartition,
  'hasChildren', t.relkind = 'r' AND t.relhassubclass,
  'readable', pg_catalog.has_table_privilege(t.oid, 'SELECT') AND NOT t.secured,
  'timescale', EXISTS (SELECT FROM pg_catalog.pg_extension WHERE extname = 'timescaledb'),
  'extensions', ARRAY(
    SELECT extname FROM pg_catalog.pg_extension WHERE oid = ANY (ARRAY(
      SELECT refobjid FROM pg_catalog.pg_depend
      WHERE classid = 'pg_catalog.pg_opclass'::regclass AND objid = ANY ((SELECT oids FROM operator_classes)::oid[]) AND deptype = 'e'
      UNION ALL
      SELECT refobjid FROM pg_catalog.pg_depend
      WHERE classid = 'pg_catalog.pg_am'::regclass AND deptype = 'e'
        AND objid = ANY (ARRAY(SELECT relam FROM pg_catalog.pg_class WHERE oid = ANY ((SELECT oids FROM members)::oid[]) AND relam >= 16384))))
    ORDER BY extname),
  'casts', {{casts}},
  'unlistedKeys', EXISTS (SELECT FROM own_constraints WHERE contype = 'f' AND period) OR EXISTS (SELECT FROM constraints WHERE contype = 'f' AND NOT own AND conparentid = 0),
  'scatters', EXISTS (
    SELECT FROM partition_keys WHERE partstrat <> 'r'
      OR (SELECT opcintype FROM pg_catalog.pg_opclass WHERE oid = partclass[0]) <> ALL ('{date,timestamp,timestamptz}'::regtype[]::oid[])),
  'partitionColumn', (SELECT partattrs[0] FROM pg_catalog.pg_partitioned_table WHERE partrelid = t.oid),
  'members', (SELECT oids::int8[] FROM members),
  'nameable', pg_catalog.has_schema_privilege(t.relnamespace, 'USAGE'),
  'partitionsSQL', ARRAY(
    SELECT pg_catalog.format('%s.%I', relnamespace::regnamespace, relname) FROM pg_catalog.pg_class
    WHERE oid = ANY ((SELECT oids FROM members)::oid[]) AND oid <> t.oid AND pg_catalog.has_schema_privilege(relnamespace, 'USAGE') ORDER BY oid::int8 DESC LIMIT 32),
  'kin', ARRAY(
    SELECT pg_catalog.unnest(ARRAY[relname::text, (SELECT nspname FROM pg_catalog.pg_namespace WHERE oid = relnamespace) || '.' || relname]) COLLATE pg_catalog."C" FROM pg_catalog.pg_class
    WHERE oid = ANY ((SELECT oids FROM members) || ARRAY(SELECT oid FROM lineage)) AND oid <> t.oid ORDER BY 1),
  'related', (SELECT oids::int8[] FROM related),
  'obstacles', ARRAY(SELECT text FROM obstacles WHERE text IS NOT NULL ORDER BY 1),
  'triggers', ARRAY(
    SELECT pg_catalog.json_build_object(
      'name', tgname, 'function', tgfoid::int8, 'events', tgtype & 28, 'forRow', tgtype & 1 <> 0, 'before', tgtype & 2 <> 0, 'constraint', constrains,
      'transitions', transitions, 'when', pg_catalog.json_build_object('place', 'the condition of trigger ' || tgname, 'tree', tree))
    FROM (SELECT DISTINCT tgname, tgfoid, tgtype, tgconstraint <> 0 AS constrains, tgqual::text AS tree, coalesce(tgnewtable, tgoldtable) IS NOT NULL AS transitions
      FROM triggers WHERE users) own
    ORDER BY tgname, tgfoid, tgtype, constrains, tree, transitions),
  'columns', ARRAY(
    SELECT pg_catalog.json_build_object(
      'name', attname, 'number', attnum, 'type', atttypid::int8, 'modifier', atttypmod, 'collation', attcollation::int8,
      'typeSQL', pg_catalog.format_type(atttypid, atttypmod), 'notNull', attnotnull, 'identity', attidentity, 'generated', attgenerated <> '',
      'insertable', pg_catalog.has_column_privilege(attrelid, attnum, 'INSERT'),
      'referenced', (attname = ANY ((SELECT names FROM referenced)::name[])) IS NOT FALSE,
      'sequences', ARRAY(SELECT {{sequence}} FROM pg_catalog.pg_sequence WHERE seqrelid = ANY (draws) ORDER BY seqrelid))
    FROM columns ORDER BY attnum),
  'expressions', ARRAY(
    SELECT pg_catalog.json_build_object('place', place, 'column', attnum, 'text', text, 'tree', tree)
    FROM expressions ORDER BY place, attnum, tree),
  'planned', ARRAY(
    SELECT pg_catalog.json_build_object('place', (SELECT relname FROM pg_catalog.pg_class WHERE oid = first), 'tree', tree) FROM (
      SELECT pg_catalog.min(owner), tree COLLATE pg_catalog."C" FROM planned
      WHERE tree COLLATE pg_catalog."C" ~ '{{planned}}' GROUP BY 2) each(first, tree)
    ORDER BY first, tree),
  'checks', ARRAY(SELECT pg_catalog.pg_get_expr(conbin, {{printed}}) FROM own_constraints WHERE contype = 'c' AND (SELECT printed FROM named) ORDER BY oid),
  'keys', ARRAY(
    SELECT pg_catalog.json_build_object('constraint', name, 'plain', exact AND whole, 'exact', exact, 'columns', columns,
      'excludes', indisexclusion, 'nullsMeet', indnullsnotdistinct, 'computed', CASE WHEN tree IS NOT NULL THEN pg_catalog.json_build_object('tree', tree) END)
    FROM keys ORDER BY oid),
  'foreignKeys', ARRAY(
    SELECT (
      SELECT pg_catalog.json_build_object(
        'name', conname, 'parent', p.oid::int8, 'alike', alike,
        'columns', ARRAY(
          SELECT (SELECT attname FROM pg_catalog.pg_attribute WHERE attrelid = conrelid AND attnum = n) FROM pg_catalog.unnest(conkey) n),
        'parentSQL', pg_catalog.format('%s%s.%I', CASE WHEN p.relkind = 'r' THEN 'ONLY ' END, p.relnamespace::regnamespace, p.relname),
        'parentColumns', ARRAY(
          SELECT (SELECT attname FROM pg_catalog.pg_attribute WHERE attrelid = p.oid AND attnum = n) FROM pg_catalog.unnest(confkey) n),
        'parentPartitions', (SELECT pg_catalog.sum(pg_catalog.cardinality(oids)) - 1 FROM levels WHERE top = p.oid),
        'parentIndexes', (SELECT pg_catalog.count(*) FROM pg_catalog.pg_index WHERE indrelid = p.oid),
        'self', coalesce(pg_catalog.pg_partition_root(p.oid)::oid, p.oid) = t.root,
        'nameable', nameable, 'readable', nameable AND pg_catalog.has_table_privilege(p.oid, 'SELECT'))
      FROM pg_catalog.pg_class p,
        LATERAL (SELECT pg_catalog.has_schema_privilege(p.relnamespace, 'USAGE') AND NOT pg_catalog.row_security_active(p.oid)) AS r(nameable)
      WHERE p.oid = confrelid)
    FROM own_constraints WHERE contype = 'f' AND NOT period ORDER BY oid),
  'indexed', ARRAY(SELECT indkey[0] FROM pg_catalog.pg_index WHERE indrelid = t.oid ORDER BY indexrelid),
  'mostIndexes', (SELECT pg_catalog.max(n) FROM (
    SELECT pg_catalog.count(*) FROM pg_catalog.pg_index WHERE indrelid = ANY ((SELECT oids FROM members)::oid[]) GROUP BY indrelid) each(n)))
FROM target t
UNION ALL
SELECT 'null' FROM named WHERE oid IS NULL
