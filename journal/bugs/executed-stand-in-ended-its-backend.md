# An executed stand-in ended its backend

Case: `crash-executed-stand-in-ends-its-backend`. Found by a model testing [the fix of empty stand-ins](function-executed-an-empty-stand-in.md), which caused it. No release has it.

**How it showed.** Under `unproved-code=share` or `plain-functions`, a function's `EXECUTE` of a prepared statement gave 08007 in autocommit.

**Cause.** The stand-in was a `ROLLBACK TO`. Inside a function and outside a block, the server answers that with FATAL.

**Fix.** It is empty again, and has one or two parameters, whichever its statement has not, of a type that no value has. So the `EXECUTE` gets 42601.
At first it had one more than its statement, which can overflow: `wrong-deallocate-fails-for-a-statement-with-65535-parameters`.
A failed transaction's stand-ins must keep their parameters, and are closed when it recovers.

**Cost.** The error no longer names the proxy.

**Test.** The case.
