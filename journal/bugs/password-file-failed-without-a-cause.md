# A password file failed without naming the cause

Found by a model testing the operator's tools.

**How it showed.** A file with a trailing space, or in UTF-16, gave only "password authentication failed".

**Cause.** The file is read byte for byte, but for its last line breaks.

**Fix.** A file with a zero byte is refused, since no password has one. A password may end in a space, so nothing more is trimmed. But if the server
refuses it, the error names white space at either end, a second line or a byte order mark. It costs nothing.

**Test.** `TestCheck` in test/operation.
