# A call emitted its message twice

Case: `loss-call-that-is-sent-again-emits-its-message-twice`. Found by a model testing merged reads and shared plans.

**How it showed.** A slot had one event twice, after an `ANALYZE` of another table.

**Cause.** The call was rolled back and sent again. No rollback takes back such a message.

**Fix.** Nothing is guarded behind its Execute any more, and a statement that runs functions gets no guard at all. See [nothing-runs-twice](../nothing-runs-twice.md).

**Test.** The case, and `TestNothingRunsTwice`.
