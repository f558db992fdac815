// Package defaults keeps what a login started with, and says how a later backend can start alike.
package defaults

import (
	"cmp"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
)

// Defaults is what a login started with at one time: its role, and what ALTER ROLE and ALTER DATABASE had set.
// A client keeps those of its own login, as it would directly, so it is served only by backends that have them.
type Defaults struct {
	role      string // its OID
	database  string // its OID
	system    string // the cluster's identifier, or ""
	rewinds   uint64 // how often the node had seen it lose commits
	superuser bool
	set       settings.Set // by ALTER ROLE and ALTER DATABASE
	values    atomic.Pointer[values]
}

// New returns the defaults of a role in a database, both given by their OIDs.
func New(role, database string, superuser bool, set settings.Set) *Defaults {
	return &Defaults{role: role, database: database, superuser: superuser, set: set}
}

// Place notes their cluster, and how often the node has seen that lose commits. It must come before they are shared.
func (d *Defaults) Place(system string, rewinds uint64) { d.system, d.rewinds = system, rewinds }

// Set returns what ALTER ROLE and ALTER DATABASE had set.
func (d *Defaults) Set() settings.Set { return d.set }

// ReadAt returns when their values were read, or zero.
func (d *Defaults) ReadAt() time.Time { return cmp.Or(d.values.Load(), &values{}).readAt }

// values is what a backend had in effect at its start.
type values struct {
	settable  settings.Set // all that a later backend is given, if their defaults change
	protected settings.Set // those of them, and of extensions' settings, that not every user may set
	readAt    time.Time    // they have the effect of each reload that the node had noted by then
}

// ValuesSQL returns the rows for TakeValues. It costs a millisecond, so only Internal backends run it. Three settings decide
// whether triggers fire and rights are checked, so no backend is better than one with another value.
const ValuesSQL = `SELECT name, reset_val, settable, context <> 'user' FROM pg_catalog.pg_show_all_settings(),
LATERAL (SELECT context = 'user' OR name IN ('session_replication_role', 'lo_compat_privileges', 'event_triggers')
  OR context = 'superuser' AND pg_catalog.has_parameter_privilege(name, 'SET')) s (settable)
WHERE settable OR name LIKE '%.%' ORDER BY pg_catalog.lower(name) COLLATE "C"`

// TakeValues takes the rows of ValuesSQL, which was sent at a time.
func (d *Defaults) TakeValues(rows [][]string, at time.Time) {
	var settable, protected strings.Builder
	for _, row := range rows {
		pair := settings.FoldName(row[0]) + "\x00" + row[1] + "\x00"
		if row[2] == "t" {
			settable.WriteString(pair)
		}
		if row[3] == "t" {
			protected.WriteString(pair)
		}
	}
	d.values.Store(&values{settings.FromPairs(settable.String()), settings.FromPairs(protected.String()), at})
}

// Same reports whether backends with d and with other start alike.
func (d *Defaults) Same(other *Defaults) bool {
	return d == other || d != nil && other != nil && d.SameLogin(other) && d.superuser == other.superuser && d.set == other.set
}

// Superuser reports whether the role is known to have been one.
func (d *Defaults) Superuser() bool { return d != nil && d.superuser }

// Role returns the role's OID, or "0" if that is not known.
func (d *Defaults) Role() string {
	if d == nil {
		return "0"
	}
	return d.role
}

// Database returns the database's OID.
func (d *Defaults) Database() string { return d.database }

// SetsAlike reports whether a login with d is known to start like one of another role, as whichever role that one starts.
func (d *Defaults) SetsAlike(other *Defaults, role string) bool {
	if d == nil || other == nil {
		return false
	}
	_, becomes := other.set.Get(settings.Role)
	return d.set == other.set || !becomes && d.set == other.set.With(settings.Role, role)
}

// Gained returns the custom settings that a backend which has read d has, and that a login with older defaults lacked.
// No backend can forget one, so they read as empty there, and not as NULL.
func (d *Defaults) Gained(older *Defaults) (names []string) {
	if older != nil && d.set != older.set {
		for name := range d.set.Outside(older.set) {
			if older.TakesAnyValue(name) {
				names = append(names, name)
			}
		}
	}
	return names
}

// SameLogin reports whether the two are of one role in one database, and not of others that have had the same names.
func (d *Defaults) SameLogin(other *Defaults) bool {
	return d.role == other.role && d.SameDatabase(other)
}

// SameDatabase reports whether the two are of one database, and not of others that have had the same name.
func (d *Defaults) SameDatabase(other *Defaults) bool {
	return d.database == other.database && d.SameCluster(other)
}

