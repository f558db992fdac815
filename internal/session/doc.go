// Package session serves one admitted client, so that it cannot tell that it has no backend of its own.
//
// A session is one goroutine, and takes each request down one of two paths.
//
// Locally (local.go, insert.go, builtin.go, begin.go). A request that is a whole transaction is first offered to the
// merge engine, or answered from the session's own state if it is a ping, a reset or a BEGIN. No backend is held.
// While a client does nothing but insert among many others, that path runs in the dock instead (docked.go).
//
// Through a backend (acquire.go, forward.go, reply.go, conclude.go, save.go, scrub.go). Anything else leases a backend
// until the server reports that no transaction is open. Package lease has the phases. Three invariants hold:
//
//  1. A backend returns to the pool only with the server's confirmation of a scrub that followed its client's last
//     message, and with no cancel on its way. Otherwise it is closed. See package lease.
//  2. Analysis (packages classify and hint) decides only what is saved for the owner. No wrong hint lets state reach
//     another client.
//  3. A scrub takes no lock, temporary table or channel behind its owner's back. It begins with a test that stops it
//     if the backend is not as the hint expects, and code that the hint cannot see into costs a read of all the state.
//
// Mostly there is nothing to save, and the scrub travels behind the client's commit.
//
// The relay is half duplex. Every message sent to a backend is queued as an op, and package pipeline tells when the
// server has no more to say. The session writes a bounded run of messages to an idle server, reads until the queue is
// empty, and only then reads the client again. Neither side can therefore block the other, nothing is buffered without
// bound, and no second goroutine is woken. A goroutine for each direction is the obvious design, but costs a hand-off
// or a lock on every message. Only COPY FROM and a long pause inside a transaction need both sockets watched, and
// borrow a goroutine for as long as they last.
package session
