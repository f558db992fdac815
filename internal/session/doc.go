// Package session serves one admitted client, so that it cannot tell that it has no backend of its own.
//
// A session is one goroutine, and takes each request down one of two paths.
//
// Locally (local.go, insert.go, builtin.go, begin.go). A request that is a whole transaction is first offered to the
// merge engine, or answered from the session's own state if it is a ping, a reset or a BEGIN. No backend is held.
// While a client does nothing but insert among many others, that path runs in the dock instead (docked.go).
//
// Through a backend (acquire.go, forward.go, reply.go, conclude.go). Anything else leases a backend until the server
// reports that no transaction is open. Package lease has the phases, and package plain proves each statement (reach.go).
//
//  1. A client leaves a backend only if all that it ran there is proved. Otherwise it owns that (owner.go).
//  2. A proof counts only once the check behind the transaction has passed (check.go, and package link). The last reply waits for that.
//  3. A backend returns to the pool only with the server's confirmation of that check or of a scrub, and with no cancel on
//     its way. What the server can list is read back first (save.go, scrub.go).
//  4. Another client's plan counts only if it is shown to equal a new one (share.go).
//
// Package link has what a transaction has done on its backend. The socket and the node's own queries belong to package relay, and
// what a client may be sent to package output.
// Package txn has where the client is in the protocol, and keeps a block that holds no work (begin.go, chain.go, gate.go).
// When a request is refused or its backend is lost, package ending decides what the client is told (refusal.go, loss.go, end.go).
package session
