// Package upgrade lets a node change its binary while its clients stay connected.
//
// A node is then several processes. The newest accepts connections, and each older one serves its own clients until the
// last has left. The first process is also the keeper: it holds the listening sockets, starts the others, divides the
// node's limits among them, and passes their questions on. It outlives its own clients, so that whatever started the node
// goes on seeing one process ID, one exit status and one place for signals.
//
// The processes are of different versions. So a message may gain fields and a process may gain topics, but none may change its meaning.
package upgrade
