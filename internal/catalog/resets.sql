-- Whether any code in the database may reset a setting, or show what a reset gives. It is searched only if the versions differ from $1 and $2.
-- A handler counts too, since it gives up the lock of a relation that such code is attached to. $3 matches the extensions that are known.
WITH functions AS NOT MATERIALIZED (
  SELECT oid, xmin, prolang, prosrc, proconfig, prosqlbody, proargdefaults FROM pg_proc WHERE oid >= 16384 AND prolang <> 13
), of_domains (oid, xmin, tree) AS NOT MATERIALIZED (
  SELECT oid, xmin, conbin FROM pg_constraint WHERE contypid >= 16384
), of_relations (oid, xmin, tree) AS NOT MATERIALIZED (
  SELECT oid, xmin, concat(ev_qual, ev_action) FROM pg_rewrite WHERE oid >= 16384
  UNION ALL SELECT oid, xmin, adbin::text FROM pg_attrdef WHERE oid >= 16384
  UNION ALL SELECT oid, xmin, conbin::text FROM pg_constraint WHERE oid >= 16384 AND conbin IS NOT NULL
  UNION ALL SELECT oid, xmin, concat(polqual, polwithcheck) FROM pg_policy WHERE oid >= 16384
  UNION ALL SELECT oid, xmin, tgqual::text FROM pg_trigger WHERE oid >= 16384 AND tgqual IS NOT NULL
  UNION ALL SELECT oid, xmin, typdefaultbin::text FROM pg_type WHERE oid >= 16384 AND typdefaultbin IS NOT NULL
), of_functions (version) AS MATERIALIZED (
  SELECT sum(hash_array_extended(ARRAY[xmin], oid::int8) >> 24) FROM functions
), versions (functions, others) AS MATERIALIZED (
  -- Without a function, only a schema's new name can lead to a relation that no proof knows.
  SELECT concat(version), (SELECT concat(' ', sum(hash_array_extended(ARRAY[xmin], oid::int8) >> 24)) FROM (
    SELECT oid, xmin FROM pg_namespace WHERE NOT starts_with(nspname, 'pg_')
    UNION ALL SELECT oid, xmin FROM of_domains
    UNION ALL SELECT oid, xmin FROM of_relations WHERE version IS NOT NULL) all_others)
  FROM of_functions
), signs (in_tree) AS MATERIALIZED (
  SELECT ':relid ' || 'pg_settings'::regclass::oid || ' |:funcid (' || string_agg(oid::text, '|') || ') ' FROM pg_proc
  WHERE proname = ANY ('{set_config,pg_show_all_settings,query_to_xml,query_to_xml_and_xmlschema,query_to_xmlschema,ts_stat,ts_rewrite}'::name[])
)
SELECT functions, others, CASE WHEN (functions, others) <> ($1, $2) THEN
  EXISTS (
    SELECT FROM functions f
    WHERE (prolang NOT IN (12, 14, coalesce((SELECT oid FROM pg_language WHERE lanname = 'plpgsql'), 0))
      OR concat(prosqlbody, proargdefaults) COLLATE "C" ~ (TABLE signs)
      OR regexp_replace(lower(concat(prosrc, ' ; set ', proconfig) COLLATE "C"), 'raise +exception', '', 'g')
        ~ '\m(reset|discard|execute|exception)\M|\mset\M[^;]*\m(default|zone\M[^;]*\mlocal)\M|u&"|set_config|pg_settings|show_all_settings|query_to_xml|\mts_(stat|rewrite)')
      AND NOT EXISTS (
        SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = f.oid AND deptype = 'e'
          AND (SELECT extname ~ $3 FROM pg_extension WHERE oid = refobjid) OFFSET 0))
  OR EXISTS (SELECT FROM (SELECT tree::text FROM of_domains UNION ALL SELECT tree FROM of_relations) trees WHERE tree COLLATE "C" ~ (TABLE signs)) END
FROM versions
