package workload

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
)

// setUps has what the usual ORM over each protocol mode runs on a new connection.
var setUps = map[string][]string{
	"jdbc":       {"SET extra_float_digits = 3", "SET application_name = 'PostgreSQL JDBC Driver'"},
	"unnamed":    {"SET client_min_messages TO warning; SET TIME ZONE '{zone}';"}, // Sequelize
	"simple":     {"SELECT set_config('TimeZone', '{zone}', false)"},              // Django
	"deallocate": {"set names 'utf8'", `set search_path to "public"`},             // Laravel
	"literal": { // ActiveRecord
		"SET client_min_messages TO 'warning'", "SET standard_conforming_strings = on", "SET intervalstyle = iso_8601", "SET SESSION timezone TO '{zone}'",
	},
}

// startups has what the usual driver of each mode sends as it logs in.
var startups = map[string]map[string]string{
	"jdbc":     {"client_encoding": "UTF8", "DateStyle": "ISO", "extra_float_digits": "2"},
	"describe": {"client_encoding": "UTF8", "datestyle": "ISO, MDY", "extra_float_digits": "2"},
	"limit":    {"client_encoding": "'utf-8'"},
	"unnamed":  {"client_encoding": "UTF8"},
	"simple":   {"client_encoding": "UTF8"},
}

// checkOuts has what the usual pool over each mode runs between two uses of a connection.
var checkOuts = map[string]string{
	"limit":    "SELECT pg_advisory_unlock_all();\nCLOSE ALL;\nUNLISTEN *;\nRESET ALL;", // asyncpg
	"literal":  "SELECT 1",
	"sized":    ";", // SQLAlchemy's pool_pre_ping
	"prepared": "-- ping",
}

// habits are the ways of a drawn workload's clients, besides their protocol modes.
type habits struct {
	underORM map[string]bool // by driver; nil unless the workload is drawn
	options  string          // the startup parameter
	named    bool            // each pod has its own application_name
	traced   bool
	perUse   int // the statements of one use of a connection, if the pool checks it; else 0
}

// drawSessions draws up to four drivers, and puts an ORM over two thirds of them.
func (w *Workload) drawSessions(random *rand.Rand) {
	var drivers []string
	for range 2 + random.IntN(3) {
		drivers = append(drivers, pick(random, "prepared", "prepared", "prepared", "text", "text", "unnamed", "unnamed", "unnamed", "jdbc", "jdbc", "sized",
			"limit", "describe", "deallocate", "simple", "simple", "literal", pick(random, "close", "flush", "unsynced")))
	}
	w.underORM = map[string]bool{}
	for i := range w.Drivers {
		w.Drivers[i] = drivers[i%len(drivers)]
		w.underORM[w.Drivers[i]] = random.IntN(3) > 0
	}
	w.options = pick(random, "", "", "-c statement_timeout=30s", "-c statement_timeout=60s -c lock_timeout=20s -c idle_in_transaction_session_timeout=60s")
	w.named, w.traced, w.perUse = random.IntN(2) == 0, random.IntN(5) == 0, pick(random, 0, 0, 0, 1, 5, 20)
}

// startup returns the parameters that a client has from its driver and its deployment.
func (w *Workload) startup(client int) map[string]string {
	const clientsInPod = 20
	parameters := map[string]string{}
	if w.underORM == nil || w.Uniform {
		return parameters
	}
	maps.Copy(parameters, startups[w.Driver(client)])
	if w.options != "" {
		parameters["options"] = w.options
	}
	if w.named {
		parameters["application_name"] = fmt.Sprint("worker-", client/clientsInPod)
	}
	return parameters
}

// CheckOut returns the query that a client's pool sends ahead of an attempt, or "".
func (w *Workload) CheckOut(token record.Token) string {
	if w.perUse == 0 || w.Uniform || (token.Index()+token.Client())%w.perUse != 0 {
		return ""
	}
	return checkOuts[w.Driver(token.Client())]
}

// SetUp returns the statements that a client runs once it has logged in.
func (w *Workload) SetUp(client int) (statements []string) {
	if driver := w.Driver(client); w.underORM[driver] && !w.Uniform {
		for _, sql := range setUps[driver] {
			statements = append(statements, strings.ReplaceAll(sql, "{zone}", w.zone(client).name))
		}
	}
	return statements
}
