package plain

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

const runner = "CREATE FUNCTION run(c text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE c; END'; CREATE TABLE t (id serial, a text)"

// A function that a new release adds makes an Owner until it is judged. This test names it.
func TestListsCoverTheServer(t *testing.T) {
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		server := pg.Admin()
		for _, name := range server.Rows(t, "SELECT DISTINCT proname FROM pg_proc WHERE oid < 16384 AND provolatile <> 'i' AND 2281 <> ALL (proargtypes)") {
			if _, listed := builtins[name]; !listed {
				t.Errorf("builtins.txt lacks %s", name)
			}
		}
		for _, name := range server.Rows(t, "SELECT DISTINCT proname FROM pg_proc WHERE oid < 16384 AND provolatile = 'v'") {
			if c, listed := builtins[name]; listed && c == (conduct{}) {
				t.Errorf("%s is volatile, and listed as steady", name)
			}
		}
		for _, name := range server.Rows(t, "SELECT name FROM pg_settings WHERE vartype = 'real' AND context IN ('user', 'superuser')") {
			if !realSetting.MatchString(name) {
				t.Errorf("realSetting lacks %s", name)
			}
		}
	})
}

func TestWarmProofAllocatesNothing(t *testing.T) {
	r := newRig(t, harness.Newest(t), runner)
	r.prove("SELECT set_config($1, $2, true), run('TABLE t') FROM t WHERE id = 1 AND a = 'x'", []byte("a.b"), []byte("1"))
	sql := []byte("SELECT /* other values */ set_config($1, $2, true), run('TABLE t') FROM t WHERE id = 77 AND a = 'y'")
	params := [][]byte{[]byte("a.b"), []byte("2")}
	var v *Verdict
	allocations := testing.AllocsPerRun(10, func() {
		st := Parse(sql, standard, nil)
		v = r.Prove(&st, params, nil)
	})
	if allocations != 0 || v.Level != Plain {
		t.Errorf("%v allocations for %s", allocations, describe(v))
	}
}

func TestUnknownServerMakesOwners(t *testing.T) {
	r := newRig(t, harness.Newest(t))
	st := Query([]byte("SELECT 1"), standard)
	verdicts := []*Verdict{r.Prove(&st, nil, nil)}
	_, err := r.Refresh(func(sql string, args ...string) ([][]string, error) {
		return r.ask(strings.ReplaceAll(sql, "current_setting('server_version_num')", "'990000'"), args...)
	}, 0, verdicts)
	if v := verdicts[0]; err != nil || v.Level != Owner || v.Cause.Object != "PostgreSQL 99" {
		t.Errorf("%s, %v", describe(v), err)
	}
}

func TestFailedLookUpMakesOwners(t *testing.T) {
	r := newRig(t, harness.Newest(t), runner)
	unread := Query([]byte("TABLE other"), standard)
	verdicts := []*Verdict{r.prove("TABLE t"), r.Prove(&unread, nil, nil), r.prove("BEGIN")}
	_, err := r.Refresh(func(string, ...string) ([][]string, error) { return nil, errors.New("closed") }, Now(), verdicts)
	for i, want := range []Level{Owner, Owner, Plain} {
		if v := verdicts[i]; err == nil || v.Level != want || want == Owner && v.Cause.String() != "the catalog cannot be read: closed" {
			t.Errorf("%d: %s, %v", i, describe(v), err)
		}
	}
	if v := r.prove("TABLE t"); v.Level != Plain {
		t.Errorf("a client that may read the catalog gets %s", describe(v))
	}
}

func TestVouching(t *testing.T) {
	r := newRig(t, harness.Newest(t), runner)
	for _, step := range []struct {
		names []string
		want  Level
	}{{nil, Owner}, {[]string{"run"}, Plain}, {[]string{"other.run"}, Owner}, {[]string{"public.run"}, Plain}} {
		r.Vouch(step.names)
		if v := r.prove("SELECT run(a) FROM t"); v.Level != step.want || v.Level == Plain && v.Kinds&(DrawsAny|SkipsWithin) != DrawsAny|SkipsWithin {
			t.Errorf("%q: %s", step.names, describe(v))
		}
	}
}

