# A listener's committed insert got only an error

Case: `wrong-committed-insert-of-a-latin1-listener-gets-only-an-error`. Found by a model testing uncertain outcomes.

**How it showed.** A client in LATIN1 inserted a row whose trigger notified it with a character that LATIN1 lacks. It got FATAL 22P05 and no tag, though the row was stored.

**Cause.** The server converts a notification behind the commit, and any failure there is FATAL. The node took each FATAL of that class for the statement's own under `exit_on_error`, and withheld the tag.

**Fix.** Where the node would withhold a tag, a FATAL error of conversion is a loss with an uncertain outcome: 08007. The tag cannot be given, since nothing has shown the commit to be durable.

**Test.** The case.
