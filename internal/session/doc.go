// Package session serves one admitted client, so that it cannot tell that it has no backend of its own.
//
// A session is one goroutine, and takes each request down one of two paths.
//
// Locally (local.go, insert.go, builtin.go). A request that is a whole transaction is first offered to the
// merge engine, or answered from the session's own state if it is a ping or a reset. No backend is held.
//
// While a client does nothing but insert among many others, that path runs in the dock instead (docked.go).
//
// Through a backend (lease.go, forward.go, reply.go, settle.go). Anything else leases a backend until the
// server reports that no transaction is open. The session's settings are applied first, and its prepared
// statements as they are needed. Before the backend goes back, the session settles: it reads out whatever
// state its statements could have left and takes that along, or keeps the backend if the state cannot move.
// So a backend in the pool carries nothing of any client but the settings that it declares.
//
// The relay is half duplex. Every message sent to a backend is queued as an op, and the protocol fixes
// which reply ends each op, so the session knows when the server has no more to say. It writes a bounded
// run of messages to an idle server, reads until the queue is empty, and only then reads the client again.
// Neither side can therefore block the other, nothing is buffered without bound, and no second goroutine is
// woken. A goroutine for each direction is the obvious design, but costs a hand-off or a lock on every
// message. Only COPY FROM and a long pause inside a transaction need both sockets watched, and borrow a
// goroutine for as long as they last.
package session
