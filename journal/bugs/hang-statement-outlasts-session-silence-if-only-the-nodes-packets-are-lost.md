# A statement outlasted `session-silence` if only the node's packets were lost

Case: `hang-statement-outlasts-session-silence-if-only-the-nodes-packets-are-lost`. Found by a model looking into a test that failed by chance.

**How it showed.** It waited for nearly three times as long.

**Cause.** Silence was counted from the last acknowledgment, and each copy of a packet that the peer resends has one.

**Fix.** It also counts from when the node began to resend without progress, unless the peer's window is shut.

**Test.** The case.
