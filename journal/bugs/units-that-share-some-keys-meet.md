# Inserts that share only some of their keys meet after a stall

**Open.** Case: `loss-inserts-of-several-rows-that-share-only-some-keys-meet-after-a-stall`. Found by a model testing rounded keys.

**How it shows.** A key has whole seconds as a number, a grain that the node does not know. Three inserts of two rows came 2.3 s apart during a `PAUSE`, each with a row for the same device. Two of those rows were dropped. Under `timestamptz(3)`, 40 such inserts that came 20 ms apart stored 50 of 80 rows on 15, and 51 on 18. Directly all were stored.

**Cause.** Under a grain that may be a millisecond, `joinFine` puts a unit in one series for all its keys, which only units with just the same keys share.

**Tried.** No fix was tried for this case, for lack of time. Before, units in each row's series [stalled with no fault](rounded-keys-were-found-by-a-list.md).

**Left to try.** Use each row's series only for units that have waited out a stall.
