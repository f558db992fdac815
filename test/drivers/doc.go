// Package drivers runs real drivers and ORMs through the proxy. The tests need
// the build tag "drivers" and what ./setup installs; ./run sees to both.
//
// Each program under clients/ plays an application with one connection, or a
// pool of one. It takes the name of a set-up as its argument and finds its
// server in libpq's environment variables. It inserts each line of standard
// input into the table history, and never sends a row again by itself. A line
// has six fields, separated by tabs:
//
//	workflow_id  a UUID
//	seq          an integer
//	kind         text, or nothing for NULL
//	payload      JSON
//	blob         bytes in hexadecimal
//	tags         texts separated by "|"
//
// Where the Go, Java, Node and Python programs write their SQL out, the variable
// STATEMENT replaces it. It has the fields as $1 to $6, in that order.
//
// If COPIES is set, the set-ups in units_test.go insert each row so many times, in
// their driver's way to send several, and answer with the last ID.
//
// The program answers each line with one of these, where STATE is the SQLSTATE
// if the driver reports one, and otherwise "-":
//
//	ok ID
//	error STATE MESSAGE
package drivers
