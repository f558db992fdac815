package session

import (
	"bytes"
	"net"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// trap is a connection whose reader has a bug that a word trips.
type trap struct{ net.Conn }

func (c trap) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if bytes.Contains(p[:n], []byte("trap")) {
		panic("a bug")
	}
	return n, err
}

func TestAPanicEndsOnlyItsOwnSession(t *testing.T) {
	r := newRig(t, "CREATE TABLE lines (v text)")
	other := r.connect()
	for where, requests := range map[string][][]byte{
		"between requests": {nil, query("SELECT 'trap'")},
		"in a transaction": {query("BEGIN; SELECT pg_advisory_lock(1); INSERT INTO lines VALUES ('lost')"), query("SELECT 'trap'")},
		"in a COPY":        {query("COPY lines FROM STDIN"), []byte("d\x00\x00\x00\x09trap\n")},
	} {
		c := r.connectBy(func(conn net.Conn) net.Conn { return trap{conn} })
		for _, request := range requests {
			_, err := c.conn.Write(request)
			harness.Must(t, err)
			for typ := byte(0); len(request) > 0 && typ != 'Z' && typ != 'G' && err == nil; {
				typ, _, err = c.in.Next()
			}
		}
		harness.Eventually(t, "the end of a session "+where, func() bool { return len(r.Clients()) == 1 })
		other.do(query("SELECT pg_advisory_xact_lock(1), 1 / (count(*) = 0)::int FROM lines"))
	}
}
