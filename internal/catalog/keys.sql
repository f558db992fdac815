-- The n-th key. Its schema is not looked up by to_regnamespace, whose cached miss would make a later
-- CREATE SCHEMA IF NOT EXISTS on this backend lose a race. Many relations of a name spare the search among as many row types.
(SELECT *, form IN ('name', 'everywhere') AND NOT many AS by_name FROM (
  SELECT n, form, oid, name::name, name AS pattern, CASE schema WHEN '' THEN 0 ELSE space END AS first, CASE schema WHEN '' THEN 4294967295::oid ELSE space END AS last,
    form = 'name' AND schema = '' AND (
      EXISTS (SELECT FROM pg_class WHERE relname = name::name AND relpersistence <> 't' OFFSET 8) OR (SELECT count(DISTINCT space) > 8 FROM (
      (SELECT relnamespace FROM pg_class WHERE relname = name::name AND relpersistence <> 't' LIMIT 9)
      UNION ALL (SELECT typnamespace FROM pg_type WHERE typname = name::name AND typtype <> 'c' AND typcategory <> 'A' LIMIT 9)
      UNION ALL (SELECT pronamespace FROM pg_proc WHERE proname = name::name AND NOT pg_is_other_temp_schema(pronamespace) LIMIT 200)) s (space))) AS many
  FROM ROWS FROM (json_to_recordset(convert_from(decode($1, 'hex'), 'UTF8')::json) AS ("Form" text, "Schema" text, "Name" text, "OID" oid))
      WITH ORDINALITY keys (form, schema, name, oid, n),
    LATERAL (SELECT CASE WHEN schema <> '' THEN (SELECT s.oid FROM pg_namespace s WHERE nspname = schema::name) END OFFSET 0) s (space)
  OFFSET 0) k OFFSET 0) k
