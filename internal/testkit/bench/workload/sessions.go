package workload

import (
	"math/rand/v2"
	"strings"
)

// setUps has what the usual ORM over each protocol mode runs on a new connection.
var setUps = map[string][]string{
	"prepared":   {"SET extra_float_digits = 3", "SET application_name = 'PostgreSQL JDBC Driver'"},
	"unnamed":    {"SET client_min_messages TO warning; SET TIME ZONE '{zone}';"}, // Sequelize
	"simple":     {"SELECT set_config('TimeZone', '{zone}', false)"},              // Django
	"deallocate": {"set names 'utf8'", `set search_path to "public"`},             // Laravel
	"literal": { // ActiveRecord
		"SET client_min_messages TO 'warning'", "SET standard_conforming_strings = on", "SET intervalstyle = iso_8601", "SET SESSION timezone TO '{zone}'",
	},
}

// drawSessions puts an ORM over two thirds of the workload's drivers.
func (w *Workload) drawSessions(random *rand.Rand) {
	w.underORM = map[string]bool{}
	for _, driver := range w.Drivers {
		w.underORM[driver] = random.IntN(3) > 0
	}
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
