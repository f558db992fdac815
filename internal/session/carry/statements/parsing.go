package statements

import (
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/reach"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
)

// A statement's literals keep the meaning that they had at its Parse, so it remembers the settings of that moment.
// The server reports a change only at ReadyForQuery. Until then the node has to ask.

// parsingState says where Env.Parsing comes from.
type parsingState uint8

const (
	parsingReported parsingState = iota // the last ReadyForQuery, since which nothing has changed
	parsingStale                        // before a statement that may have changed it
	parsingAsked                        // a query after that statement
)

// DeriveParsing takes Env.Parsing from the parameters that the server has reported, and from the client's settings.
func (c *Client) DeriveParsing() {
	parsing := make([]settings.Param, 0, 10)
	reported, unreported := classify.ParsingSettings()
	for _, name := range reported {
		parsing = append(parsing, settings.Param{Name: name, Value: c.Env.Param(name)})
	}
	for _, name := range unreported {
		if value, ok := c.Env.Settings.Get(name); ok {
			parsing = append(parsing, settings.Param{Name: name, Value: value})
		}
	}
	c.Env.Parsing = settings.Set{}.WithAll(parsing...)
}

// Adjusts reports whether a statement may change how later ones are read.
func Adjusts(v *plain.Verdict) bool {
	return reach.KindsOf(v).Has(plain.AnySetting) || len(v.Defaults) > 0 ||
		slices.ContainsFunc(v.Settings, classify.AffectsParsing) || slices.ContainsFunc(v.Locals, classify.AffectsParsing)
}

// ParsingIsStale reports whether a statement of the request may have changed Env.Parsing.
func (r *Request) ParsingIsStale() bool { return r.parsing == parsingStale }

// RefreshParsing brings Env.Parsing up to date, if that matters to a statement.
func (c *Carrier) RefreshParsing(st *prepared.Statement) error {
	if !c.Request.ParsingIsStale() {
		return nil
	}
	summary := c.summary(st)
	if matters := summary.Strings && summary.Plannable || summary.Has(classify.Prepare, classify.Execute); !matters {
		return nil
	}
	c.Request.parsing = parsingAsked
	c.Line.RunAs(parsingSQL(), relay.Op{Hidden: true, Refreshes: true})
	return c.Line.CatchUp()
}

func parsingSQL() string {
	names, _ := classify.ParsingSettings()
	return "SELECT pg_catalog.current_setting('" + strings.Join(names, "'), pg_catalog.current_setting('") + "')"
}

// TakeParsing takes a DataRow of the node's own, if it has those settings.
func (c *Client) TakeParsing(row []byte) {
	names, _ := classify.ParsingSettings()
	if values, _ := wire.DecodeDataRow(nil, row); len(values) == len(names) {
		for i, name := range names {
			c.Env.Parsing = c.Env.Parsing.With(name, string(values[i]))
		}
	}
}

// Reading returns how a statement is read now.
func (c *Client) Reading() prepared.Reading {
	now := c.use()
	return prepared.Reading{Parsing: c.Env.Parsing, At: now.At, Began: now.At, Lookup: now.Lookup, Used: now}
}

var lexingSettings = []string{"client_encoding", "standard_conforming_strings"}

// lexesAlike reports whether a statement's text has the same tokens now as at its Parse.
func (c *Client) lexesAlike(st *prepared.Statement) bool {
	return !slices.ContainsFunc(lexingSettings, func(name string) bool {
		then, _ := st.Parsing.Get(name)
		now, _ := c.Env.Parsing.Get(name)
		return then != now
	})
}

// IsDated reports whether a statement's literals or names would be read differently now than when it was parsed.
func (c *Client) IsDated(st *prepared.Statement) bool {
	if st.Parsing == c.Env.Parsing || !c.Summary(st).Plannable {
		return false
	}
	then, _ := st.Parsing.Get("client_encoding")
	now, _ := c.Env.Parsing.Get("client_encoding")
	return st.Summary.Strings || then != now && !sqltext.IsASCII(st.SQL)
}

// asBefore queues the settings of a statement's own Parse, and returns what queues the present ones again.
func (c *Carrier) asBefore(st *prepared.Statement) (restore func()) {
	if !c.client.IsDated(st) {
		return func() {}
	}
	c.Line.Run(adjustingSQL(c.client.Env.Parsing, st.Parsing))
	return func() { c.Line.Run(adjustingSQL(st.Parsing, c.client.Env.Parsing)) }
}

// adjustingSQL returns a statement that goes from one set of settings to another until the transaction ends.
func adjustingSQL(from, to settings.Set) string {
	var calls []string
	for _, side := range []settings.Set{from, to} {
		for name := range side.All() {
			old, _ := from.Get(name)
			literal := "NULL"
			value, ok := to.Get(name)
			if ok {
				literal = sqltext.QuoteLiteral(value)
			}
			if value != old {
				calls = append(calls, "pg_catalog.set_config('"+name+"', "+literal+", true)")
			}
		}
	}
	return "SELECT " + strings.Join(slices.Compact(calls), ", ")
}
