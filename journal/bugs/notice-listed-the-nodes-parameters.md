# A notice listed the node's parameters

Case: `wrong-merged-notice-has-the-nodes-parameters-in-its-context`. Found by a model testing merged writes.

**How it showed.** Under `log_parameter_max_length_on_error`, a trigger's notice had the merged statement's parameters in its context.

**Cause.** The notice was relayed as it came.

**Fix.** A statement whose functions may send a notice passes through unless that setting is 0, and each flush checks it. Notices of `to_tsvector` in a stored value are not covered.

**Cost.** Those statements do not merge under that setting.

**Test.** The case.
