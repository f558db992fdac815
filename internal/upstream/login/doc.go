// Package login knows what the server makes of a role in a database, and which of its clients may stay when that changes.
package login
