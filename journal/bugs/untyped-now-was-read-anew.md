# An untyped 'now' was read anew

Case: `wrong-prepared-statement-reads-an-untyped-now-anew`. Found by a model comparing a node with a direct connection.

**How it showed.** A prepared `INSERT .. VALUES ('now')` stored each transaction's time. Directly it stores that of its Parse.

**Cause.** Only a text that gave the word a type pinned its backend. The node could not tell any other from plain text or an enum's label.

**Fix.** The server tells. Once the transaction has ended, the statement is parsed with another word in that place. Only the input of a date or time then fails with 22007,
also inside an array, a range or a domain. Such a statement takes a spare pin. One that cannot be tried, as behind a lock or a local search path, is read anew as before.
At first that pinned too, even for plain text (`hang-text-now-under-a-local-search-path-pins-its-client`).

**Cost.** A named statement with a clock word in any string costs a Parse or two and a reset, and an error in the server's log if that is a time or a label.
Clients that get the pin no longer merge.

**Undone.** At first such a `'now'` had to have a pin. The need shows only afterwards, so past the cap its session ended. A model testing that lost clients so, and all pins,
to `WHERE expires > 'now'` (`wrong-clients-that-prepare-an-untyped-now-are-ended-past-the-pin-cap`). That is worse than a later time, which the server gives too after `ANALYZE`.

**Left then,** and [since refused](../second-parse.md). `wrong-prepared-today-is-read-anew-while-pins-are-scarce`, which therefore holds for an untyped `'now'` as well. [A pin for each](prepared-literals-are-read-again.md) refused idle clients for nothing, and a date that is written into the text would outlive the `ANALYZE` that renews it directly.
Nor does an unnamed statement pin, so it has the time of its Bind: it lasts until its client's next one, which an idle client never sends.

**Test.** The first script of test/sessions/testdata/reparsed.txt.
