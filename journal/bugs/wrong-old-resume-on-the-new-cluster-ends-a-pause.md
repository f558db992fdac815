# An old `RESUME` on a new cluster ended a pause

Case: `wrong-old-resume-on-the-new-cluster-ends-a-pause`. Found by a model testing the operator's tools.

**How it showed.** A node that was moved in its own pause opened at once.

**Cause.** A `RESUME` counted as history only at a process's first reading.

**Fix.** On first meeting any primary, one counts only if it ends an order's pause, or is of the same cluster and later than the pause.

**Test.** The case.
