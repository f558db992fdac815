package merging

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	h "github.com/pgcarpool/pgcarpool/test/harness"
)

const (
	scriptTable  = "CREATE TABLE t (k int PRIMARY KEY CHECK (k > 0), v text DEFAULT 'v')"
	scriptInsert = "INSERT INTO t (k) VALUES ($1) RETURNING *"
)

// script is a whole conversation of one client, around inserts that could merge.
type script struct {
	name   string
	merged int
	steps  []h.Step
}

var scripts = []script{
	{"a prepared statement in steady state", 3, []h.Step{
		{h.Parse("s", scriptInsert), h.DescribeStatement("s"), h.Sync()},
		{h.Bind("s", 1), h.Execute(0), h.Sync()},
		{h.Bind("s", 1), h.Execute(0), h.Sync()},
		{h.Bind("s", 2), h.DescribePortal(), h.Execute(0), h.Sync()},
		{h.Bind("s", 3), h.Execute(1), h.Sync()},
		{h.Parse("s", scriptInsert), h.Bind("s", 4), h.Execute(0), h.Sync()},
	}},
	{"the unnamed statement outlives its Sync", 2, []h.Step{
		h.Extended(scriptInsert, 1),
		{h.Bind("", 2), h.Execute(0), h.Sync()},
	}},
	{"a merged simple query ends the unnamed statement", 1, []h.Step{
		{h.Parse("", scriptInsert), h.Sync()},
		h.Query("INSERT INTO t VALUES (1)"),
		{h.Bind("", 2), h.Execute(0), h.Sync()},
	}},
	{"a statement prepared beside a bad row survives it", 1, []h.Step{
		{h.Parse("s", scriptInsert), h.Bind("s", 0), h.Execute(0), h.Sync()},
		{h.Bind("s", 1), h.Execute(0), h.Sync()},
	}},
	{"a suspended portal ends at its Sync", 1, []h.Step{
		{h.Parse("", scriptInsert), h.Bind("", 1), h.Execute(1), h.Sync()},
		{h.Execute(1), h.Sync()},
	}},
	{"a suspended portal is run to its end", 0, []h.Step{
		{h.Parse("", scriptInsert), h.Bind("", 1), h.Execute(1), h.Execute(1), h.Sync()},
	}},
	{"pipelined inserts with a Sync each fail alone", 3, []h.Step{
		{h.Parse("s", scriptInsert), h.Sync()},
		{
			h.Bind("s", 1), h.Execute(0), h.Sync(), h.Bind("s", 0), h.Execute(0), h.Sync(),
			h.Bind("s", 2), h.Execute(0), h.Sync(), h.Bind("s", 1), h.Execute(0), h.Sync(),
			h.Parse("", "SELECT count(*) FROM t"), h.Bind(""), h.Execute(0), h.Sync(),
			h.Bind("s", 3), h.Execute(0), h.Sync(),
		},
	}},
	{"inserts under one Sync fail together", 1, []h.Step{
		{h.Parse("s", scriptInsert), h.Bind("s", 1), h.Execute(0), h.Bind("s", 0), h.Execute(0), h.Sync()},
		{h.Bind("s", 2), h.Execute(0), h.Bind("s", 3), h.Execute(0), h.Sync()},
	}},
	{"an error after Execute undoes the insert", 0, []h.Step{
		{h.Parse("s", scriptInsert), h.Bind("s", 1), h.Execute(0), h.DescribeStatement("none"), h.Sync()},
		{h.Bind("s", 2), h.Execute(0), h.Parse("", "nonsense"), h.Sync()},
	}},
	{"an error before Execute skips the insert", 0, []h.Step{
		{h.Parse("s", scriptInsert), h.Sync()},
		{h.DescribeStatement("none"), h.Bind("s", 1), h.Execute(0), h.Sync()},
		{h.Parse("x", "nonsense"), h.Bind("s", 2), h.Execute(0), h.Sync()},
	}},
	{"Execute and Flush commit nothing yet", 0, []h.Step{
		{h.Parse("s", scriptInsert), h.Bind("s", 1), h.Execute(0), h.Flush()},
		{h.Bind("s", 0), h.Execute(0), h.Sync()},
	}},
	{"Bind without Execute inserts nothing", 0, []h.Step{
		{h.Parse("s", scriptInsert), h.Bind("s", 1), h.DescribePortal(), h.Sync()},
		{h.Bind("s", "x"), h.Sync()},
	}},
	{"a failed transaction takes no insert", 1, []h.Step{
		h.Query("BEGIN"), h.Extended(scriptInsert, 0), h.Extended(scriptInsert, 1), h.Query("COMMIT"),
		h.Extended(scriptInsert, 2),
	}},
	{"a client's own DDL holds for its next insert", 3, []h.Step{
		h.Extended(scriptInsert, 1),
		h.Query("ALTER TABLE t ADD w int DEFAULT 7"),
		{h.Parse("s", scriptInsert), h.DescribeStatement("s"), h.Sync()},
		{h.Bind("s", 2), h.Execute(0), h.Sync()},
		h.Query("ALTER TABLE t ALTER v TYPE varchar(9)"),
		{h.Bind("s", 3), h.Execute(0), h.Sync()},
		h.Extended(scriptInsert, 4),
	}},
}

