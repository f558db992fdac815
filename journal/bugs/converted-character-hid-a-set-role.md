# A character that the conversion changes hid a SET ROLE

Case: `leak-character-that-the-conversion-changes-hides-a-set-role`. Found by a model testing the fixes of the lexer.

**How it showed.** The next client ran as that role.

**Cause.** The server reads a text after converting it. One pair of SHIFT_JIS_2004 becomes a backslash, and two spellings of a dollar quote's tag can become one.

**Fix.** The lexer reads neither an escaped string with that pair, nor a tag beyond ASCII outside UTF8, so the text is not proved. Trying all one- and two-byte characters in each of the server's conversions on 15 showed no other that becomes a backslash or quote in a server encoding.

**Test.** The case.