func TestParameterTypesAndFunctionCallsAreReached(t *testing.T) {
	r := newRig(t, harness.Newest(t), "CREATE DOMAIN d AS int CHECK (setseed(0) IS NOT NULL)")
	var domain uint32
	_, err := fmt.Sscan(r.target.Rows(t, "SELECT 'd'::regtype::oid")[0], &domain)
	harness.Must(t, err)
	const loOpen, setseed = 952, 1599
	for i, c := range []struct {
		st   Statement
		want Level
	}{
		{Parse([]byte("SELECT $1"), standard, []uint32{23}), Plain}, {Parse([]byte("SELECT $1"), standard, []uint32{domain}), Owner},
		{FunctionCall(loOpen, standard), Plain}, {FunctionCall(setseed, standard), Owner},
	} {
		verdicts := []*Verdict{r.Prove(&c.st, nil, nil)}
		if _, err := r.Refresh(r.ask, 0, verdicts); err != nil || verdicts[0].Level != c.want {
			t.Errorf("%d: %s, %v", i, describe(verdicts[0]), err)
		}
	}
}

// Each kind of DDL changes the version of a name that the statement rests on, and other work changes none.
func TestRefreshSeesDDL(t *testing.T) { seesDDL(t, mostReread) }

func TestRereadingSeesDDL(t *testing.T) { seesDDL(t, 0) }

func seesDDL(t *testing.T, reread int64) {
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		r := newRig(t, pg, `CREATE DOMAIN d AS int; CREATE TABLE t (id int PRIMARY KEY, a d, b varchar(5)); CREATE SCHEMA s;
CREATE FUNCTION f() RETURNS void LANGUAGE plpgsql AS 'DECLARE x t.b%TYPE; BEGIN END'; CREATE FUNCTION g(int) RETURNS text IMMUTABLE RETURN ''`)
		for _, step := range []struct {
			sql     string
			changes bool
		}{
			{"INSERT INTO t VALUES (1); ANALYZE t; TRUNCATE t; CREATE INDEX ON t (b); CREATE TABLE u (); CREATE TEMP TABLE t ()", false},
			{"DROP TABLE pg_temp.t", false},
			{"ALTER TABLE t ALTER b TYPE varchar(9)", true},
			{"ALTER TABLE t ALTER b SET DEFAULT ''", true},
			{"ALTER TABLE t ALTER id ADD GENERATED ALWAYS AS IDENTITY", true},
			{"ALTER TABLE t ADD CHECK (true)", true},
			{"CREATE POLICY p ON t USING (true)", true},
			{"ALTER POLICY p ON t USING (false)", true},
			{"CREATE INDEX ON t (g(id))", true},
			{"CREATE RULE r AS ON UPDATE TO t DO ALSO NOTIFY x", true},
			{"CREATE TABLE c (id int REFERENCES t ON UPDATE CASCADE)", true},
			{"CREATE TRIGGER x BEFORE UPDATE ON c EXECUTE FUNCTION suppress_redundant_updates_trigger()", true},
			{"ALTER TABLE c RENAME TO k", true},
			{"ALTER DOMAIN d ADD CHECK (true)", true},
			{"ALTER FUNCTION f SET a.b = 1", true},
			{"CREATE FUNCTION f(int) RETURNS int RETURN 1", true},
			{"CREATE TABLE s.t ()", true},
			{"CREATE CAST (int AS text) WITH FUNCTION g", true},
			{"CREATE OPERATOR ! (RIGHTARG = int, FUNCTION = g)", true},
		} {
			const sql = "SELECT f(); UPDATE t SET b = DEFAULT"
			old := r.prove(sql)
			r.exec(step.sql)
			r.reread.Store(reread)
			since, verdicts := Now(), []*Verdict{old}
			changed, err := r.Refresh(r.ask, since, verdicts)
			if err != nil || changed != step.changes || verdicts[0].Redefines(old) != changed || (old.Verified() == 0) != changed || verdicts[0].Verified() < since {
				t.Errorf("%s: changed is %v, %v", step.sql, changed, err)
			}
			if !changed && verdicts[0].Proved() > since {
				t.Errorf("%s: the proof counts as new", step.sql)
			}
		}
	})
}

func TestVersionsAreAskedOnlyOnceThatPays(t *testing.T) {
	r := newRig(t, harness.Newest(t), runner)
	r.reread.Store(0)
	verdicts := []*Verdict{r.prove("TABLE t")}
	var asked []string
	ask := func(sql string, args ...string) ([][]string, error) {
		asked = append(asked, sql)
		return r.ask(sql, args...)
	}
	for range mostReread + 1 {
		since := Now()
		if changed, err := r.Refresh(ask, since, verdicts); changed || err != nil || verdicts[0].Verified() < since {
			t.Fatalf("changed is %v, %v", changed, err)
		}
	}
	versions, definitions := catalog.LookUps[0], catalog.LookUps[1]
	if len(asked) != mostReread+1 || !slices.Equal(slices.Compact(asked), []string{definitions, versions}) {
		t.Error("want one query each time: at first for definitions, and then for versions")
	}
}