var literalScripts = []script{
	{"a literal in a prepared statement keeps its meaning when settings change", 0, []h.Step{
		{h.Parse("s", "INSERT INTO t VALUES ($1, '01/02/2020 00:00'::timestamptz) RETURNING v"), h.Sync()},
		h.Query("SET DateStyle = 'ISO, DMY'; SET TimeZone = 'Asia/Tokyo'"),
		{h.Bind("s", 1), h.Execute(0), h.Sync()},
	}},
	{"the time in a prepared statement is frozen at Parse", 0, []h.Step{
		{h.Parse("s", "INSERT INTO t VALUES ($1, ('now'::timestamptz < now())::text) RETURNING v"), h.Sync()},
		{h.Bind("s", 1), h.Execute(0), h.Sync()},
		{h.Bind("s", 2), h.Execute(0), h.Sync()},
	}},
}

func (s script) play(t *testing.T, pg *h.Postgres) {
	direct, behind := pg.NewTwins(t, scriptTable)
	twin := bareStage(t, behind)
	alone, proxied := twin.dial(direct, ""), twin.dial(twin.proxied(), "")
	h.Compare(t, alone, proxied, s.steps...)
	h.Compare(t, alone, proxied, h.Query("SELECT * FROM t ORDER BY k"))
	twin.expectOnlyMerged(s.merged)
}

func TestScripts(t *testing.T) {
	t.Parallel()
	h.EachVersion(t, func(t *testing.T, pg *h.Postgres) {
		for _, s := range scripts {
			t.Run(s.name, func(t *testing.T) {
				t.Parallel()
				s.play(t, pg)
			})
		}
	})
}

// The server reads a literal again whenever it drops its cached plans, which DDL
// in any database can cause. So these scripts take turns on a server of their own.
func TestLiteralScripts(t *testing.T) {
	t.Parallel()
	h.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := h.StartPostgres(t, localpg.Options{Install: install, Settings: map[string]string{"autovacuum": "off", "fsync": "off"}})
		for _, s := range literalScripts {
			t.Run(s.name, func(t *testing.T) { s.play(t, pg) })
		}
	})
}

func TestExecuteWithoutSyncIsNeverCommitted(t *testing.T) {
	eachStage(t, []string{scriptTable}, func(t *testing.T, s *stage) {
		client := s.proxied().Dial(t)
		if replies := client.Do(h.Step{h.Parse("", scriptInsert), h.Bind("", 1), h.Execute(0), h.Flush()}); replies.Failed() {
			t.Fatal(replies)
		}
		client.Close()
		s.admin("INSERT INTO t VALUES (1)") // waits for the client's transaction, and fails if that commits
	})
}
