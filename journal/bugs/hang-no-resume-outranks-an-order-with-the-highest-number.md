# No order could follow one with the highest number

Case: `hang-no-resume-outranks-an-order-with-the-highest-number`. Found by a model reading the code for orders.

**How it showed.** `RESUME ALL NODES` gave 57014 for good, after the proxy's role had written such a pause by hand.

**Cause.** Each order's number is above the last, and that overflowed.

**Fix.** A number over a century ahead is no order. That bound moves, so there is always a next.

**Test.** The case.
