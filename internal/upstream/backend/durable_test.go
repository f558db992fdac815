package backend_test

import (
	"fmt"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// commitNotices sends an insert with DurableCondition, calls meanwhile, and counts the notices up to the end of the replies.
func commitNotices(t *testing.T, conn *backend.Conn, meanwhile func()) (undurable, other int) {
	harness.Must(t, conn.Write(wire.AppendQuery(nil, "INSERT INTO t VALUES (1); SELECT WHERE "+backend.DurableCondition)))
	meanwhile()
	for {
		typ, body, err := conn.Next()
		switch {
		case err != nil || typ == wire.MsgReadyForQuery:
			return undurable, other
		case typ == wire.MsgErrorResponse:
			t.Fatal(wire.DecodeError(body))
		case typ == wire.MsgNoticeResponse && backend.UndurableNotice(wire.DecodeError(body)):
			undurable++
		case typ == wire.MsgNoticeResponse:
			other++
		}
	}
}

func TestOnlyAnEndedWaitForAStandbyIsUndurable(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: map[string]string{
			"synchronous_standby_names": "absent", "synchronous_commit": "off", "client_min_messages": "error",
		}})
		admin := pg.Admin()
		admin.Exec(t, `CREATE TABLE t (n int);
			CREATE FUNCTION warn() RETURNS trigger LANGUAGE plpgsql AS
			$$BEGIN RAISE WARNING 'canceling wait for synchronous replication due to user request'; RETURN NULL; END$$;
			CREATE CONSTRAINT TRIGGER warn AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION warn()`)
		for _, end := range []string{"pg_cancel_backend", "pg_terminate_backend"} {
			conn := dial(t, pg, backend.General)
			undurable, other := commitNotices(t, conn, func() {
				stop := fmt.Sprintf("SELECT count(%s(pid)) FROM pg_stat_activity WHERE pid = %d AND wait_event = 'SyncRep'", end, conn.PID)
				harness.Eventually(t, "the commit to wait for the standby", func() bool { return admin.Value(t, stop) == "1" })
			})
			if undurable != 1 || other != 1 {
				t.Errorf("%s: %d undurable notices and %d others, want one of each", end, undurable, other)
			}
		}
	})
}
