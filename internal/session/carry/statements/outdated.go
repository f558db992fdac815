package statements

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/sqlerr"
)

// The server reads a statement's literals anew, under the present settings, once its plan has ended. It may do so at any use,
// so the node may be early, but should not be late.

// names is what lookup has last found in a client's settings. Each Parse needs it.
type names struct {
	settings, given  settings.Set
	path, role, user string
}

// lookup returns what decides, beside the catalog, what a statement's names stand for.
func (c *Client) lookup() (in prepared.Lookup) {
	if n, env := &c.names, c.Env; n.settings != env.Settings || n.given != env.Given {
		n.settings, n.given, n.path = env.Settings, env.Given, env.Path()
		n.role, _ = env.Settings.Get(settings.Role)
		n.user, _ = env.Settings.Get(settings.SessionAuthorization)
	}
	in.Path, in.Role, in.User = c.names.path, c.names.role, c.names.user
	if in.Temporary = c.HadTemporary; c.carrier != nil {
		r := c.carrier.Reach
		in.Local = strings.Join(r.Schemas, ",")
		in.Reset = slices.ContainsFunc(r.Defaults, func(d plain.Default) bool { return d.Name == "" || d.Name == settings.SearchPath })
		in.Replaced = slices.Contains(r.Settings, settings.SearchPath) || slices.Contains(r.Locals, settings.SearchPath)
	}
	return in
}

func (c *Client) use() prepared.Use { return prepared.Use{At: plain.Now(), Lookup: c.lookup()} }

// NoteUse follows a use under the settings of the statement's Parse.
func (c *Client) NoteUse(st *prepared.Statement) {
	if !st.Classified || st.Summary.Strings {
		st.Used = c.use()
	}
}

// RedateAhead does for a request's first statement what would later need a second backend. This one is idle, and ask may use it.
func (c *Carrier) RedateAhead(first *prepared.Statement, v func() *plain.Verdict, ask catalog.Ask) {
	all := c.client
	if !first.IsQuery && all.IsDated(first) {
		c.redate(first, ask)
	}
	for _, command := range c.summary(first).Commands {
		if st := all.Named[command.Name]; command.Verb == classify.Execute && command.Index == 0 && st != nil && all.IsDated(st) {
			c.redate(st, ask)
		}
	}
	if len(all.Named) > 0 && Adjusts(v()) {
		c.noteHorizon(ask)
	}
}

// askIfFree is a catalog.Ask for a client whose request is under way. It has no rows if a backend would have to be waited for.
func (c *Carrier) askIfFree(sql string, args ...string) ([][]string, error) {
	ask, free := c.client.Catalog.Aside()
	if !free {
		return nil, nil
	}
	c.Line.StopIdleTimer()
	rows, err := ask(sql, args...)
	if c.Line.Signals.Cancelled() { // it may have met an idle backend
		c.Line.Fail(sqlerr.Cancelled())
	}
	return rows, err
}

// redate comes ahead of each use of a statement. It does not lex the text again.
func (c *Carrier) redate(st *prepared.Statement, ask catalog.Ask) {
	defer c.noteProof(st)
	if !c.client.IsDated(st) {
		c.client.NoteUse(st)
		return
	}
	now := c.client.Reading()
	if !c.isRedefined(st) {
		if !c.isOutdated(st, ask) {
			return
		}
		now.Used = st.Used
	}
	for _, name := range lexingSettings {
		value, _ := st.Parsing.Get(name)
		now.Parsing = now.Parsing.With(name, value)
	}
	now.Lookup = st.Lookup
	st.Reading, st.Kept = now, 0
}

// isRedefined reports whether DDL is known to have changed what a statement uses.
func (c *Carrier) isRedefined(st *prepared.Statement) bool {
	return st.Proof != nil && c.verdict(st).Redefines(st.Proof)
}

// noteProof keeps the versions of a statement's definitions. The node may forget them, which is no change.
func (c *Carrier) noteProof(st *prepared.Statement) {
	if !c.client.mayHaveTime(st) {
		return
	}
	if v := c.verdict(st); !v.Unread || st.Proof == nil || v.Redefines(st.Proof) {
		st.Proof = v
	}
}

