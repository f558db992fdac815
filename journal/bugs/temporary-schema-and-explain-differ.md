# An empty temporary schema is lost, and `EXPLAIN` shows a rewritten call

**Open.** Both were found by following models' leads. Nothing was built for either.

| Case | Cause | What a fix would take |
|---|---|---|
| `wrong-session-loses-its-empty-temporary-schema` | The pin ends with the last temporary object, and the schema is the backend's | A pin for life for each client that has had one, or DDL on each backend that it gets. Either costs far more than `pg_my_temp_schema()` and a notice's words |
| `wrong-explain-shows-the-rewriting-of-lastval` | The call is [rewritten](../sequence-values.md), and a statement of `PREPARE` is parsed again for that | A backend that holds the value. Without the rewriting, `EXPLAIN ANALYZE` gets 55000 |
