package sessions

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Each of these has a server of its own, since other tests' nodes may have the same node-id.
func eachLoneNode(t *testing.T, test func(t *testing.T, s *stage, pg *harness.Postgres)) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := script{undisturbed: true}.server(t, install)
		test(t, quietStage(t, pg), pg)
	})
}

func expectSignalled(t *testing.T, replies harness.Transcript) {
	t.Helper()
	if replies.Failed() || !slices.Equal(replies.Rows(), []string{"t"}) {
		t.Fatalf("got:\n%v", replies)
	}
}

func TestCancelByProcessIDReachesItsClient(t *testing.T) {
	eachLoneNode(t, func(t *testing.T, s *stage, _ *harness.Postgres) {
		target, caller, locker := s.proxied.Dial(t), s.proxied.Dial(t), s.behind.Dial(t)
		for _, call := range []harness.Step{
			harness.Query(fmt.Sprintf("SELECT pg_cancel_backend(%d)", target.PID)),
			harness.Extended("SELECT pg_cancel_backend($1);", target.PID),                                // as Knex does
			harness.Extended("SELECT pg_cancel_backend($1::INTEGER) AS pg_cancel_backend_1", target.PID), // and SQLAlchemy
		} {
			harness.Must(t, target.Send(harness.Query(longSleep)))
			awaitRunning(t, s.behind, "pg_sleep(1000)", 1)
			expectSignalled(t, caller.Do(call))
			expectEnding(t, target.Receive(), canceled, "I")
		}

		locker.MustQuery(t, "BEGIN; INSERT INTO t (k) VALUES (1)")
		harness.Must(t, target.Send(harness.Extended("INSERT INTO t (k) VALUES ($1)", 1)))
		answer := make(chan harness.Transcript, 1)
		go func() { answer <- target.Receive() }()
		harness.Eventually(t, "the insert's end", func() bool {
			expectSignalled(t, caller.Do(harness.Extended("SELECT pg_cancel_backend($1)", target.PID)))
			return len(answer) > 0
		})
		expectEnding(t, <-answer, canceled, "I")
		locker.MustQuery(t, "ROLLBACK")
		expectValues(t, target, "SELECT k FROM t")
	})
}

func TestTerminatedClientIsToldInPlaceOfItsResult(t *testing.T) {
	eachLoneNode(t, func(t *testing.T, s *stage, _ *harness.Postgres) {
		locker := s.behind.Dial(t)
		locker.MustQuery(t, "BEGIN; INSERT INTO t (k) VALUES (1)")
		for _, sql := range []string{"INSERT INTO t (k) VALUES (1)", "BEGIN; INSERT INTO t (k) VALUES (1); COMMIT"} {
			target := s.proxied.Dial(t)
			harness.Must(t, target.Send(harness.Query(sql)))
			awaitRunning(t, s.behind, sql, 1)
			expectSignalled(t, s.proxied.Dial(t).Query(fmt.Sprintf("SELECT pg_terminate_backend(%d)", target.PID)))
			if replies := target.Receive(); replies.Code() != "57P01" || !replies.Broken() {
				t.Errorf("%s:\n%v", sql, replies)
			}
		}
		locker.MustQuery(t, "ROLLBACK")
		expectValues(t, locker, "SELECT k FROM t")
	})
}

func TestTerminateByProcessIDFollowsTheServersRules(t *testing.T) {
	eachLoneNode(t, func(t *testing.T, s *stage, pg *harness.Postgres) {
		pg.Admin().Exec(t, "CREATE ROLE stranger LOGIN", "CREATE ROLE signaller LOGIN IN ROLE pg_signal_backend")
		for _, db := range []harness.Target{s.direct, s.proxied} {
			for _, c := range []struct {
				caller, target string
				may            bool
			}{
				{"app", "app", true}, {"stranger", "app", false}, {"signaller", "app", true},
				{"signaller", "postgres", false}, {"postgres", "postgres", true},
			} {
				target := db.As(c.target, "").Dial(t)
				replies := db.As(c.caller, "").Dial(t).Query(fmt.Sprintf("SELECT pg_terminate_backend(%d)", target.PID))
				if !c.may {
					expectEnding(t, replies, "42501", "I")
					target.MustQuery(t, "SELECT 2")
				} else if expectSignalled(t, replies); !strings.Contains(target.Next(), "57P01") {
					t.Errorf("%v: the target was not told", c)
				}
			}
		}
	})
}

