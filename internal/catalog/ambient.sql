-- The parts that no name leads to, in the form of parts.sql. A function in C that is not volatile, or takes internal, is left out.
WITH hooks (id, made, function, types, leads, operator, always) AS (
  SELECT oid, xmin, castfunc, ARRAY[castsource, casttarget], ARRAY[casttarget], NULL::name, castsource < 16384 AND casttarget < 16384
  FROM pg_cast WHERE oid >= 16384
  UNION ALL
  SELECT oid, xmin, amproc, ARRAY[amproclefttype, amprocrighttype], '{}', NULL, amproclefttype < 16384 AND amprocrighttype < 16384
  FROM pg_amproc WHERE oid >= 16384
  UNION ALL
  SELECT a.oid, a.xmin, (SELECT oprcode FROM pg_operator WHERE oid = amopopr), ARRAY[amoplefttype, amoprighttype], '{}', NULL,
    amoplefttype < 16384 AND amoprighttype < 16384
  FROM pg_amop a WHERE oid >= 16384 AND amopopr >= 16384
  UNION ALL
  -- An operator counts by its name alone if built-in values and untyped literals can come to mean it. A literal takes the
  -- type of the other side wherever there is a built-in operator for that.
  SELECT o.oid, o.xmin, oprcode, ARRAY[oprleft, oprright], ARRAY[oprleft, oprright, oprresult, oprcom, oprnegate],
    {{CASE WHEN NOT EXISTS (SELECT FROM pg_operator WHERE oprname = o.oprname AND oid < 16384) OR (
      SELECT count(DISTINCT side) = 2 OR bool_or(NOT EXISTS (
        SELECT FROM pg_operator WHERE oprname = o.oprname AND oprleft = source AND oprright = source AND oid < 16384))
      FROM unnest(ARRAY[o.oprleft, o.oprright]) WITH ORDINALITY sides (type, side), LATERAL (
        SELECT type WHERE type < 16384
        UNION ALL SELECT CASE typtype WHEN 'd' THEN 0 ELSE 25 END::oid FROM pg_type WHERE oid = type AND oid >= 16384 AND (typtype = 'd' OR typcategory = 'S')
        UNION ALL SELECT castsource FROM pg_cast WHERE oid >= 16384 AND casttarget = type AND castcontext = 'i' AND castsource < 16384) sources (source))
    THEN oprname END}}::name,
    oprcom BETWEEN 1 AND 16383 OR oprnegate BETWEEN 1 AND 16383
  FROM pg_operator o WHERE oid >= 16384)

SELECT 'hook', (id::int8 # coalesce(f.xmin::text::int8, 0))::oid, made, {{jsonb_build_object('OID', CASE WHEN NOT trusted THEN function::int8 END,
  'Types', ARRAY(SELECT unnest(ARRAY[oid, typelem])::int8 FROM pg_type WHERE oid = ANY (types)), 'Leads', leads::int8[], 'Name', operator, 'Always', always)}}
FROM hooks LEFT JOIN LATERAL (
  SELECT xmin, prolang = 13 AND (provolatile <> 'v' OR 2281 = ANY (proargtypes)) FROM pg_proc WHERE oid = function OFFSET 0) f (xmin, trusted) ON true
UNION ALL
SELECT 'event', oid, xmin, {{jsonb_build_object('OID', evtfoid::int8, 'Tags', evttags)}} FROM pg_event_trigger WHERE evtevent <> 'login' AND evtenabled <> 'D'
UNION ALL
SELECT 'server', 0, '0', {{jsonb_build_object('Major', current_setting('server_version_num')::int / 10000)}}
