# An EXECUTE behind its table's making differed

Cases: `wrong-execute-under-other-settings-is-parsed-too-early`, `wrong-execute-behind-ddl-fails-at-another-position`. Found by a model comparing a node with a direct connection.

**How it showed.** A query that makes a table again and executes a statement on it got 42P01 if the time zone had changed. Without that, an error had another position.

**Cause.** The node puts a `PREPARE` into such a query. It did not under other settings, where the literals would be read anew. And it took all of that text for its own.

**Fix.** Under other settings the statement is tried ahead of the query. If it does not parse there, the server would have read its literals anew too, so the `PREPARE` goes in.
A position inside that is traced to the client's earlier text.

**Cost.** A round trip for such a query.

**Test.** The second script of test/sessions/testdata/reparsed.txt.
