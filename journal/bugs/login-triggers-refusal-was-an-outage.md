# A login trigger's refusal was told as an outage

Case: `wrong-login-triggers-refusal-is-told-as-an-outage`. Found by a model testing rights.

**How it showed.** A trigger raised 08004, and the client got 57P03.

**Cause.** Any error of class 08 or 57 counted as a server that cannot serve.

**Fix.** One that has a context is a refusal, unless an interrupt raised it.

**Test.** The case.
