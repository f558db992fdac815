-- The n-th name, the range of schemas that it may be in, and how many namesakes are too many. A schema is not looked up
-- by to_regnamespace, whose cached miss would make a later CREATE SCHEMA IF NOT EXISTS on this backend lose a race.
(SELECT n, split_part(key, chr(1), 2)::name, CASE schema WHEN '' THEN 0 ELSE s.oid END, CASE schema WHEN '' THEN 4294967295::oid ELSE s.oid END,
   CASE schema WHEN '' THEN 9 END
 FROM (SELECT n, key, split_part(key, chr(1), 1)::name
       FROM unnest(string_to_array(convert_from(decode($1, 'hex'), 'UTF8'), chr(2))) WITH ORDINALITY keys (key, n)) keys (n, key, schema),
   LATERAL (SELECT CASE WHEN schema <> '' THEN (SELECT oid FROM pg_namespace WHERE nspname = schema) END OFFSET 0) s (oid)
 OFFSET 0) k (n, name, first, last, most)