func TestLookUpWaitsForNoTable(t *testing.T) {
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		r := newRig(t, pg, `CREATE TABLE t (id serial CHECK (id > 0)) PARTITION BY LIST (abs(id)); CREATE TABLE p PARTITION OF t DEFAULT; CREATE VIEW v AS TABLE t;
CREATE FUNCTION f() RETURNS SETOF t BEGIN ATOMIC INSERT INTO v DEFAULT VALUES RETURNING *; END`)
		r.target.Dial(t).MustQuery(t, "BEGIN; LOCK t, v")
		if v := r.prove("SELECT f()"); v.Level != Plain || len(v.Sequences) != 1 {
			t.Error(describe(v))
		}
	})
}

// check tells operators what to grant, so the list must be whole.
func TestListedTablesSuffice(t *testing.T) {
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		r := newRig(t, pg, runner, "REVOKE ALL ON ALL TABLES IN SCHEMA pg_catalog FROM public; GRANT SELECT ON "+catalog.Tables+" TO public")
		r.exec("SET ROLE pg_signal_backend")
		if v := r.prove("SELECT run('TABLE t')"); v.Level != Plain {
			t.Error(describe(v))
		}
	})
}

func TestConcurrentProofsAgree(t *testing.T) {
	r := newRig(t, harness.Newest(t), runner)
	var asking sync.Mutex
	ask := func(sql string, args ...string) ([][]string, error) {
		asking.Lock()
		defer asking.Unlock()
		return r.ask(sql, args...)
	}
	var clients sync.WaitGroup
	for range 4 {
		clients.Go(func() {
			for i := range 50 {
				name := fmt.Sprint("app.n", i%7)
				st := Query(fmt.Appendf(nil, "SELECT run('SET %s = 1') FROM t", name), standard)
				verdicts := []*Verdict{r.Prove(&st, nil, nil)}
				r.Vouch([]string{fmt.Sprint(i / 10)})
				if _, err := r.Refresh(ask, 0, verdicts); err != nil || !slices.Equal(verdicts[0].Settings, []string{name}) {
					t.Errorf("%s: %s, %v", name, describe(verdicts[0]), err)
				}
			}
		})
	}
	clients.Wait()
}

func BenchmarkProve(b *testing.B) {
	r := newRig(b, harness.Newest(b), runner)
	sql := []byte("SELECT id, a FROM t WHERE id = 12345 AND a <> 'some text' ORDER BY id LIMIT 10")
	r.prove(string(sql))
	st := Parse(sql, standard, nil)
	b.Run("prepared", func(b *testing.B) {
		for b.Loop() {
			r.Prove(&st, nil, nil)
		}
	})
	b.Run("text", func(b *testing.B) {
		for b.Loop() {
			st := Query(sql, standard)
			r.Prove(&st, nil, nil)
		}
	})
	b.Run("uncached", func(b *testing.B) {
		for b.Loop() {
			r.judge(st.claim(nil, nil))
		}
	})
	b.Run("verify", func(b *testing.B) {
		for b.Loop() {
			_, err := r.Refresh(r.ask, Now(), []*Verdict{r.Prove(&st, nil, nil)})
			harness.Must(b, err)
		}
	})
}

func TestBackendKeepsNothingOfATableThatIsOnlyWritten(t *testing.T) {
	r := newRig(t, harness.Newest(t), `CREATE TABLE t (k int) PARTITION BY LIST (k); CREATE TABLE inner_row (v text); CREATE TABLE model (v text, w inner_row);
CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'DECLARE x model.w%TYPE; BEGIN RETURN NEW; END';
CREATE TRIGGER f BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION f()`)
	for ddl, outdates := range map[string]bool{
		"CREATE TABLE p PARTITION OF t DEFAULT": false, "ALTER TABLE model ALTER v TYPE name": true, "ALTER TABLE inner_row ADD u int": true,
	} {
		kept := r.prove("INSERT INTO t (k) VALUES (1)").Kept()
		r.exec(ddl)
		if changed, err := r.Refresh(r.ask, Now(), []*Verdict{kept}); err != nil || changed != outdates {
			t.Errorf("after %s: changed is %t, and the error %v", ddl, changed, err)
		}
	}
}
