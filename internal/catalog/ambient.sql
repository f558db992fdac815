-- The parts that no name leads to, in the form of parts.sql. A function in C that is immutable, or takes internal, is left out.
-- So is such a built-in one that supports a class.
WITH hooks (id, made, function, types, leads, operator, sign, always) AS (
  SELECT oid, xmin, castfunc, ARRAY[CASE WHEN castsource < 16384 THEN casttarget ELSE castsource END], ARRAY[casttarget], NULL::name, NULL::name,
    castsource < 16384 AND (casttarget < 16384 OR castcontext = 'i' AND (SELECT prolang <> 13 FROM pg_proc WHERE oid = castfunc))
  FROM pg_cast WHERE oid >= 16384
  UNION ALL
  SELECT oid, xmin, amproc, ARRAY[amproclefttype, amprocrighttype], '{}', NULL, NULL, amproclefttype < 16384 AND amprocrighttype < 16384
  FROM pg_amproc WHERE oid >= 16384
  UNION ALL
  -- An operator counts by its name alone if built-in values and untyped literals can come to mean it. A literal takes the
  -- type of the other side wherever there is a built-in operator for that.
  -- Sorting and hashing use their classes' members unasked. Other classes' run only for an index, and in C are taken at their word.
  -- The planner may put its commutator or negator in its place.
  SELECT o.oid, o.xmin, CASE WHEN stands_in = o.oid THEN oprcode ELSE (SELECT oprcode FROM pg_operator WHERE oid = stands_in) END, ARRAY[oprleft, oprright],
    {{oprresult || ARRAY(SELECT oid FROM pg_type WHERE oid IN (oprleft, oprright) AND (typtype NOT IN ('b', 'e') OR typcategory = 'A'))}}::oid[],
    {{CASE WHEN NOT EXISTS (SELECT FROM pg_operator WHERE oprname = o.oprname AND oid < 16384) OR (
      SELECT count(DISTINCT side) = 2 OR bool_or(NOT EXISTS (
        SELECT FROM pg_operator WHERE oprname = o.oprname AND oprleft = source AND oprright = source AND oid < 16384))
      FROM unnest(ARRAY[o.oprleft, o.oprright]) WITH ORDINALITY sides (type, side), LATERAL (
        SELECT type WHERE type < 16384
        UNION ALL SELECT CASE typtype WHEN 'd' THEN 0 ELSE 25 END::oid FROM pg_type WHERE oid = type AND oid >= 16384 AND (typtype = 'd' OR typcategory = 'S')
        UNION ALL SELECT castsource FROM pg_cast WHERE oid >= 16384 AND casttarget = type AND castcontext = 'i' AND castsource < 16384) sources (source))
    THEN oprname END}}::name, oprname,
    oprcom BETWEEN 1 AND 16383 OR oprnegate BETWEEN 1 AND 16383
      OR oprleft < 16384 AND oprright < 16384 AND EXISTS (SELECT FROM pg_amop WHERE amopopr = o.oid AND (amopmethod IN (403, 405)
        OR (SELECT prolang <> 13 OR provolatile = 'v' FROM pg_proc WHERE oid = o.oprcode)) OFFSET 0)
  FROM pg_operator o, unnest(ARRAY[o.oid, nullif(oprcom, o.oid), oprnegate]) stands_in WHERE oid >= 16384 AND stands_in <> 0)

SELECT 'hook', concat(id, ' ', made, ' ', f.xmin, always), {{jsonb_build_object('OID', CASE WHEN NOT trusted THEN function::int8 END,
  'Types', ARRAY(SELECT unnest(ARRAY[oid, typelem])::int8 FROM pg_type WHERE oid = ANY (types)), 'Leads', leads::int8[], 'Name', operator, 'Sort', sign, 'Always', always)}}
FROM hooks LEFT JOIN LATERAL (
  SELECT xmin, (prolang = 13 OR oid < 16384 AND leads = '{}') AND (provolatile = 'i' OR 2281 = ANY (proargtypes)) FROM pg_proc WHERE oid = function OFFSET 0) f (xmin, trusted) ON true
UNION ALL
SELECT 'event', concat(oid, ' ', xmin), {{jsonb_build_object('OID', evtfoid::int8, 'Tags', evttags)}} FROM pg_event_trigger WHERE evtevent <> 'login' AND evtenabled <> 'D'
UNION ALL
SELECT 'server', '', {{jsonb_build_object('Name', left(current_setting('server_version_num'), -4), 'Sort', getdatabaseencoding())}}