func TestProcessIDIsRefusedWhereItsOwnerIsInDoubt(t *testing.T) {
	eachLoneNode(t, func(t *testing.T, s *stage, pg *harness.Postgres) {
		near, caller := s.proxied.Dial(t), s.proxied.Dial(t)
		far := s.behind.Via(harness.StartProxy(t, pg.URL, fmt.Sprint("--node-id=", near.PID>>22)).Addr).Dial(t)
		for _, target := range []*harness.Client{near, far} {
			expectEnding(t, caller.Query(fmt.Sprintf("SELECT pg_terminate_backend(%d)", target.PID)), "0A000", "I")
			target.MustQuery(t, "SELECT 2")
		}
	})
}

func TestAnotherCursorUnderTheCallsPortalSignalsNobody(t *testing.T) {
	eachLoneNode(t, func(t *testing.T, s *stage, pg *harness.Postgres) {
		pg.Admin().Exec(t, "CREATE ROLE stranger LOGIN")
		target, caller := s.proxied.Dial(t), s.proxied.As("stranger", "").Dial(t)
		target.MustQuery(t, "BEGIN; SELECT 2")
		caller.MustQuery(t, "BEGIN")
		caller.Do(harness.Step{harness.Parse("", fmt.Sprintf("SELECT pg_terminate_backend(%d)", target.PID)), &pgproto3.Bind{DestinationPortal: "p"}, harness.Sync()},
			harness.Query("DO $$BEGIN EXECUTE lower('CLOSE P'); EXECUTE lower('DECLARE P CURSOR FOR SELECT TRUE'); END$$"),
			harness.Step{&pgproto3.Execute{Portal: "p"}, harness.Sync()})
		target.MustQuery(t, "COMMIT")
	})
}

func TestLearnedProcessIDNamesItsClientAlone(t *testing.T) {
	eachLoneNode(t, func(t *testing.T, s *stage, _ *harness.Postgres) {
		other, watchdog := s.proxied.Dial(t), s.proxied.Dial(t)
		watchdog.MustQuery(t, "CREATE TABLE asked (n int)")
		for _, ask := range []harness.Step{
			harness.Query("SELECT pg_backend_pid()"), harness.Extended("SELECT pg_catalog.pg_backend_pid()"), harness.Query("SELECT pg_backend_pid() AS pid"),
			harness.Query("BEGIN; SELECT pg_backend_pid(); COMMIT"),
		} {
			watched := s.proxied.Dial(t)
			pid := watched.Do(ask).Rows()[0]
			other.MustQuery(t, "BEGIN; SELECT 2")
			expectValues(t, watched, "SELECT pg_backend_pid()", pid)
			expectValues(t, watchdog, "SELECT pg_terminate_backend("+pid+")", "t")
			other.MustQuery(t, "COMMIT")
			if rows := watched.Query("SELECT 2").Rows(); len(rows) > 0 {
				t.Errorf("a terminated client got %v", rows)
			}
		}
	})
}

// eachID runs a test directly and through the node, with the login's ID and with the one that the server gives.
func eachID(t *testing.T, s *stage, test func(t *testing.T, db harness.Target, id func(*harness.Client) string)) {
	for place, db := range map[string]harness.Target{"direct": s.direct, "proxied": s.proxied} {
		t.Run(place+"/login", func(t *testing.T) {
			test(t, db, func(c *harness.Client) string { return fmt.Sprint(c.PID) })
		})
		t.Run(place+"/asked", func(t *testing.T) {
			test(t, db, func(c *harness.Client) string { return c.Query("SELECT pg_backend_pid()").Rows()[0] })
		})
	}
}

