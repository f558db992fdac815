-- A row with the version of all definitions and, unless that is $1, one for each text that may name a custom setting.
-- A name is in hexadecimal UTF8, whatever the client's encoding.
WITH definitions (oid, xmin, source, tree) AS NOT MATERIALIZED (
  SELECT oid, xmin, concat(prosrc, ' SET ' || array_to_string(proconfig, ' SET ')), concat(prosqlbody, proargdefaults) FROM pg_proc WHERE oid >= 16384
  UNION ALL SELECT oid, xmin, encode(tgargs, 'escape'), tgqual::text FROM pg_trigger WHERE oid >= 16384 AND NOT tgisinternal
  UNION ALL SELECT oid, xmin, '', concat(ev_qual, ev_action) FROM pg_rewrite WHERE oid >= 16384
  UNION ALL SELECT oid, xmin, '', concat(polqual, polwithcheck) FROM pg_policy WHERE oid >= 16384
  UNION ALL SELECT oid, xmin, '', adbin::text FROM pg_attrdef WHERE oid >= 16384
  UNION ALL SELECT oid, xmin, '', conbin::text FROM pg_constraint WHERE oid >= 16384 AND contype = 'c'),
version AS (SELECT concat(count(*), ' ', sum(hashint8(oid::int8 * 65599 + xmin::text::int8))) FROM definitions),
names (name) AS (SELECT DISTINCT found.* FROM definitions, LATERAL (
  SELECT convert_to(m[1], getdatabaseencoding()) FROM regexp_matches(source,
    '(?:set_config|current_setting|[[:<:]]set(?:[[:space:]]+(?:session|local)(?=[[:space:]]))?)[[:space:](''"]+((?:[a-z0-9_$]|[^[:ascii:]])+[.](?:[a-z0-9_$.]|[^[:ascii:]])+)', 'gi') m
  UNION ALL
  SELECT (SELECT string_agg(set_byte('0', 0, byte::int & 255), '' ORDER BY place) FROM string_to_table(rtrim(m[1]), ' ') WITH ORDINALITY bytes (byte, place) WHERE place > 4)
  FROM regexp_matches(tree, ':funcid (?:2077|2078|3294) [^{}]*:args [(][{]CONST [^{}]* [[] ((?:-?[0-9]+ ){5,})[]]', 'g') m) found
  WHERE (TABLE version) <> $1)
SELECT 'version', * FROM version
UNION ALL
SELECT 'name', encode(CASE getdatabaseencoding() WHEN 'SQL_ASCII' THEN name ELSE convert(name, getdatabaseencoding(), 'UTF8') END, 'hex') FROM names
