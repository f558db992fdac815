// Migrations has clients insert while their tables change, and compares every reply and every stored row with a direct connection's.
//
// The write-ahead log tells what each attempt stored. Afterwards a second database goes through the same migrations, and
// answers each kind of attempt under each definition. An attempt must agree with one that was in force while it ran.
package main

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

var (
	server   = flag.String("server", "", "host:port of a scratch server that trusts all logins, with wal_level = logical")
	nodes    = flag.String("nodes", "", "host:port of each node, with commas; the server's own for a control")
	first    = flag.Uint64("seed", 1, "chooses the migrations and rows")
	clients  = flag.Int("clients", 400, "number of clients")
	think    = flag.Duration("think", 5*time.Millisecond, "a client's mean pause")
	gap      = flag.Duration("gap", 150*time.Millisecond, "mean time between migrations")
	duration = flag.Duration("duration", 30*time.Second, "of the load")
)

var zones = []string{"UTC", "Asia/Kolkata"}

// The ways to send a statement.
const (
	simple = iota
	unnamed
	typed // with a binary integer, and binary results
	named
)

// A question is a kind of attempt. The definitions are numbered by the migrations before them.
type question struct{ table, statement, row, mode, zone, preparedAt, runAt int }

type span struct{ first, last int }

type attempt struct {
	question
	prepared, ran span
	token         int
	sent, done    time.Time
	reply         string
}

var begun, ended, tokens atomic.Int64 // the first two count migrations

func must[T any](value T, err error) T {
	if err != nil {
		log.Print("could not run: ", err)
		os.Exit(2)
	}
	return value
}

func connect(address, user, database, zone string) *pgconn.PgConn {
	return must(pgconn.Connect(context.Background(), fmt.Sprintf("postgres://%s@%s/%s?sslmode=disable&TimeZone=%s", user, address, database, zone)))
}

func run(conn *pgconn.PgConn, sql string) ([]*pgconn.Result, error) {
	return conn.Exec(context.Background(), sql).ReadAll()
}

func makeDatabase(name string) *pgconn.PgConn {
	admin := connect(*server, "postgres", "postgres", "UTC")
	_, _ = run(admin, "CREATE ROLE writers; CREATE ROLE app LOGIN") // they may be there
	must(run(admin, "CREATE DATABASE "+name))
	admin = connect(*server, "postgres", name, "UTC")
	must(run(admin, common))
	for _, table := range tables {
		must(run(admin, strings.ReplaceAll(create+seed, "@", table)))
	}
	must(run(admin, "SELECT pg_create_logical_replication_slot('"+name+"', 'test_decoding', true)"))
	return admin
}

var tokenPattern = regexp.MustCompile(`~\d{9}`)

// readLog returns all that was stored, by token.
func readLog(admin *pgconn.PgConn, slot string) map[int]string {
	stored := map[int]string{}
	for _, row := range must(run(admin, "SELECT data FROM pg_logical_slot_get_changes('"+slot+"', NULL, NULL) WHERE data LIKE '%~%'"))[0].Rows {
		stored[must(strconv.Atoi(string(tokenPattern.Find(row[0])[1:])))] += " STORED " + string(row[0])
	}
	return stored
}

var placeholder = regexp.MustCompile(`:[a-z]`)

func (q question) render(token int) (sql string, columns []byte, params [][]byte) {
	sql = placeholder.ReplaceAllStringFunc(strings.Replace(statements[q.statement], "@", tables[q.table], 1), func(name string) string {
		var value string
		switch {
		case name == ":t":
			value = fmt.Sprintf("~%09d", token)
		case name == ":k" && takenKey(q.row):
			value = fmt.Sprint("seed", q.row%10)
		case name == ":k":
			value = fmt.Sprintf("k%d~%09d", q.row, token)
		default:
			value = values[name[1]][q.row]
		}
		blank := value == null || value == deflt
		if q.mode == simple && blank {
			return value
		} else if q.mode == simple {
			return "'" + value + "'"
		}
		if columns, params = append(columns, name[1]), append(params, []byte(value)); blank {
			params[len(params)-1] = nil
		}
		return fmt.Sprint("$", len(params))
	})
	return sql, columns, params
}

