# A wait of a millisecond blocked hot upserts

Found by a model testing [the watch for deadlock checks](flush-can-close-a-deadlock.md).

**How it showed.** On two nodes, 40 clients upserted five free keys while 60 waited for locked rows of the table, all with a timeout of 1.5 s. In five runs of seven, up to 7 of about 30,000 free upserts got 57014.

**Cause.** Near the crowd's checks a flush waits 1 ms. A row that met another flush's key then counted as blocked, and queued behind the crowd.

**Fix.** That row goes again by itself, where it may wait longer. Four runs of four then had no error.

**Cost.** One more flush for each row that is truly blocked at such a time.

**Test.** `TestWaryWaitBlocksNoRow`. The load depends on speed, and is not kept.
