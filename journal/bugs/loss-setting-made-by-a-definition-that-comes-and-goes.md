# A setting made by code that came and went was lost

Case: `loss-setting-made-by-a-definition-that-comes-and-goes`. Found by a model testing sessions.

**How it showed.** A function's body or a domain's check lived for less than one transaction, and made a custom setting there. The client then read NULL.

**Cause.** The server cannot list custom settings, and no lasting definition had the name.

**Fix.** A sweep also asks for the names that statements have read, and a client that has met a change of code is refused any other with 55000. The case accepts that refusal. [Two forms stay open](../settings-in-doubt.md).

**Test.** The case.
