package access

import (
	"net"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// libpq goes on to its next host only if no AuthenticationOk has come before the 57P03.
func TestLoginThatADrainOvertakesIsRefusedBeforeAuthenticationOk(t *testing.T) {
	s := oneSite(t)
	proxy := harness.StartProxy(t, s.URL, "--drain-timeout", "10m", "--login-timeout", "10m")
	s.app.Via(proxy.Addr).Dial(t).MustQuery(t, "BEGIN; SELECT 1") // keeps the node running
	conn, err := net.Dial("tcp", proxy.Addr)
	harness.Must(t, err)
	defer conn.Close()
	client := pgproto3.NewFrontend(conn, conn)
	client.Send(&pgproto3.SSLRequest{})
	harness.Must(t, client.Flush())
	_, err = conn.Read(make([]byte, 1))
	harness.Must(t, err)

	proxy.Signal(t, syscall.SIGTERM)
	harness.Eventually(t, "the listener to close", func() bool {
		other, err := net.Dial("tcp", proxy.Addr)
		return err != nil || other.Close() != nil
	})
	client.Send(&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: map[string]string{"user": "postgres"}})
	harness.Must(t, client.Flush())
	first, err := client.Receive()
	harness.Must(t, err)
	if e, ok := first.(*pgproto3.ErrorResponse); !ok || e.Code != "57P03" {
		t.Errorf("the first reply is %#v", first)
	}
}
