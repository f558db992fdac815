# Reading that waits in an even queue takes the next seconds key

Case: loss-reading-that-waits-in-an-even-queue-takes-the-next-seconds-key

Found by a model trying suspected losses.

**How it showed.** Devices report every 1.01 s, in a transaction, ON CONFLICT DO NOTHING under a key of date_trunc('second', now()). For some seconds more clients sleep in statements than the node has backends, so its queue moves evenly with a wait of a few tenths of a second. There is no fault, and the server is idle. Directly every reading is stored. Through a node one reading slips into the next second, and the punctual one behind it is skipped. Nobody gets 40001.

**Cause.** Engine.Weigh (internal/merge/hold.go) calls a hold below max-hold in a moving queue Shifted, and lateStarts.admits (late.go) then refuses only beside a rival that was held too. Writes that were not held are neither noted nor judged.

**Fix.** A write under a key in seconds is refused if a half second of the server's clock has turned while it was queued. See [one judge of late times](../one-judge-of-times.md).

**Test.** test/known/timed/loss-reading-that-waits-in-an-even-queue-takes-the-next-seconds-key.py. For the kind, internal/plain/testdata/late.sql and test/merging/late_test.go.