func (q question) prepare(wire *pgproto3.Frontend, name string) string {
	sql, _, _ := q.render(0)
	wire.Send(&pgproto3.Close{ObjectType: 'S', Name: name})
	wire.Send(&pgproto3.Parse{Name: name, Query: sql})
	wire.Send(&pgproto3.Describe{ObjectType: 'S', Name: name})
	wire.Send(&pgproto3.Sync{})
	return read(wire)
}

func (q question) ask(wire *pgproto3.Frontend, name string) *attempt {
	a := &attempt{question: q, token: int(tokens.Add(1)), sent: time.Now()}
	sql, columns, params := q.render(a.token)
	if q.mode == simple {
		wire.Send(&pgproto3.Query{String: sql})
	} else {
		bind, types := &pgproto3.Bind{Parameters: params, ParameterFormatCodes: make([]int16, len(params))}, make([]uint32, len(params))
		if i := slices.Index(columns, 'a'); q.mode == typed {
			if n, err := strconv.Atoi(string(params[i])); err == nil {
				params[i], types[i], bind.ParameterFormatCodes[i] = binary.BigEndian.AppendUint32(nil, uint32(n)), 23, 1
			}
			bind.ResultFormatCodes = []int16{1}
		}
		if q.mode == named {
			bind.PreparedStatement = name
		} else {
			wire.Send(&pgproto3.Parse{Query: sql, ParameterOIDs: types})
		}
		for _, message := range []pgproto3.FrontendMessage{bind, &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{}, &pgproto3.Sync{}} {
			wire.Send(message)
		}
	}
	a.reply, a.done = read(wire), time.Now()
	return a
}

// read returns a reply as text, without the OIDs in which two databases differ.
func read(wire *pgproto3.Frontend) string {
	must(0, wire.Flush())
	var text strings.Builder
	var binaryNames []string
	for {
		switch m := must(wire.Receive()).(type) {
		case *pgproto3.RowDescription:
			binaryNames = make([]string, len(m.Fields))
			for i, f := range m.Fields {
				if fmt.Fprintf(&text, "%s:%d:%d ", f.Name, min(f.DataTypeOID, 16384), f.TypeModifier); f.Format == 1 {
					binaryNames[i] = string(f.Name)
				}
			}
		case *pgproto3.DataRow:
			for i, v := range m.Values {
				switch name := binaryNames[i]; {
				case v == nil:
					text.WriteString("NULL ")
				case name == "id" && len(v) == 4:
					fmt.Fprint(&text, int32(binary.BigEndian.Uint32(v)), "/4 ")
				case name == "id":
					fmt.Fprint(&text, int64(binary.BigEndian.Uint64(v)), "/8 ")
				case name == "created":
					text.WriteString(time.UnixMicro(946684800e6+int64(binary.BigEndian.Uint64(v))).UTC().Format(timeLayout) + " ")
				default:
					fmt.Fprintf(&text, "%q ", v)
				}
			}
		case *pgproto3.CommandComplete:
			fmt.Fprintf(&text, "%s ", m.CommandTag)
		case *pgproto3.ErrorResponse:
			fmt.Fprintln(&text, m.Severity, m.Code, m.Message, m.Detail, m.Hint, m.Position, m.Where, m.TableName, m.ColumnName, m.ConstraintName, m.Routine)
		case *pgproto3.ReadyForQuery:
			return text.String() + string(m.TxStatus)
		default:
			fmt.Fprintf(&text, "%c ", must(m.Encode(nil))[0])
		}
	}
}

const timeLayout = "2006-01-02 15:04:05.999999"

var varying = regexp.MustCompile(`~\d{9}|\b1\d{9}\b|` + strconv.Itoa(time.Now().Year()) + `-\d\d-\d\d [\d:.]+(\+00|\+05:30)?`)

