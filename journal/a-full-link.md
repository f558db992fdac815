# A full link

**Problem.** Linux sends a request's acknowledgment with the reply only if that comes within 40 ms. So a late node sends two packets for a row. If its link cannot carry those, its flushes wait in the same queue, and all rows stay late.
[Separate machines showed it](where-the-time-goes.md#the-fifth-question): 2.12 packets a row on a node whose cores were taken, against 1.13. Its tunnel carried 45,000 packets a second, and it needed 49,000.

## Options

| Option | Verdict |
|---|---|
| A priority for the backends' packets | Judged on paper. The queue is the tunnel's own, behind the kernel's, and so is a cloud's |
| Put off the acknowledgment for longer | The kernel bounds that by the round trip |
| Pace by the flushes' time | Judged on paper. A slow server looks the same, and would get smaller batches |
| One window for all replies, with prompt ones first | In the model, prompt ones then turned late in waves. It did not catch up in 14 of 24 worlds |
| *An eager window:* it closes when replies seem to queue for 8 ms ([patch](eager-window.patch)) | It cures the most, but a client that puts off its acknowledgment looks the same. A tester's distant clients lost a third of their rate on an empty link |
| *One round trip for each flush* ([patch](one-trip-at-any-distance.patch)) | No clear gain beside the window: flushes of about 42 ms against 45 to 50, in one run each. It costs the server 12% |
| **A window for late replies only, which closes on sure signs** | Chosen |

## What was built

1. **After a late reply, the socket puts off acknowledgments again** (`TCP_QUICKACK` off). Otherwise the next request costs a second packet too.
2. **The window.** One reply in eight is a sample, and the kernel says whether it has arrived. Nothing is sampled while requests take under 35 ms. It closes if half of the samples are 50 ms overdue with none overtaking them, or an eighth are lost.
   Prompt replies never wait for it. Late ones leave as fast as keeps the link's queue near 4 ms, and at least one after eight prompt ones. If no reply gets quick, it opens, for four times as long each time.
3. **The server is asked whether a delay is its own.** An empty request's extra time counted as the server's lack of cores, which made flushes fewer and larger: rows parked for 25 ms behind three flights. That was the node's own queue.
   From a delay of 1 ms the server now times a sleep of 1 ms, and no more than twice its lateness counts.
4. **The room for claims is lifted** where an empty request's usual trip would fill it. The trip has no commit in it, so a stalled standby does not lift it. Only a unit test shows this; it was not timed.

## What each gains

Three nodes with 40,000 clients, each losing 48% of its cores to a program and stopped once for 1 s, so no p99 can be under 1,100. Each ran another build, for 16 s. p50 and p99 in ms:

| Build | First machine | Second | Third, whose host took a little more |
|---|---|---|---|
| 0.4.0 | | 629, 2,103 | 1,768, 5,566; 2,056, 5,669 |
| All four, with the eager window | 493, 1,516 | 54, 1,209 | 1,097, 2,910 |
| That without the window | 284, 2,031 | | 1,416, 9,241 |
| Without the first change | | 107, 1,314 | |
| Without the third | 419, 1,647 | | |
| **As built** | 52, 1,373 | 359, 1,585 | |

The window ends the lost packets, 200 a second against 5,500 and 11,000, and with them the tail of seconds. The first change gave 1.53 packets a row against 1.94, and the third batches of 130 to 200 against 426. Each is one run, and runs of one build differ as much.
With 30% taken on these hosts, all builds caught up. On one machine, a node with a link of 7,500 packets a second never caught up before, and does now.

## Wrong guesses

- We gave up if requests did not become prompt. Under a slow standby they cannot, and the window was open just when packets were lost: a p99 of 5.3 s against 1.0.
- We shrank it on each slow sample. A host that takes cores delays many replies with no queue, and that node's rate fell to half. It now shrinks only if none has been quick for 30 ms.
- We took any reply that was 50 ms overdue for a sign. Clients with 40 ms of jitter then had a p99 of 400 to 770 ms, against 185.

## What stays

- If the server's answers take over 35 ms anyway, each row costs two packets, and the link must carry them.
- Few clients cannot fill a queue for 50 ms, but a flush with two trips is late from about 17. One of the model's twelve worlds, with 677 clients, still has 6% late rows after 7 s. The test has it as an expected failure.
  Real nodes with 250 and 400 clients caught up, with flushes of one trip. The eager window cures that world.
- Clients that all put off acknowledgments for 100 ms or more, behind a slow server, close the window in vain, ever more seldom.
