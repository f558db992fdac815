// Package plain proves what a statement may leave in a server session. It does no I/O of its own.
//
// It is a whitelist. A statement is Plain only if its command is known, and all that its words can reach, in every
// namesake, is known to leave nothing. It is Listed if all that it may leave is of a kind that the server can list.
// Whatever is not understood makes an Owner: an unknown command, function, language, sort of relation or server version,
// text that does not lex, a limit that is passed, or a definition that has not been read.
//
// A proof has two steps:
//
//  1. A scanner turns text into facts: what it does by itself, and the names that it uses. The scanner resolves nothing,
//     and where a word's role is in doubt it takes every role. For PL/pgSQL it also follows the values of variables, so
//     that the text of an EXECUTE becomes a set of templates, which it scans in turn.
//  2. A walk follows those names through the definitions that package catalog has read, and gathers their facts.
//
// A Verdict holds for the definitions that it rests on. Its user must learn whether those still held when the
// statement ran: see Verdict.Verified and Prover.Refresh.
//
// Study makes the same walk for merging, and notes all that a function does inside its transaction: see Work.
//
// Functions in C are taken at their word, and so are those that the operator vouches for.
package plain
