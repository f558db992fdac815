# Rows that waited for a lock used up IDs

Case: `hang-locked-parent-burns-ids`. Found by a model testing release 0.1.0.

**How it showed.** While a parent table was locked for 15 s, 100 inserts drew over 2,000 IDs.

**Cause.** A waiting row is polled by running it, each second, and it draws its ID before it meets the lock.

**Fix.** Before such a turn, the parent tables' locks are waited for by parsing a query on each, which draws nothing. For other locks, a row that draws an ID is polled
ever less often, after an eighth of the time that it has waited.

**Cost.** A round trip for each foreign key in a turn. A row that only polls may notice the end of a long wait an eighth late. Rows behind a locked row or
partition, and those with a conflict clause, still waste an ID for each poll: about 70 in an hour, by the rule.

**Test.** `TestRowsThatWaitForAParentTableDrawNoMoreIDs` in test/merging.

**Tried.** On paper, locking the parents in the row's own transaction takes them earlier than a lone insert does, which could close a deadlock.
