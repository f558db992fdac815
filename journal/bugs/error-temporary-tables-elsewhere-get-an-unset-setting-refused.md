# Another session's temporary tables put a client in doubt

Case: `error-temporary-tables-elsewhere-get-an-unset-setting-refused`. Found by a model testing faults under load.

**How it showed.** After a job had made and dropped 200 temporary tables in one transaction, clients got 55000 for custom settings that they had never set.

**Cause.** The job overflows the server's queue of invalidations, so each backend forgets its witnesses. The next stamp took that for code that had come and gone, and a later transaction got the doubt.

**Fix.** Each mark sets witnesses, and a client is [in doubt](../settings-in-doubt.md#only-a-change-that-it-has-overlapped) only if those show a change since. A job that commits between a transaction's check and its stamp still counts: the first form of the case, with five busy clients and eight jobs, showed that in one run of six.

**Test.** The case, which now has no crowd and shows the bug each time, and `TestChangeBetweenTransactionsPutsNoClientInDoubt`.
