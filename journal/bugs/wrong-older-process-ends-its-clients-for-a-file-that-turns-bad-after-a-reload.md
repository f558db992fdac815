# An older process ended its clients for a later mistake in the file

Case: `wrong-older-process-ends-its-clients-for-a-file-that-turns-bad-after-a-reload`. Found by a model testing upgrades.

**How it showed.** `RELOAD` succeeded, and the older process's clients got 57P01.

**Cause.** Each process read the config file for itself.

**Fix.** The newest passes on the text that it has read. The files which that names are still read by each.

**Test.** The case.
