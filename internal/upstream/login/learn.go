package login

import (
	"log/slog"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
)

// This file takes what new backends show of a login.

// NoteMethod takes what the server has just asked of the login.
func (a *Account) NoteMethod(asked backend.Method) { a.checked = asked != backend.Trust && !a.supplied }

// NoteLogin takes how a new backend has logged in.
func (a *Account) NoteLogin(conn *backend.Conn) {
	a.supply(conn.Supplied)
	a.NoteMethod(conn.Method)
}

// NoteCovered takes whether the settings now give the node the role's password.
func (a *Account) NoteCovered(covered bool) { a.supply(covered && (a.checked || a.supplied)) }

// supply makes the node's password the only one for new backends, so that no client stays or goes by its own.
func (a *Account) supply(supplied bool) {
	if a.supplied = supplied; supplied {
		a.secret, a.heard, a.checked = backend.Secret{}, backend.Secret{}, false
	}
	a.standing.Waive(supplied)
}

// Opening is a backend that has just been opened.
type Opening struct {
	Slot    *ledger.Slot
	Secret  backend.Secret
	Brought bool // by a client that is logging in, so it is the newest
	Renamed bool // the role of the former defaults is still there, under another name
}

// Learn takes a new backend's secret and defaults, and reports whether the secret is now the one for all others.
func (a *Account) Learn(o Opening, now time.Time) (adopted bool) {
	conn, opened := o.Slot.Conn(), o.Slot.Opened()
	if !o.Slot.Kind().ServesClients() { // or its vetting has done that
		a.NoteGap(o.Slot, now)
	}
	if conn.Supplied && o.Secret.IsZero() {
		a.lapsedAt = time.Time{}
	}
	if a.NoteLogin(conn); a.checked {
		if adopted = o.Brought; adopted {
			a.secret, a.heard = o.Secret, backend.Secret{}
		}
		a.standing.Accept(o.Secret, opened)
		a.standing.Require(a.secret)
	} else {
		a.standing.Accept(backend.Secret{}, opened)
	}
	a.standing.NoteDefault(conn.Defaults.ReadOnly(), opened)
	a.EvictFallen(now)
	a.roleHash = conn.RoleHash
	a.learnDefaults(conn.Defaults, o.Renamed, now)
	return adopted
}

// learnDefaults sends away the clients of a former role or database of the same name, unless their role has only been
// renamed. Those keep the backends that they have.
func (a *Account) learnDefaults(read *backend.Defaults, renamed bool, now time.Time) {
	former := a.defaults
	if read.Same(former) {
		return
	}
	if a.defaults = read; former != nil {
		a.changes++
		a.note(slog.LevelInfo, "a login's defaults changed; connected clients keep theirs")
	}
	// A backend that started as a superuser for clients who had not may keep the right to become any role, and would now suit new clients too.
	if former.Superuser() && !read.Superuser() {
		a.spend(func(s *ledger.Slot) bool {
			return s.Conn() == nil || s.Conn().Defaults.Superuser() && !s.Defaults().Superuser()
		})
	}
	a.Evict(func(m *Member) bool {
		dropped := !renamed && former != nil && m.Defaults != nil && m.Defaults.SameLogin(former) && !former.SameLogin(read)
		return dropped || m.Defaults != nil && !m.Defaults.SameDatabase(read)
	}, now)
}

// LearnRights takes those under which a trial has succeeded. A backend from before may be in a role whose name is now another's.
func (a *Account) LearnRights(rights Rights, read time.Time) {
	if rights != a.rights && a.above.Learn(rights) {
		a.spend(func(s *ledger.Slot) bool { return s.Dialled().Before(read) })
	}
	if former := a.rights.memberships; former != "" && former != rights.memberships {
		a.regroup(read)
	} else if rights.memberships == "" || rights.database == "" || rights.database != a.rights.database { // its owner is in a group of its own. What is withheld may have changed
		a.doubtPaths()
	}
	a.rights = rights
}

// HasRights reports whether those are all known, and as at the latest such trial.
func (a *Account) HasRights(rights Rights) bool { return rights.Known() && rights == a.rights }

func (a *Account) spend(match func(*ledger.Slot) bool) {
	for _, s := range slices.Clone(a.group.Slots()) {
		if match(s) {
			a.all.effects.Step(ledger.Spend{Slot: s})
		}
	}
}

// Hear takes a secret that has worked in another process of the node.
func (a *Account) Hear(secret backend.Secret) {
	if !a.supplied {
		a.heard = secret
	}
}

// Heard returns the last one, unless a client has brought another since.
func (a *Account) Heard() backend.Secret { return a.heard }

// Rotate takes such a secret, which has worked here too. The clients then stand as they do once one has brought a newer secret.
func (a *Account) Rotate(secret backend.Secret) {
	a.secret = secret
	a.standing.Require(secret)
}

// NoteLapse takes a secret that a trial has found refused.
func (a *Account) NoteLapse(secret backend.Secret, now time.Time) { a.lapsed, a.lapsedAt = secret, now }

// Lapsed reports whether the login's newest secret is such a one, and when that was found.
func (a *Account) Lapsed() (at time.Time, lapsed bool) {
	return a.lapsedAt, a.lapsed == a.secret && !a.lapsedAt.IsZero()
}

// WantsSpare reports whether some clients depend on a password that still seems to work.
func (a *Account) WantsSpare() bool {
	return a.Count() > a.group.Pins() && a.HasSecret() && a.group.Refusal() == nil
}