func expectTerminated(t *testing.T, c *harness.Client) {
	t.Helper()
	if told := c.Next(); !strings.Contains(told, "57P01") {
		t.Errorf("the target got %s", told)
	}
}

func TestSignalTakesEffectWhereItStands(t *testing.T) {
	eachLoneNode(t, func(t *testing.T, s *stage, _ *harness.Postgres) {
		eachID(t, s, func(t *testing.T, db harness.Target, id func(*harness.Client) string) {
			call := func(sql string, rows uint32) harness.Step {
				return harness.Step{harness.Parse("", sql), &pgproto3.Bind{}, &pgproto3.Execute{MaxRows: rows}}
			}
			caller, sync := db.Dial(t), harness.Step{harness.Sync()}
			target := db.Dial(t)
			expectSignalled(t, caller.Do(slices.Concat(call("SELECT pg_terminate_backend("+id(target)+")", 1), sync)))
			expectTerminated(t, target)

			holder := db.Dial(t)
			end := call("SELECT pg_terminate_backend("+id(holder)+")", 0)
			holder.MustQuery(t, "BEGIN; LOCK t")
			expectSignalled(t, caller.Do(slices.Concat(end, call("DELETE FROM t", 0), sync)))

			own := id(caller)
			expectEnding(t, caller.Query("SELECT pg_cancel_backend("+own+")"), canceled, "I")
			caller.MustQuery(t, "BEGIN; INSERT INTO t (k) VALUES (1)")
			if replies := caller.Do(slices.Concat(call("SELECT pg_terminate_backend("+own+")", 0), call("COMMIT", 0), sync)); !replies.Failed() {
				t.Errorf("a client that terminated itself got:\n%v", replies)
			}
			expectValues(t, db.Dial(t), "SELECT k FROM t")
		})
	})
}

func TestRightToSignalGoesByThePresentRoles(t *testing.T) {
	eachLoneNode(t, func(t *testing.T, s *stage, pg *harness.Postgres) {
		admin, n := pg.Admin(), 0
		eachID(t, s, func(t *testing.T, db harness.Target, id func(*harness.Client) string) {
			n++
			chief, demoted := fmt.Sprint("chief", n), fmt.Sprint("demoted", n)
			admin.Exec(t, "CREATE ROLE "+chief+" LOGIN SUPERUSER", "CREATE ROLE "+demoted+" LOGIN SUPERUSER")
			target, caller := db.As(chief, "").Dial(t), db.As(demoted, "").Dial(t)
			end := "SELECT pg_terminate_backend(" + id(target) + ")"
			caller.MustQuery(t, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
			admin.Exec(t, "ALTER ROLE "+demoted+" NOSUPERUSER")
			caller.MustQuery(t, "SELECT FROM pg_namespace") // a new lock makes the backend hear of that
			expectEnding(t, caller.Query(end), "42501", "E")

			admin.Exec(t, "ALTER ROLE "+chief+" RENAME TO former_"+chief, "CREATE ROLE "+chief+" LOGIN")
			expectEnding(t, db.As(chief, "").Dial(t).Query(end), "42501", "I")
			expectSignalled(t, db.As("postgres", "").Dial(t).Query(end))
			expectTerminated(t, target)
		})
	})
}

func TestSignalKeepsItsColumnsName(t *testing.T) {
	eachLoneNode(t, func(t *testing.T, s *stage, _ *harness.Postgres) {
		for _, alias := range []string{"", " AS Done", ` AS "a %s ""b"""`, " as from;"} {
			var described [2][]string
			for i, db := range []harness.Target{s.direct, s.proxied} {
				replies := db.Dial(t).Query(fmt.Sprintf("SELECT pg_cancel_backend(%d)%s", db.Dial(t).PID, alias))
				expectSignalled(t, replies)
				described[i] = replies.Lines("RowDescription")
			}
			if !slices.Equal(described[0], described[1]) {
				t.Errorf("%q: %v", alias, described)
			}
		}
	})
}
