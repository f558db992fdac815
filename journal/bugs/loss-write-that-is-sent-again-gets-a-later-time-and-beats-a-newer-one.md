# A write that was sent again beat a newer one

Case: `loss-write-that-is-sent-again-gets-a-later-time-and-beats-a-newer-one`. Found by a model testing merged reads and shared plans.

**How it showed.** Of two updates guarded by `at < now()`, the older won.

**Cause.** A failed guard rolled back the whole transaction, and the next had a later `now()`.

**Fix.** No block is opened again, and a write outside a block gets no guard. So no write's `now()` moves, and none is refused for it.

**Test.** The case, in test/known/fixed.

Under default limits on a starved machine, the original case can get 40001 in its warm-up. That is the refusal of a write that has waited for its first backend (`max-hold`), and no second try.