// gist replaces the attempt's own token, its one ID and its one time by words. Any other stays, and so makes a difference.
func (a *attempt) gist(stored map[int]string) string {
	var id string
	var at time.Time
	reply := a.reply
	if i := strings.Index(reply, "ERROR 22"); i >= 0 && a.mode == named { // whether its Bind succeeds depends on the kind of plan
		reply = reply[i:]
	}
	return varying.ReplaceAllStringFunc(reply+stored[a.token], func(v string) string {
		switch {
		case v == fmt.Sprintf("~%09d", a.token):
			return "TOKEN"
		case v[0] == '1' && (id == "" || id == v):
			id = v
			return "ID"
		case v[0] != '2':
			return v
		}
		local, offset, _ := strings.Cut(v, "+")
		t := must(time.Parse(timeLayout, local))
		east := t.Sub(a.sent).Round(30 * time.Minute)
		if t = t.Add(-east); t.Before(a.sent.Add(-time.Millisecond)) || t.After(a.done.Add(time.Millisecond)) || !at.IsZero() && !at.Equal(t) {
			return v
		}
		at = t
		return fmt.Sprint("NOW/", east, "/", offset)
	})
}

func work(number int, database string, stop *atomic.Bool) (all []*attempt) {
	random := rand.New(rand.NewPCG(*first, uint64(number+1)))
	q := question{table: pick(random, 0, 0, 0, 0, 0, 1, 1, 2, 3), mode: random.IntN(named + 1), zone: random.IntN(len(zones))}
	pause := *think
	if q.statement = random.IntN(len(statements)); q.table > 1 {
		pause = 100 * time.Millisecond // so that these tables share their flushes
	}
	wire := must(connect(pick(random, strings.Split(*nodes, ",")...), "app", database, zones[q.zone]).Hijack()).Frontend
	var prepared span
	for fresh := false; !stop.Load(); time.Sleep(time.Duration(random.Float64() * 2 * float64(pause))) {
		if q.mode == named && !fresh {
			prepared.first = int(ended.Load())
			if reply := q.prepare(wire, "s"); strings.Contains(reply, "ERROR") {
				continue
			}
			prepared.last = int(begun.Load())
		}
		if q.row = random.IntN(usualRows); random.IntN(40) == 0 {
			q.row = random.IntN(len(values['a']))
		} else if strings.Contains(statements[q.statement], "CONFLICT") && random.IntN(10) == 0 {
			q.row = pick(random, 9, 10)
		}
		before := int(ended.Load())
		a := q.ask(wire, "s")
		a.prepared, a.ran = prepared, span{before, int(begun.Load())}
		all, fresh = append(all, a), random.IntN(50) > 0 && !strings.Contains(a.reply, "ERROR 0A") && !strings.Contains(a.reply, "ERROR 42")
	}
	return all
}

// migrate returns the migrations that it has run. One that has failed is empty.
func migrate(database string) (history []string) {
	random := rand.New(rand.NewPCG(*first, 0))
	ways := []*pgconn.PgConn{connect(*server, "postgres", database, "UTC"), connect(strings.Split(*nodes, ",")[0], "postgres", database, "UTC")}
	apply := func(sql string) bool {
		begun.Add(1)
		_, err := run(pick(random, ways...), sql)
		ended.Add(1)
		if history = append(history, sql); err != nil {
			history[len(history)-1] = ""
		}
		return err == nil
	}
	for end := time.Now().Add(*duration); time.Now().Before(end); {
		if sql, undo := drawMigration(random); apply(sql) {
			for done := undo == ""; !done; done = apply(undo) {
				time.Sleep(time.Duration(random.IntN(50)) * time.Millisecond)
			}
			time.Sleep(time.Duration(pick(random, 0, 0.05, 2, 6) * random.Float64() * float64(*gap)))
		}
	}
	return history
}

// questions lists the definitions under which the attempt may have been prepared and run.
func (a *attempt) questions(history []string) (all []question) {
	settled := func(s span) (states []int) {
		for n := s.first; n <= s.last; n++ {
			state := n
			for state > 0 && history[state-1] == "" {
				state--
			}
			states = append(states, state)
		}
		return slices.Compact(states)
	}
	q := a.question
	for _, q.preparedAt = range settled(a.prepared) {
		for _, q.runAt = range settled(a.ran) {
			if q.preparedAt <= q.runAt {
				all = append(all, q)
			}
		}
	}
	return all
}

