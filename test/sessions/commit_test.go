package sessions

import (
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// The proxy's probes run before the Sync of a COMMIT, where a cancel may hit them.
func TestCancelsAroundCommit(t *testing.T) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		s := quietStage(t, pg, fewBackends...)
		c := s.proxied.Dial(t)
		var done atomic.Bool
		var pause atomic.Int64 // between cancels
		stopped := make(chan error, 1)
		defer done.Store(true)
		go func() {
			var err error
			for err == nil && !done.Load() {
				err = c.Cancel(s.proxy.Addr)
				time.Sleep(time.Duration(pause.Load()))
			}
			stopped <- err
		}()
		rollBack := func() {
			harness.Eventually(t, "a ROLLBACK to get past the cancels", func() bool { return c.Query("ROLLBACK").Code() != canceled })
		}
		var stored []string
		const transactions, most = 300, 1300
		for n := 0; n < transactions || len(stored) == 0; n++ {
			if n == most {
				t.Fatal("no transaction has committed")
			}
			pause.Store(int64(max(0, n-transactions)) * int64(time.Millisecond)) // on a busy machine few get past the cancels
			if c.Do(harness.Query(fmt.Sprintf("BEGIN; INSERT INTO t (k) VALUES (%d)", n))).Failed() {
				rollBack()
				continue
			}
			switch replies := c.Do(harness.Query("COMMIT")); {
			case !replies.Failed():
				stored = append(stored, strconv.Itoa(n))
			case replies.Code() != canceled || replies.Lines("CommandComplete") != nil:
				t.Errorf("COMMIT:\n%v", replies)
			default:
				rollBack()
			}
		}
		done.Store(true)
		harness.Must(t, <-stopped)
		if got := s.behind.Rows(t, "SELECT k FROM t ORDER BY k"); !slices.Equal(got, stored) {
			t.Errorf("%d rows were acknowledged and %d are stored", len(stored), len(got))
		}
	})
}

func TestTagFollowsTheNoticesOfItsCommit(t *testing.T) {
	t.Parallel()
	const vetted = `CREATE TABLE vetted (k int);
CREATE FUNCTION vet() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'checking'; PERFORM 1 / NEW.k; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER vet AFTER INSERT ON vetted INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION vet()`
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		s := quietStage(t, pg)
		s.direct.Exec(t, vetted)
		s.behind.Exec(t, vetted)
		c := s.connect(t, asIs)
		for _, rest := range []string{"(0)", "(1)", "(0) RETURNING k", "(1) RETURNING k"} {
			sql := "INSERT INTO vetted VALUES " + rest
			s.same(t, sql, c.direct.Query(sql), c.proxied.Query(sql))
		}
		direct, proxied := s.direct.With("application_name", "named").Dial(t), s.proxied.With("application_name", "named").Dial(t)
		for _, rest := range []string{
			"(0); RESET ALL", "(1); RESET ALL", "(0); RESET application_name;", "(0); SET LOCAL application_name TO DEFAULT",
			"(1); RESET ALL; SELECT 1 / 0", "(0); RESET ALL; RESET ALL", "(0); RESET ALL; SELECT 2",
		} {
			sql := "INSERT INTO vetted VALUES " + rest
			s.same(t, sql, direct.Query(sql), proxied.Query(sql))
		}
	})
}

func TestSkipIsDurableInATransactionThatOnlyHasAnID(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := stageWithoutStandby(t, install)
		s.behind.Exec(t, "DROP TABLE relaxing, obeying, with_deferred", // any deferred trigger would bring a barrier anyway
			"ALTER TABLE again ADD made_by xid8 DEFAULT pg_current_xact_id()")
		expectWait(t, s, s.proxied.Dial(t), harness.Extended("SELECT obey('repeat')"), "a skip by dynamic SQL")
	})
}
