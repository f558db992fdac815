# Lifting literals out of inserts

## The problem

Django, psycopg2, ActiveRecord and psql send values inside the SQL text, so no two of their statements are equal.
To merge them, each statement must be turned into a shape and a list of values, on every row, and the pair must mean
exactly what the text meant. The proxy's whole budget for a row is 12 to 25 µs.

## Options

Time for the reference row with a 200-byte payload as literal SQL, seven runs of 0.3 s on a shared, busy machine.

| Option | µs a statement | Verdict |
|---|---|---|
| PostgreSQL's parser through cgo, to a tree (`pg_query_go`) | 47-57 | over the whole budget |
| The same library's `Normalize` | 6.8-8.7 | gives no values or types, and needs cgo |
| Our grammar on every row (`ParseInsert`, measured on the lifted text) | 12-14 | allocates; too slow for every row |
| **Tokens on every row, the grammar once for each shape** (`Lift`) | 1.1-1.7, no allocation | chosen |

Django's spelling, with quoted names and casts, took 1.6-2.4 µs, and a statement that is not an insert 0.06.
`go test ./internal/sqltext -run - -bench Lift` repeats the last row.

The cost of the split is that `Lift` must be right without knowing the grammar. Its rule is that whatever it gets
wrong must come out as text that `ParseInsert` refuses: `char 'abc'` becomes `char $1`, which is not SQL.

## What had to be exact

- **Numbers keep the server's types.** `007` is an int4 and `1e3` a numeric. The server folds a minus sign into the
  constant, so `-2147483648` is an int4, but not before a cast, so `-5::text` is an error. It also folds through
  parentheses and further signs; those are refused.
- **`ARRAY[..]` becomes one value,** or every length would be a shape. That is done only where the array is a
  column's whole value, because a cast further out, even beyond parentheses, is applied to each element as written.
  Strings are always quoted, so a type with another delimiter (`box`) fails instead of being misread, and the row
  runs alone. An array with a NULL is lifted element by element, since the text form depends on `array_nulls`.
- **Refused, because the text alone does not decide the meaning:** `\v` (the server's version),
  restricted intervals, and clock words in a prepared statement. Clock words are matched
  as whole words; a substring match would have refused every payload with "unknown" in it.

## Spellings that a server may refuse

`E'\''` fails under `backslash_quote = off`, and `0xff`, `0o7`, `0b1` and `1_000` before PostgreSQL 16. At first they passed through.
But a server that accepts them always reads them alike, so the only question is whether it does.

| Option | Verdict |
|---|---|
| Put the answer in the session's dialect | The server does not report `backslash_quote`, so a reload would go unseen |
| Merge nothing while it is off, as with `array_nulls` | Such sessions merge today |
| **Make it a condition of the form, which each flush checks before its commit** | Exact across a reload or a new primary. Such rows get a batch of their own |

The default, `safe_encoding`, refuses `\'` only in encodings such as SJIS, whose sessions never merge. Three things still pass through.
`\v` has two meanings, so it would need two decoders. A plain string with a backslash under `standard_conforming_strings = off` may
draw a warning with a position in the client's text. Hexadecimal beyond 64 bits would need long arithmetic on client input.

## How it was checked, and what that found

| Check | Size | Found |
|---|---|---|
| Byte-level fuzzing against PostgreSQL 17's parser, first version | 0.7 million inputs | nothing |
| Every derivation of up to three choices from a grammar of 98 expression forms and 37 type forms | 1.8 million statements, 524,146 accepted and compared | two faults, below; then nothing |
| `FuzzLexer`, `FuzzLift`, `FuzzParseInsert` with that grammar, 8 minutes each on two workers | 1.6, 2.3 and 2.3 million inputs | nothing |
| Values and types on real servers, as written and as lifted | 11,200 rows that succeed both ways, on 15 and 18 | nothing |

The wrong guess was that coverage-guided fuzzing would find grammar faults. Mutated bytes are almost never an
accepted insert, and the oracle allows only a few thousand inputs a second. Plain enumeration found in one second
what fuzzing had missed: `text 'a'.a`, a syntax error, became `$1::text.a`, a valid cast. It also showed that
`float(1)` was reported as having a modifier, when it names another type. `-derivation-length 3` repeats the long runs.

The oracle has a blind spot. Its scanner is changed to report comments, so it refuses a comment before a string's
continuation or around `UESCAPE`, which real servers accept. The fuzzers leave those inputs out, and the test on real
servers covers them.
