package merge

import (
	"encoding/binary"
	"slices"
	"time"
	"unique"

	"pgcarpool/internal/backend"
	"pgcarpool/internal/catalog"
)

// A rare form is studied once for all roles, by the first that uses it. Its rows
// go as their clients' own statements, so no right matters to the verdict. What
// else can differ between roles is part of a table's version, which each flush
// compares. So a wrong guess at who may share a verdict costs time, and no more.

// A study costs the database as much as 15 inserts alone. Past these limits, rows of new forms run alone.
const (
	studiesASecond = 100
	studiesAtOnce  = 4096
)

// othersStudy is how long a client waits for another scope's study before it begins
// its own. That scope's role may have no backend free, which must not hold up others.
const othersStudy = 250 * time.Millisecond

var stopToAskAlone = &Result{Outcome: replan}

// family is the scopes under which a mixer's forms are studied. They are set before known is closed.
type family struct {
	known chan struct{}
	// The first is common to all roles that read statements alike. The second is the
	// role's own, for tables with row security, or if that takes too long. It is empty if the database could not be asked.
	scopes []unique.Handle[scope]
}

// findFamily returns m's family, which may not be known yet.
func (m *mixer) findFamily() *family {
	if f := m.family.Load(); f != nil {
		return f
	}
	f := &family{known: make(chan struct{})}
	if !m.family.CompareAndSwap(nil, f) {
		return m.findFamily()
	}
	m.engine.spawn(func() {
		defer close(f.known)
		own := m.scope
		l, err := m.engine.acquire(m.engine.ctx, own)
		if err == nil {
			own.context, err = l.Evaluate(catalog.ContextSQL)
			l.release()
		}
		if err != nil {
			m.family.CompareAndSwap(f, nil)
			return
		}
		for name := range own.settings.All() {
			if backend.IsCustom(name) {
				own.settings = own.settings.Without(name)
			}
		}
		common := own
		common.login = backend.Login{Database: own.login.Database}
		f.scopes = []unique.Handle[scope]{unique.Make(common), unique.Make(own)}
	})
	return f
}

// borrow returns the shared verdict on a rare form, or nil if there is none to be had.
func (c *Client) borrow(rare *template) (t *template, stop *Result) {
	e := c.engine
	if c.mixer == nil {
		c.mixer = e.mixerFor(c.scope)
	}
	family := c.mixer.findFamily()
	if !isClosed(family.known) {
		if stop := c.waiter.wait(family.known); stop != nil {
			return nil, stop
		}
	}
	var buf [512]byte
	key := appendSharedKey(buf[:0], &rare.form)
	for i, s := range family.scopes {
		t = e.shared.template(e, s, key, func() form {
			return form{sql: rare.form.sql, declared: rare.form.declared, clientParams: rare.form.clientParams, needs: rare.form.needs}
		})
		t.heat.touch(c.waiter.began)
		if t.asked.Load() == nil && !e.studies.Allow() {
			return nil, nil
		}
		t.study(c.waiter.began, c.scope)
		if asked := t.asked.Load(); i == 0 && asked.on != c.scope && !t.isPlanned() {
			restore := c.waiter.shorten(asked.since+othersStudy, stopToAskAlone)
			stop = c.await(t)
			restore()
		} else {
			stop = c.await(t)
		}
		if stop == stopToAskAlone {
			continue
		}
		if stop != nil {
			return nil, stop
		}
		if t.shape == nil || !t.shape.plan.Table.HasRowSecurity {
			break
		}
	}
	return t, nil
}

// appendSharedKey is appendFormKey without the result formats, which each row of a mixed batch brings along.
func appendSharedKey(dst []byte, f *form) []byte {
	dst = binary.LittleEndian.AppendUint16(append(append(dst, f.sql...), 0, byte(f.needs)), uint16(f.clientParams))
	for _, oid := range f.declared {
		dst = binary.LittleEndian.AppendUint32(dst, oid)
	}
	return dst
}

// addAsDescribed enters a planned template again under the types that the server gave
// its parameters. A client that has prepared the form comes back with those.
func (c *cache) addAsDescribed(t *template) {
	f := t.form
	f.declared = slices.Concat(t.description.Params, f.declared[f.clientParams:])
	twin := c.newTemplate(t.engine, templateKey{t.key.scope, string(appendSharedKey(nil, &f))}, f, t.heat)
	twin.born, twin.lifetime, twin.shape, twin.planned = t.born, t.lifetime, t.shape, t.planned
	twin.asked.Store(t.asked.Load())
	close(twin.decided)
	if twin.key != t.key {
		c.put(twin)
	}
}
