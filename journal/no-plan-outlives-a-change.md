# No plan outlives a change, and only listed kinds are shared

## The problem

[Shared plans](shared-plans.md) and [flushes' plans](flushes-keep-their-plans.md) each rested on a list of what a plan can hold, and each asked the server only about that.
Models testing it found seventeen things that were on no list: a composite's fields, an array of `regclass`, a text search inside a view, row security without a policy, and more.
Four lists had the types whose literals are names, and no two agreed.

## The rule

1. **One moment.** `Checker.ChangedAt` is the last change of any relation, function, cast, role or setting that the backend or the node has seen. No older plan serves another client, and each guard asks about all of them.
2. **One list,** `catalog/listed.go`, of the built-in types whose values stand for nothing in the catalog. A function is listed if all types in its signature are, which the server says. So a new release's type or function is unlisted until someone adds it.
   Of the database's own types, an enum, a domain, a range and an array count by what is inside them, and a base type only if its extension is known. The catalog's own tables and foreign tables are unlisted.
3. **No witness, no sharing.** What is unlisted is parsed for each client, convoy and flush, and its functions' plans are dropped. So it is where the roles cannot be read, or the backend does not count its scans.

A text search in an index or a generated column is given a column, so it is never folded, and its table stays shared.

## Options

| Option | Verdict |
|---|---|
| Add each find to its list | The next miss would again be silent |
| Have a flush ask whether any relation has changed, as a guard does | A flush asks behind its rows, so each `ANALYZE` would roll one back and waste its IDs. It keeps its own check, and no plan that this misses |
| Refuse to merge a default with a text search | A trial did. Parsing it for each flush is as right, and it still merges |
| Watch the text search catalogs in a flush's check | It would read all mappings in each flush, and is one more list |
| Let a flush's uncovered plans last for a second, as before | That second leaked a salary where roles are hidden |
| Keep a composite's plans if a function names the type | Tried, and wrong: `(NEW.address).city` has the type's name as a field, which puts nothing in the table's version |

## Cost

A look cannot tell `ANALYZE` or a temporary table from DDL. In a trial of the first rule, with autovacuum analyzing each second, the gateway load cost the server 344 to 434 µs for a transaction in place of 266 to 291.
Without that, six loads showed no difference. A statement on a schema that is not open to `PUBLIC` is now guarded, and never bare.
