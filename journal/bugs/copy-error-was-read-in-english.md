# A failed COPY shifted a client's replies on a Japanese server

**Found by** a model testing drivers. Case: `wrong-failed-copy-shifts-replies-on-a-japanese-server`.

**How it showed.** With `lc_messages` in Japanese or Korean, a `COPY FROM` sent by libpq's extended protocol met a bad row. Each later insert
then got the `RETURNING` row of the one before.

**Cause.** [A fix](copy-that-fails-at-once.md) looked for "COPY " in the error's context, to tell whether the server had begun to read. Without that
word it answered a Sync that the server would have ignored.

**Fix.** No text is read. The Sync is answered only if the client has sent no data, or the error has no context. If a statement trigger fails while data
is on its way, the client gets one ReadyForQuery where the server may send two. It has to accept one, since a bad row gives that. It costs nothing.

**Test.** `TestCopyThatFailsOnItsDataIgnoresItsFirstSync` in `test/sessions`.