// SameCluster reports whether the two are not known to be of different clusters, or from before and after a loss of commits.
func (d *Defaults) SameCluster(other *Defaults) bool {
	return d.rewinds == other.rewinds && (d.system == other.system || d.system == "" || other.system == "")
}

// Identity is a map key that is equal only for defaults of the SameLogin.
func (d *Defaults) Identity() string {
	if d == nil {
		return ""
	}
	return d.role + " " + d.database + " " + d.system + " " + strconv.FormatUint(d.rewinds, 10)
}

// AnyoneMaySet reports whether the settings are known to need no right.
func (d *Defaults) AnyoneMaySet(settings settings.Set) bool {
	v := cmp.Or(d.values.Load(), &values{})
	for name := range settings.All() {
		_, protected := v.protected.Get(name)
		if _, settable := v.settable.Get(name); !settable || protected {
			return false
		}
	}
	return true
}

var customName = regexp.MustCompile(`^[a-z_][a-z0-9_$]*(\.[a-z_][a-z0-9_$]*)+$`)

// TakesAnyValue reports whether a folded name is known to be a custom setting's, with a prefix that no loaded library has.
func (d *Defaults) TakesAnyValue(name string) bool {
	if d == nil || d.values.Load() == nil || !customName.MatchString(name) {
		return false
	}
	v, prefix := d.values.Load(), name[:strings.Index(name, ".")+1]
	for _, defined := range []settings.Set{v.settable, v.protected} {
		for other := range defined.All() {
			if strings.HasPrefix(other, prefix) {
				return false
			}
		}
	}
	return true
}

// Settle corrects d's values, which come from a backend that may have started with earlier defaults.
// It cannot if one of those has been removed, since nothing tells what would be in effect without it.
func (d *Defaults) Settle(earlier *Defaults) (settled bool) {
	v := *cmp.Or(d.values.Load(), &values{})
	for name := range earlier.set.All() {
		if _, kept := d.set.Get(name); !kept {
			return false
		}
	}
	for name, value := range d.set.All() {
		_, settable := v.settable.Get(name)
		if old, wasSet := earlier.set.Get(name); settable && (!wasSet || old != value) {
			v.settable = v.settable.With(name, value)
		}
	}
	d.values.Store(&v)
	return true
}

// Learn keeps the values that a backend has read, which has started with d. They change when the server reloads.
func (d *Defaults) Learn(read *Defaults) {
	v := read.values.Load()
	if v == nil {
		return
	}
	if d.set != read.set { // some are only the old ones, given back
		v = &values{v.settable, v.protected, cmp.Or(d.values.Load(), &values{}).readAt}
	}
	d.values.Store(v)
}

// FencedBy reports whether a login that started with d has since been made read-only. An operator does that, and ends
// its sessions, to stop all writes before a switchover. So no new backend may start with d.
func (d *Defaults) FencedBy(current *Defaults) bool {
	return d != nil && current != nil && d.set != current.set && current.ReadOnly() && !d.ReadOnly()
}

// ReadOnly reports whether the role or the database makes transactions read-only.
func (d *Defaults) ReadOnly() bool {
	value, _ := d.set.Get("default_transaction_read_only")
	return isOn(value)
}

func isOn(value string) bool {
	value = strings.ToLower(value)
	return value == "on" || value != "" && strings.ContainsAny(value[:1], "ty1") // the server has checked it, and takes any prefix
}

// Restoring returns the startup parameters that make a login start with d, though its defaults are now current.
// RESET then returns to d too. A setting that the role may not make cannot be restored.
func (d *Defaults) Restoring(current *Defaults) (params settings.Set) {
	if d == nil || current == nil || d.set == current.set {
		return settings.Set{}
	}
	was := cmp.Or(d.values.Load(), &values{})
	for _, side := range []settings.Set{d.set, current.set} {
		for name := range side.All() {
			old, wasSet := d.set.Get(name)
			now, set := current.set.Get(name)
			if set == wasSet && now == old {
				continue
			}
			_, protected := was.protected.Get(name)
			switch value, settable := was.settable.Get(name); {
			case settable && keepsVital(name, value, now): // which the role may not be allowed to say
			case settable:
				params = params.With(name, value)
			case name == settings.Role:
				params = params.With(name, cmp.Or(old, "none"))
			case settings.IsCustom(name) && !protected:
				params = params.With(name, old)
			}
		}
	}
	return params
}

// keepsVital reports whether a default, which is empty if there is none, leaves one of ValuesSQL's three settings its value.
func keepsVital(name, value, now string) bool {
	return name == "session_replication_role" && strings.EqualFold(value, cmp.Or(now, "origin")) || name == "lo_compat_privileges" && isOn(value) == isOn(now) ||
		name == "event_triggers" && isOn(value) == isOn(cmp.Or(now, "on"))
}
