package sessions

import (
	"bytes"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// wakeLate has any server pass for PostgreSQL 19, and has the shared backend, or else all others, send a notification
// that says "own" only with their next. That is what 19 does while another notifier has yet to send its signal.
func wakeLate(r *faultlink.Relay, shared bool) {
	var held sync.Map
	r.SetRule(func(m faultlink.Message) faultlink.Action {
		if version, ok := bytes.CutPrefix(m.Body, []byte("server_version\x00")); ok && m.Is(faultlink.ToClient, wire.MsgParameterStatus) {
			copy(version, "19")
		}
		if !m.Is(faultlink.ToClient, wire.MsgNotificationResponse) || shared != (m.Link.Application() == "pgcarpool listen") {
			return faultlink.Action{}
		}
		if bytes.HasSuffix(m.Body, []byte("\x00own\x00")) {
			held.Store(m.Link, string(wire.Append(nil, m.Type, m.Body)))
			return faultlink.Action{Send: faultlink.Nothing}
		}
		if late, ok := held.LoadAndDelete(m.Link); ok {
			return faultlink.Action{Ahead: late.(string)}
		}
		return faultlink.Action{}
	})
}

func TestOwnNotificationIsKnownWhenItsBackendWakesLate(t *testing.T) {
	expectSendersDespiteLateWake(t, false)
}

func TestOwnNotificationIsKnownWhenTheSharedBackendWakesLate(t *testing.T) {
	expectSendersDespiteLateWake(t, true)
}

func expectSendersDespiteLateWake(t *testing.T, shared bool) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		wakeLate(r, shared)
		s.behind.Exec(t, `CREATE TABLE triggered AS SELECT 1 AS n; CREATE TABLE ruled AS SELECT 1 AS n;
			CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NOTIFY news, 'own'; RETURN NULL; END$$;
			CREATE TRIGGER announce AFTER UPDATE ON triggered EXECUTE FUNCTION announce();
			CREATE RULE announce AS ON UPDATE TO ruled DO ALSO NOTIFY news, 'own'`)
		c := s.proxied.Dial(t)
		c.MustQuery(t, "LISTEN news")
		var heard []pgproto3.NotificationResponse
		c.Rewrite = func(m pgproto3.BackendMessage) {
			if n, ok := m.(*pgproto3.NotificationResponse); ok {
				heard = append(heard, *n)
			}
		}
		for _, sql := range []string{"NOTIFY news, 'own'", "SELECT pg_notify('news', 'own')", "UPDATE triggered SET n = 2", "UPDATE ruled SET n = 2"} {
			for range 3 { // the first runs read definitions, so their proof is not relied on
				heard = nil
				c.MustQuery(t, sql)
				s.behind.Exec(t, "NOTIFY news, 'other'")
				harness.Eventually(t, "both notifications", func() bool {
					c.MustQuery(t, "SELECT 1")
					return len(heard) >= 2
				})
				if len(heard) != 2 || heard[0].Payload != "own" || heard[0].PID != c.PID || heard[1].PID == c.PID {
					t.Fatalf("%s: a client with process ID %d got %v", sql, c.PID, heard)
				}
			}
		}
	})
}