// isOutdated looks for what ends a plan and changes no proof.
func (c *Carrier) isOutdated(st *prepared.Statement, ask catalog.Ask) bool {
	last, now, held := st.Used, c.client.use(), c.holder.Lease()
	hasCopy := c.client.Copy(st) >= prepared.Unchecked || c.Line.Unnamed == st // which sees to that itself
	if c.Line.Txn.Failed() || last.Lookup == now.Lookup && now.Lookup.Exact() && (hasCopy || last.At > held.Since) || !c.hasTimeLiteral(st) {
		return false
	}
	now.Lookup = c.exactLookup(now.Lookup)
	paths := [][]string{searched(last.Lookup, held), searched(now.Lookup, held)}
	moved := !slices.Equal(paths[0], paths[1])
	if !moved {
		paths = nil
	}
	ended := !last.Lookup.Exact() || !now.Lookup.Exact() || last.Lookup.Temporary != now.Lookup.Temporary || held.Discarded > last.At
	row := c.askOutdated(ask, c.verdict(st).Relations(), cmp.Or(last.Horizon, noHorizon), paths)
	if row == nil {
		if ended = ended || moved; ended { // or else the next use asks for the same span
			st.Used = now
		}
		return ended
	}
	unseen := row[2] != "" && row[2] != st.Maintained // its age alone would not do: a slow answer makes it seem newer
	now.Horizon, st.Maintained = row[0], row[2]
	st.Used = now
	age, _ := time.ParseDuration(row[3] + "s")
	return ended || row[1] == "t" || unseen && plain.Now()-plain.Moment(age) > last.At
}

const noHorizon = "0"

// noteHorizon comes ahead of a statement that may make others dated. Only the server knows which transactions are newer than that.
func (c *Carrier) noteHorizon(ask catalog.Ask) {
	var row []string
	for _, st := range c.client.Named {
		if st.Used.Horizon != "" {
			continue
		}
		if !c.hasTimeLiteral(st) {
			st.Used.Horizon = noHorizon
			continue
		}
		if row == nil {
			if row = c.askOutdated(ask, nil, noHorizon, nil); row == nil {
				return
			}
		}
		st.Used.Horizon = row[0]
	}
}

// askOutdated returns the row of prepared.OutdatedSQL, or nil.
func (c *Carrier) askOutdated(ask catalog.Ask, relations []uint32, horizon string, paths [][]string) []string {
	if c.client.Catalog.Closed() {
		return nil
	}
	oids := "{" + strings.ReplaceAll(strings.Trim(fmt.Sprint(relations), "[]"), " ", ",") + "}"
	names, _ := json.Marshal(append([][]string{}, paths...))
	rows, err := ask(prepared.OutdatedSQL, oids, horizon, hex.EncodeToString(names))
	if err != nil || len(rows) == 0 {
		return nil
	}
	return rows[0]
}

// exactLookup asks for the path and the role if the transaction may have changed them. SHOW takes no snapshot.
func (c *Carrier) exactLookup(in prepared.Lookup) prepared.Lookup {
	if in.Exact() || !c.Line.Bound {
		return in
	}
	exact := prepared.Lookup{Temporary: in.Temporary}
	for name, value := range map[string]*string{settings.SearchPath: &exact.Path, settings.Role: &exact.Role, settings.SessionAuthorization: &exact.User} {
		rows, _ := c.ask("SHOW "+name, false)
		if len(rows) == 0 {
			return in
		}
		*value = rows[0][0]
	}
	exact.Path = cmp.Or(exact.Path, `""`)
	return exact
}

// searched returns a lookup's role, and then the names on its path in their order.
func searched(in prepared.Lookup, held carry.Lease) []string {
	role := in.Role
	if role == "" && in.User == "" {
		role = held.DefaultRole
	}
	if role == "" || role == carry.NoRole || role == settings.Unset {
		role = cmp.Or(in.User, held.User)
	}
	names := append([]string{settings.RoleName(role)}, plain.SchemasIn(cmp.Or(in.Path, held.DefaultPath))...)
	for i, name := range names {
		if name == "$user" {
			names[i] = names[0]
		}
	}
	return names
}

func (c *Carrier) hasTimeLiteral(st *prepared.Statement) bool {
	return c.client.mayHaveTime(st) && classify.HasTimeLiteral(st.SQL, c.dialect())
}
