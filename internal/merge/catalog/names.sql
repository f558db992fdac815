-- What the names and types in one statement stand for. $1 is a JSON object
-- with the lists types, calls (function OIDs), typeNames, functions, operators
-- and sequences.
WITH RECURSIVE ask AS (
  SELECT * FROM pg_catalog.json_to_record($1::json)
    AS r(types oid[], calls oid[], "typeNames" text[], functions json[], operators text[], sequences text[])
), named AS (
  SELECT name, {{type of name}} AS oid FROM ask, pg_catalog.unnest("typeNames") name
), types(oid) AS (
  SELECT pg_catalog.unnest(types) FROM ask UNION SELECT oid FROM named WHERE oid IS NOT NULL
  UNION
  SELECT pg_catalog.unnest((
    SELECT CASE t.typtype
      WHEN 'd' THEN t.typbasetype || ARRAY(
        SELECT m[1]::oid FROM pg_catalog.pg_constraint,
          pg_catalog.regexp_matches(conbin::text, ':(?:resulttype|(?:consttype|typid)(?= [0-9]{5})) ([0-9]+)', 'g') m
        WHERE contypid = t.oid)
      WHEN 'c' THEN ARRAY(SELECT atttypid FROM pg_catalog.pg_attribute WHERE attrelid = t.typrelid AND attnum > 0)
      WHEN 'r' THEN ARRAY(SELECT rngsubtype FROM pg_catalog.pg_range WHERE rngtypid = t.oid)
      WHEN 'm' THEN ARRAY(SELECT rngtypid FROM pg_catalog.pg_range WHERE rngmultitypid = t.oid)
      ELSE ARRAY[t.typelem] END
    FROM pg_catalog.pg_type t WHERE t.oid = types.oid))
  FROM types WHERE oid <> 0
), calls(asked, oid) AS (
  -- Every overload that a name could mean, and every function that a cast could run.
  SELECT o::text, o FROM ask, pg_catalog.unnest(calls) o
  UNION ALL
  SELECT f->>'Name', p.oid FROM ask, pg_catalog.unnest(functions) f, pg_catalog.pg_proc p
  WHERE p.proname = (f->>'Name')::name AND (
    SELECT nspname = ANY (CASE WHEN f->>'Schema' = '' THEN (SELECT {{schemas}}) ELSE ARRAY[(f->>'Schema')::name] END)
    FROM pg_catalog.pg_namespace WHERE oid = p.pronamespace)
  UNION ALL
  SELECT '', o.oprcode FROM ask, pg_catalog.pg_operator o WHERE o.oprname = ANY (operators::name[]) AND o.oid >= 16384
  UNION ALL
  SELECT '', castfunc FROM ask, pg_catalog.pg_cast
  WHERE oid >= 16384 AND castfunc <> 0 AND (castsource IN (SELECT oid FROM types) OR casttarget IN (SELECT oid FROM types)
    -- What one call or operator hands to the next can be of any built-in type.
    OR castcontext = 'i' AND castsource < 16384 AND casttarget < 16384 AND (functions IS NOT NULL OR operators IS NOT NULL))
  UNION ALL
  -- A range compares its bounds.
  SELECT '', amproc FROM pg_catalog.pg_amproc WHERE amprocnum = 1 AND amproc::oid >= 16384 AND amprocfamily = ANY (ARRAY(
    SELECT (SELECT opcfamily FROM pg_catalog.pg_opclass WHERE oid = rngsubopc) FROM pg_catalog.pg_range WHERE rngtypid = ANY (ARRAY(SELECT oid FROM types))))
  UNION ALL
  SELECT m[1], m[1]::oid FROM pg_catalog.pg_constraint, pg_catalog.regexp_matches(conbin::text, ':(?:op)?funcid ([1-9][0-9]*)', 'g') m
  WHERE contypid = ANY (ARRAY(SELECT oid FROM types WHERE oid <> 0))
)
SELECT pg_catalog.json_build_object(
  'typeNames', (SELECT pg_catalog.json_object_agg(name, oid::int8) FROM named),
  'types', (
    SELECT pg_catalog.json_object_agg(t.oid, pg_catalog.json_build_object(
      'oid', t.oid::int8, 'sql', pg_catalog.format('%s.%s', typnamespace::regnamespace, '"' || pg_catalog.replace(typname, '"', '""') || '"'),
      'kind', typtype, 'category', typcategory, 'length', typlen, 'array', typarray::int8,
      'element', CASE WHEN typcategory = 'A' THEN typelem::int8 END,
      'base', typbasetype::int8, 'modifier', typtypmod, 'notNull', typnotnull,
      'extension', CASE WHEN t.oid >= 16384 THEN (SELECT {{extension of p}} FROM pg_catalog.pg_proc p WHERE p.oid = typinput) END,
      'comparedIn', CASE WHEN t.oid >= 16384 AND typtype = 'b' AND typcategory <> 'A' THEN (
        SELECT min(oprnamespace::regnamespace::text) FROM pg_catalog.pg_operator
        WHERE oid = ANY (ARRAY(SELECT amopopr FROM pg_catalog.pg_amop WHERE amoplefttype = t.oid AND amoprighttype = t.oid AND amopmethod = 403))
          AND oprname IN ('=', '<=', '>=') AND pg_catalog.has_schema_privilege(oprnamespace, 'USAGE')
        HAVING count(*) = 3 AND count(DISTINCT oprnamespace) = 1) END,
      'receives', typreceive <> 0::oid,
      'usable', pg_catalog.has_schema_privilege(typnamespace, 'USAGE'),
      'castFromText', EXISTS (
        SELECT FROM pg_catalog.pg_cast WHERE castsource IN ('pg_catalog.text'::regtype, 'pg_catalog.varchar'::regtype)
          AND casttarget = t.oid AND castsource <> t.oid AND (castmethod = 'f' OR castmethod = 'b' AND typcategory <> 'S')),
      'castFromChar', EXISTS (SELECT FROM pg_catalog.pg_cast WHERE castsource = 'pg_catalog.bpchar'::regtype AND casttarget = t.oid),
      'labels', CASE WHEN typtype = 'e' THEN ARRAY(SELECT enumlabel FROM pg_catalog.pg_enum WHERE enumtypid = t.oid) END,
      'checks', ARRAY(
        SELECT pg_catalog.pg_get_expr(conbin, 0) FROM pg_catalog.pg_constraint WHERE contypid = t.oid AND conbin IS NOT NULL ORDER BY oid),
      'rules', ARRAY(
        SELECT pg_catalog.json_build_object(
          'place', 'constraint ' || conname || ' of domain ' || typname, 'text', pg_catalog.pg_get_expr(conbin, 0), 'tree', conbin::text)
        FROM pg_catalog.pg_constraint WHERE contypid = t.oid AND conbin IS NOT NULL ORDER BY oid)))
    FROM pg_catalog.pg_type t WHERE t.oid = ANY (ARRAY(SELECT oid FROM types))),
  'functions', ARRAY(
    SELECT pg_catalog.json_build_object(
      'asked', asked, 'stored', asked = p.oid::text, 'name', proname, 'volatility', provolatile, 'arguments', pronargs, 'scalar', prokind = 'f' AND NOT proretset,
      'extension', {{extension of p}},
      'loose', p.oid >= 16384 AND EXISTS (SELECT FROM pg_catalog.pg_type WHERE oid = ANY (proargtypes) AND typtype IN ('p', 'd')),
      'builtIn', p.oid < 16384, 'types', ARRAY(SELECT prorettype::int8 UNION ALL SELECT pg_catalog.unnest(proargtypes)::int8),
      'oid', p.oid::int8, 'schema', (SELECT nspname FROM pg_catalog.pg_namespace WHERE oid = pronamespace),
      'inlined', prolang = 14 AND prosrc !~* '^[[:space:]]*(insert|update)[[:space:]]',
      'computesDefault', coalesce(proargdefaults::text ~ '[{](?!CONST )', false),
      'coded', p.oid >= 16384 AND prokind = 'f' AND (SELECT lanname IN ('sql', 'plpgsql') FROM pg_catalog.pg_language WHERE oid = prolang),
      'native', p.oid < 16384 OR (SELECT lanname IN ('c', 'internal') FROM pg_catalog.pg_language WHERE oid = prolang)
        AND coalesce(proargdefaults::text !~ '[{](?!CONST )', true))
    -- OFFSET keeps the planner from hashing every function there is.
    FROM calls, LATERAL (SELECT * FROM pg_catalog.pg_proc WHERE oid = calls.oid OFFSET 0) p),
  'conversions', ARRAY(
    SELECT pg_catalog.json_build_object('from', castsource::int8, 'to', typcategory) FROM pg_catalog.pg_cast c, pg_catalog.pg_type t
    WHERE c.oid >= 16384 AND castcontext = 'i' AND castmethod <> 'b' AND t.oid = casttarget AND (typcategory <> 'S' OR typtype = 'd')
      AND (castsource < 16384 OR castsource IN (SELECT oid FROM types))
      AND (casttarget < 16384 OR casttarget IN (SELECT oid FROM types) OR EXISTS (
        SELECT FROM calls WHERE asked <> '' AND casttarget = ANY ((SELECT proargtypes FROM pg_catalog.pg_proc WHERE oid = calls.oid)::oid[])))
    ORDER BY c.oid),
  'sequences', (
    SELECT pg_catalog.json_object_agg(name, {{sequence}})
    FROM ask, pg_catalog.unnest(sequences) name, pg_catalog.pg_sequence WHERE seqrelid = (SELECT {{relation of name}})))
