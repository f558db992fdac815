// Package record holds what each client of a load sent and got back, in a form
// small enough to keep every attempt of a long run, and summarises it.
package record

import (
	"fmt"
	"time"
)

// Token names one attempt of one client. It travels inside the row, so a row
// that is stored twice is seen even in a table with no key.
type Token uint64

// NewToken returns the token of a client's nth attempt, counted from zero.
func NewToken(client, n int) Token { return Token(client)<<32 | Token(n) }

// Client returns the number of the client that made the attempt.
func (t Token) Client() int { return int(t >> 32) }

// Index returns the attempt's place among its client's.
func (t Token) Index() int { return int(uint32(t)) }

func (t Token) String() string { return fmt.Sprintf("client %d attempt %d", t.Client(), t.Index()) }

// Outcome is what a client may conclude from its reply.
type Outcome uint8

// The outcomes.
const (
	Acked     Outcome = iota // success, for one row
	Skipped                  // success, for no row
	Failed                   // an error, after which the connection was ready again
	Uncertain                // a lost connection, a timeout, or error 08007
)

func (o Outcome) String() string {
	return [...]string{"acknowledged", "skipped", "failed", "uncertain"}[o]
}

// Code is an SQLSTATE. It is zero where there was no error message.
type Code [5]byte

// CodeOf converts an SQLSTATE.
func CodeOf(s string) (c Code) {
	copy(c[:], s)
	return c
}

func (c Code) String() string {
	if c == (Code{}) {
		return "none"
	}
	return string(c[:])
}

// Refusal reports whether the code blames the state of the service, not a row:
// a connection, resources, an operator, the system, or a read-only server.
func (c Code) Refusal() bool {
	switch string(c[:2]) {
	case "08", "53", "57", "58":
		return true
	}
	return string(c[:]) == "25006"
}

// Flags are what a client noticed about a reply.
type Flags uint8

// The flags.
const (
	Seen    Flags = 1 << iota // the client read its row back
	Unseen                    // the client looked for its row and did not find it
	Foreign                   // the error's detail describes some other row
	Garbled                   // the reply's rows and command tag do not fit the statement
)

// Attempt is one statement and its reply. The statement itself is not kept: its
// workload makes it again from the token and Due. Times count from the log's
// Start, in whole microseconds.
type Attempt struct {
	Due     time.Duration // when the schedule wanted it sent
	Sent    time.Duration
	Done    time.Duration
	Value   int64 // the returned ID, count or selected value
	Time    int64 // the returned time, in microseconds since 1970
	Rival   Token // if not 0, the attempt whose key it raced for
	Outcome Outcome
	Flags   Flags
	Node    uint8 // which of the load's addresses it went to
	Code    Code
}

// Connect is a connection made by a client.
type Connect struct {
	At   time.Duration // negative for one made before the start
	Node uint8
}

// Client is everything that one client did.
type Client struct {
	ID        int
	Attempts  Attempts // in the order sent; the index is the token's
	Connects  []Connect
	ReadBacks map[int]time.Duration // by attempt, when the select of its row was answered
	Next      time.Duration         // at a fixed rate, when the first attempt never sent was due
}

// Log is the record of one process's clients, whose times share a clock.
type Log struct {
	Start    time.Time
	End      time.Duration // when the clients stopped sending
	Interval time.Duration // the mean between a client's attempts; zero in a closed loop
	Skew     time.Duration // the most by which the database's clock may differ from Start's
	Clients  []Client
}
