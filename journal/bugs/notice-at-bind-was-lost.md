# A notice at a row's Bind was lost

Case: `wrong-update-of-a-partitioned-table-loses-its-notice`. Found by a model testing merged writes.

**How it shows.** An update of a partitioned table did not get `to_tsvector`'s notice of a long word.

**Cause.** Under a custom plan the server makes that call at Bind, and a row got only the notices behind that.

**Fix.** It gets those of its Bind too.

**Cost.** None.

**Test.** The case.
