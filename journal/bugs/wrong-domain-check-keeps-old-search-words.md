# A domain's check kept old search words

Case: `wrong-domain-check-keeps-old-search-words`.

Found by the model that fixed the plans that held a text search. The bug is in 0.4.0 too.

**How it showed.** A check searched for constant words, and the configuration got a stemmer. New clients' values were still checked against the old words.

**Cause.** A backend simplifies a domain's check once, and no reset drops that. Only constants that depend on a setting were looked for.

**Fix.** An immutable call there that is [not listed](../no-plan-outlives-a-change.md), and may be folded, closes its backend after its client. Writes to such a domain pass through.

**Test.** The case, and `TestVerdicts`.
