// Package pgbench times statements that pass through, by running PostgreSQL's pgbench against a pooler.
package pgbench

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/cluster"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/probe"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

// Role names the role that runs the loads, which is no superuser, and its database.
const Role = "app"

// Load is a script of pgbench's.
type Load struct {
	Name     string
	protocol string
	script   string // empty for TPC-B
	fills    string // the table to which each transaction adds a row, if any
}

const (
	drawKey     = "\\set a random(1, 100000 * :scale)\n"
	selectByKey = drawKey + "SELECT abalance FROM pgbench_accounts WHERE aid = :a;\n"
)

// Loads are the five loads. pgbench blocks while it prepares, so within a transaction that could deadlock a pool.
var Loads = []Load{
	{"select", "prepared", selectByKey, ""},
	{"simple", "simple", selectByKey, ""},
	{"insert", "simple", drawKey + "BEGIN;\nINSERT INTO history (workflow, note) VALUES (:a, 'note');\nCOMMIT;\n", "history"},
	{"tpcb", "simple", "", "pgbench_history"},
	{"call", "prepared", drawKey + "SELECT step(:a);\n", "history"},
}

const schema = `CREATE TABLE history (id bigserial PRIMARY KEY, workflow int NOT NULL, note text NOT NULL, at timestamptz NOT NULL DEFAULT now());
CREATE FUNCTION step(account int) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE balance int; made bigint;
BEGIN
  SELECT abalance INTO balance FROM pgbench_accounts WHERE aid = account;
  INSERT INTO history (workflow, note) VALUES (account, 'balance ' || balance) RETURNING id INTO made;
  RETURN made;
END $$`

// Target is where pgbench connects.
type Target struct {
	Name, Addr string
	Clients    int
	PIDs       []int // of the pooler, if it is one
}

// Bench is a cluster's database with pgbench's tables.
type Bench struct {
	cluster *cluster.Cluster
	scale   int
}

// Open fills a new database.
func Open(ctx context.Context, c *cluster.Cluster, scale int) (*Bench, error) {
	b, url := &Bench{c, scale}, urlAt(c.Database.Addr)
	if err := workload.Exec(ctx, c.URL, "CREATE ROLE "+Role+" LOGIN IN ROLE pg_checkpoint", "CREATE DATABASE "+Role+" OWNER "+Role); err != nil {
		return nil, err
	}
	if out, err := b.command(ctx, "--initialize", "--init-steps=dtGvp", fmt.Sprint("--scale=", scale), url).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("pgbench --initialize: %w: %s", err, out)
	}
	return b, workload.Exec(ctx, url, schema)
}

func urlAt(addr string) string {
	return fmt.Sprintf("postgres://%s@%s/%[1]s?sslmode=disable", Role, addr)
}

func (b *Bench) command(ctx context.Context, args ...string) *exec.Cmd {
	return exec.CommandContext(ctx, b.cluster.Database.Install.Path("pgbench"), args...)
}

// Measurement is a rate, and the CPU time for each transaction.
type Measurement struct {
	Rate             float64
	Database, Pooler time.Duration
}

// mark is the counts at one of pgbench's reports.
type mark struct {
	seconds, transactions float64
	database, pooler      time.Duration
}

var processed = regexp.MustCompile(`number of transactions actually processed: (\d+)`)

// Measure runs a load for whole seconds. It fails if a transaction does, or if the rows stored are not those that pgbench has counted.
func (b *Bench) Measure(ctx context.Context, l Load, t Target, warmUp, measured int) (Measurement, error) {
	url := urlAt(b.cluster.Database.Addr)
	if err := workload.Exec(ctx, url, "TRUNCATE history, pgbench_history", "VACUUM pgbench_branches, pgbench_tellers", "CHECKPOINT"); err != nil {
		return Measurement{}, err
	}
	// It runs a second longer, since it may not report its last.
	args := []string{
		"--no-vacuum", "--progress=1", "--protocol=" + l.protocol, fmt.Sprint("--time=", warmUp+measured+1), fmt.Sprint("--client=", t.Clients),
		fmt.Sprint("--jobs=", min(t.Clients, runtime.GOMAXPROCS(0))),
	}
	if l.script != "" {
		args = append(args, "--file=-", fmt.Sprint("--define=scale=", b.scale))
	}
	var summary strings.Builder
	cmd := b.command(ctx, append(args, urlAt(t.Addr))...)
	cmd.Stdin, cmd.Stdout = strings.NewReader(l.script), &summary
	reports, err := cmd.StderrPipe()
	if err != nil {
		return Measurement{}, err
	}
	if err := cmd.Start(); err != nil {
		return Measurement{}, err
	}
	marks, complaint := b.follow(bufio.NewScanner(reports), t, warmUp, warmUp+measured)
	if err := cmd.Wait(); err != nil || len(marks) < 2 || marks[1].transactions == marks[0].transactions {
		return Measurement{}, errors.Join(fmt.Errorf("pgbench did not last, or got no answer: %s", complaint), err)
	}
	first, last := marks[0], marks[1]
	done := last.transactions - first.transactions
	each := func(cpu time.Duration) time.Duration { return time.Duration(float64(cpu) / done) }
	m := Measurement{done / (last.seconds - first.seconds), each(last.database - first.database), each(last.pooler - first.pooler)}
	return m, l.audit(ctx, url, summary.String())
}

// follow reads pgbench's reports to their end. It returns marks at two times, and the first line that is no report.
func (b *Bench) follow(lines *bufio.Scanner, t Target, times ...int) (marks []mark, complaint string) {
	var now mark
	for lines.Scan() {
		var seconds, rate float64
		if _, err := fmt.Sscanf(lines.Text(), "progress: %f s, %f tps", &seconds, &rate); err != nil {
			complaint = cmp.Or(complaint, lines.Text())
			continue
		}
		now.seconds, now.transactions = seconds, now.transactions+rate*(seconds-now.seconds)
		if len(marks) < len(times) && seconds >= float64(times[len(marks)]) {
			now.database, now.pooler = probe.TreeCPU(b.cluster.Database.PID()), 0
			for _, pid := range t.PIDs {
				now.pooler += probe.TreeCPU(pid)
			}
			marks = append(marks, now)
		}
	}
	return marks, complaint
}

func (l Load) audit(ctx context.Context, url, summary string) error {
	counted := processed.FindStringSubmatch(summary)
	if counted == nil || !strings.Contains(summary, "number of failed transactions: 0 ") {
		return fmt.Errorf("pgbench reports failures: %s", summary)
	}
	if l.fills == "" {
		return nil
	}
	return workload.WithConn(ctx, url, func(conn *pgx.Conn) error {
		var stored int
		err := conn.QueryRow(ctx, "SELECT count(*) FROM "+l.fills).Scan(&stored)
		if err == nil && strconv.Itoa(stored) != counted[1] {
			return fmt.Errorf("%s transactions succeeded, and %d are stored", counted[1], stored)
		}
		return err
	})
}
