# RESUME held all upstreams for a silent one

Case: `hang-resume-holds-all-upstreams-for-one-that-is-silent`. Found by a model testing pauses.

**How it showed.** A healthy upstream's clients waited 5 s more.

**Cause.** The console checked all primaries before it resumed any. An earlier fix had caused it.

**Fix.** It does so only beside a process of the previous release.

**Cost.** None that was noticed.

**Test.** The case, in test/known/fixed.