// answer asks direct connections all that the attempts need. A prepared statement keeps a domain's old default until it is planned
// again, which the server may do at any time. So one connection keeps its plans, and another drops them after each migration.
func answer(database string, history []string, attempts []*attempt) map[question][]string {
	toRun, toPrepare := make([]map[question]bool, len(history)+1), make([]map[question]bool, len(history)+1)
	for state := range toRun {
		toRun[state], toPrepare[state] = map[question]bool{}, map[question]bool{}
	}
	for _, a := range attempts {
		for _, q := range a.questions(history) {
			if toRun[q.runAt][q] = true; q.mode == named {
				q.row, q.runAt = 0, 0
				toPrepare[q.preparedAt][q] = true
			}
		}
	}
	admin := makeDatabase(database)
	var keeping, dropping []*pgproto3.Frontend
	for _, zone := range zones {
		keeping = append(keeping, must(connect(*server, "app", database, zone).Hijack()).Frontend)
		dropping = append(dropping, must(connect(*server, "app", database, zone).Hijack()).Frontend)
	}
	name := func(q question) string { return fmt.Sprint(q.table, q.statement, q.preparedAt) }
	var asked []*attempt
	for state := range toRun {
		if state > 0 {
			must(run(admin, history[state-1]))
		}
		for _, wire := range dropping {
			wire.Send(&pgproto3.Query{String: "DISCARD PLANS"})
			read(wire)
		}
		for q := range toPrepare[state] {
			q.prepare(keeping[q.zone], name(q))
			q.prepare(dropping[q.zone], name(q))
		}
		for q := range toRun[state] {
			if asked = append(asked, q.ask(keeping[q.zone], name(q))); q.mode == named {
				asked = append(asked, q.ask(dropping[q.zone], name(q)))
			}
		}
	}
	answers, stored := map[question][]string{}, readLog(admin, database)
	for _, a := range asked {
		answers[a.question] = append(answers[a.question], a.gist(stored))
	}
	return answers
}

var codePattern = regexp.MustCompile(`(ERROR|FATAL) \w{5}|INSERT 0 \d`)

func main() {
	flag.Parse()
	if *server == "" || *nodes == "" {
		log.Fatal("give -server and -nodes")
	}
	database := fmt.Sprint("migrations_", os.Getpid())
	admin := makeDatabase(database)
	var stop atomic.Bool
	var running sync.WaitGroup
	records := make([][]*attempt, *clients)
	for i := range records {
		running.Go(func() { records[i] = work(i, database, &stop) })
	}
	time.Sleep(time.Second)
	history := migrate(database)
	stop.Store(true)
	running.Wait()
	attempts, stored := slices.Concat(records...), readLog(admin, database)
	answers := answer(database+"_direct", history, attempts)

	outcomes, wrong := map[string]int{}, map[string]int{}
	for _, a := range attempts {
		got, questions := a.gist(stored), a.questions(history)
		kind := fmt.Sprint(codePattern.FindAllString(got, -1))
		outcomes[kind]++
		if slices.ContainsFunc(questions, func(q question) bool { return slices.Contains(answers[q], got) }) {
			continue
		}
		kind += fmt.Sprint(" for ", codePattern.FindAllString(answers[questions[0]][0], -1), " in mode ", a.mode)
		if wrong[kind]++; wrong[kind] == 1 {
			fmt.Printf("\n%s: %+v, prepared %v, ran %v in %s, amid %q\n  got:    %s\n", kind, a.question, a.prepared, a.ran, a.done.Sub(a.sent),
				history[max(0, a.ran.first-1):a.ran.last], got)
			seen := map[string]bool{}
			for _, q := range questions {
				for _, direct := range answers[q] {
					seen[direct] = true
				}
			}
			fmt.Println("  direct:", strings.Join(slices.Sorted(maps.Keys(seen)), "\n  or:     "))
		}
	}
	took := func(a *attempt) time.Duration { return a.done.Sub(a.sent) }
	slices.SortFunc(attempts, func(a, b *attempt) int { return int(took(b) - took(a)) })
	for _, a := range attempts[:5] {
		fmt.Printf("slow: %s from %s, %+v, ran %v, %v\n", took(a), a.sent.Format(time.StampMilli), a.question, a.ran, codePattern.FindAllString(a.reply, -1))
	}
	fmt.Printf("\n%d attempts, %d migrations, p99 %s\noutcomes: %v\nwrong: %v\n", len(attempts),
		len(slices.DeleteFunc(history, func(sql string) bool { return sql == "" })), took(attempts[len(attempts)/100]), outcomes, wrong)
	os.Exit(min(len(wrong), 1))
}
