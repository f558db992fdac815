-- Fills the schema "namesakes" with one of each built-in operator, function, type and relation, and with overloads that
-- would fit better. The planner computes caught() for any statement that uses one, so that fails even if it meets no row.
CREATE SCHEMA namesakes;
GRANT USAGE ON SCHEMA namesakes TO PUBLIC;
CREATE FUNCTION public.caught(what text) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS $$BEGIN RAISE 'used the namesake of %', what; END$$;
SET check_function_bodies = off;

CREATE PROCEDURE pg_temp.function(name text, arguments text, result text, what text) LANGUAGE plpgsql AS $$BEGIN
  EXECUTE format('CREATE FUNCTION namesakes.%I(%s) RETURNS %s LANGUAGE sql IMMUTABLE AS %L', name, arguments, result,
    format('SELECT CASE WHEN public.caught(%L) THEN NULL::%s END', what, result));
EXCEPTION WHEN duplicate_function THEN END$$;

CREATE PROCEDURE pg_temp.operator(name text, l regtype, r regtype, result text) LANGUAGE plpgsql AS $$BEGIN
  CALL pg_temp.function('operator ' || name, concat_ws(', ', nullif(l, 0)::regtype, r), result, concat_ws(' ', l, name, r));
  EXECUTE format('CREATE OPERATOR namesakes.%s (%s RIGHTARG = %s, FUNCTION = namesakes.%I)', name, 'LEFTARG = ' || nullif(l, 0)::regtype || ',', r, 'operator ' || name);
EXCEPTION WHEN duplicate_function THEN END$$;

-- A type that a function in SQL can have in place of one.
CREATE FUNCTION pg_temp.concrete(oid) RETURNS text LANGUAGE sql STABLE AS $$
  SELECT CASE WHEN typname LIKE 'any%array' AND typname NOT LIKE '%nonarray' THEN 'pg_catalog._text' WHEN typtype = 'p' THEN 'pg_catalog.text'
    ELSE format('pg_catalog.%I', typname) END FROM pg_type WHERE oid = $1$$;

DO $$DECLARE o record; BEGIN
  FOR o IN SELECT oprname, coalesce(pg_temp.concrete(oprleft), '-')::regtype AS l, pg_temp.concrete(oprright)::regtype AS r, pg_temp.concrete(oprresult) AS result
    FROM pg_operator WHERE oid < 16384
    UNION ALL
    SELECT name, l, r, 'pg_catalog.bool' FROM unnest('{=,<>,<,<=,>,>=}'::name[]) name, (VALUES
      ('{oid,int2,int4,int8,numeric,regclass,regtype,regrole,regproc,regnamespace}'::regtype[]), ('{name,text,varchar,"\"char\""}'),
      ('{public.mood}'), ('{public.citext,public.address}')) families (types), unnest(types) l, unnest(types) r
  LOOP
    CALL pg_temp.operator(o.oprname, o.l, o.r, o.result);
  END LOOP;
  FOR o IN SELECT proname, array_to_string(ARRAY(SELECT pg_temp.concrete(t) FROM unnest(proargtypes) t), ', ') || repeat(', text', more) AS arguments,
      pg_temp.concrete(prorettype) AS result
    FROM pg_proc, generate_series(0, CASE WHEN provariadic = 0 THEN 0 ELSE 5 END) more
    WHERE pronamespace = 'pg_catalog'::regnamespace AND NOT proargtypes::regtype[] && '{internal,cstring}'
  LOOP
    CALL pg_temp.function(o.proname, o.arguments, o.result, o.proname);
  END LOOP;
  FOR o IN SELECT typname FROM pg_type WHERE typnamespace = 'pg_catalog'::regnamespace AND typtype NOT IN ('p', 'c') AND typname !~ '^_' LOOP
    EXECUTE format('CREATE DOMAIN namesakes.%1$I AS pg_catalog.%1$I CHECK (public.caught(%1$L))', o.typname);
  END LOOP;
  FOR o IN SELECT relname FROM pg_class WHERE relnamespace = 'pg_catalog'::regnamespace AND relkind IN ('r', 'v') AND relname !~ '^pg_stat(s|istic)' LOOP
    EXECUTE format('CREATE VIEW namesakes.%1$I AS SELECT %2$s FROM pg_catalog.%1$I WHERE public.caught(%1$L)', o.relname, (
      SELECT string_agg(quote_ident(attname), ', ') FROM pg_attribute WHERE attrelid = o.relname::regclass AND attnum > 0 AND atttypid <> 'anyarray'::regtype));
  END LOOP;
END$$;
GRANT SELECT ON ALL TABLES IN SCHEMA namesakes TO PUBLIC;
