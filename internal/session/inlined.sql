-- Takes a login in hexadecimal, some domains and the restricted functions in their checks. It has the backend read those checks under a role that may call
-- none of the functions. If each check then refuses that role, or if there is no such role, it reports the functions that all may call.
-- The closing error takes back its settings.
DECLARE
  path pg_catalog.text := pg_catalog.current_setting('search_path');
  withheld pg_catalog.oid[]; guarded pg_catalog.oid[]; names pg_catalog.text[]; common pg_catalog.text; weakest pg_catalog.text;
  login pg_catalog.name; alike pg_catalog.bool; one pg_catalog.oid; refused pg_catalog.bool := true;
BEGIN
  PERFORM pg_catalog.set_config('search_path', 'pg_catalog, pg_temp', true), pg_catalog.set_config('jit', 'off', true),
    pg_catalog.set_config('exit_on_error', 'off', true);
  login := convert_from(decode('%[1]s', 'hex'), 'UTF8');
  SELECT count(DISTINCT lacks) <= 1, min(lacks), (array_agg(rolname ORDER BY rolname <> login))[1] INTO alike, withheld, weakest
  FROM (SELECT rolname, ARRAY(SELECT f FROM unnest(%[3]s) f WHERE NOT has_function_privilege(oid, f, 'EXECUTE'))
    FROM pg_roles WHERE pg_has_role(login, oid, 'MEMBER')) r (rolname, lacks) WHERE lacks <> '{}';
  common := array_to_string(ARRAY(SELECT unnest(%[3]s) EXCEPT SELECT unnest(withheld)), ',');
  IF weakest IS NOT NULL THEN
    names := ARRAY(SELECT proname FROM pg_proc WHERE oid = ANY (withheld));
    WITH RECURSIVE stack (domain, base) AS (
      SELECT d, d FROM unnest(%[2]s) d
      UNION ALL SELECT domain, (SELECT typbasetype FROM pg_type WHERE oid = base) FROM stack WHERE base <> 0)
    SELECT array_agg(domain), alike AND bool_and(direct) INTO guarded, alike FROM (
      SELECT domain, bool_or(p.oid = ANY (withheld)) AS direct FROM stack, pg_constraint c, pg_depend, pg_proc p
      WHERE contypid = base AND base <> 0 AND classid = 'pg_constraint'::regclass AND objid = c.oid
        AND p.oid = CASE refclassid WHEN 'pg_proc'::regclass THEN refobjid ELSE (SELECT oprcode::oid FROM pg_operator WHERE oid = refobjid) END
        AND (p.oid = ANY (withheld) OR pronargdefaults > 0 OR prolang = 14 AND NOT prosecdef AND proconfig IS NULL) GROUP BY domain) g;
    IF alike IS NOT TRUE THEN RAISE triggered_action_exception; END IF;
    PERFORM set_config('role', weakest, true), set_config('search_path', path, true);
    FOREACH one IN ARRAY guarded LOOP
      BEGIN
        PERFORM pg_catalog.domain_in(NULL, one, -1);
        refused := false;
      EXCEPTION WHEN insufficient_privilege THEN
        refused := refused AND EXISTS (SELECT FROM pg_catalog.unnest(names) n WHERE pg_catalog.int4gt(pg_catalog.strpos(SQLERRM, n), 0));
      END;
    END LOOP;
  END IF;
  IF refused THEN RAISE INFO '{%%}', common; END IF;
  RAISE triggered_action_exception;
EXCEPTION WHEN OTHERS THEN NULL;
END
