# A turn that never ran counted as a false alarm

Found by CI: `TestWaitForItsTableLeavesARowItsExcuse` failed in about one run of a hundred.

**How it showed.** Rows timed out behind locks, and other rows of their form then passed through, with their timeouts begun again.

**Cause.** A row that is set aside and then finds no lock counts against its form, which stops merging for a while after ten of them. A row whose turn
was withdrawn before it had a backend counted too. How many did depended on the order of goroutines.

**Fix.** Only a turn that has run counts.

**Cost.** None.

**Test.** That test now also demands that the form has lost no credit. Without the fix it failed 2,514 runs of 3,000, and with it none of 9,000.
