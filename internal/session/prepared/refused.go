package prepared

import (
	"slices"

	"pgcarpool/internal/session/classify"
)

// A server does not refuse a valid Parse, so some drivers count a statement as prepared once they have sent it. Others
// prepare it again, or never mention it. So a refused one is set aside, and takes its name only if the client uses that.

// The most that a client's refused statements may keep. The oldest make way.
const (
	maxRefused     = 128
	maxRefusedSize = 256 << 10
)

type refusedStatement struct {
	name classify.Name
	st   *Statement
}

// SetAside keeps a named statement whose Parse was refused.
func (all *Statements) SetAside(name classify.Name, st *Statement) {
	all.ForgetRefused(name)
	if all.Named[name] != nil || st.measure() > maxRefusedSize {
		return
	}
	st.Refused = true
	all.refused = append(all.refused, refusedStatement{name, st})
	size := 0
	for _, r := range all.refused {
		size += r.st.measure()
	}
	for len(all.refused) > maxRefused || size > maxRefusedSize {
		size -= all.refused[0].st.measure()
		all.refused = slices.Delete(all.refused, 0, 1)
	}
}

// AnyRefused reports whether a statement is set aside.
func (all *Statements) AnyRefused() bool { return len(all.refused) > 0 }

// Refused returns what is set aside under a name, or nil.
func (all *Statements) Refused(name classify.Name) *Statement {
	for _, r := range all.refused {
		if r.name == name {
			return r.st
		}
	}
	return nil
}

// ForgetRefused drops what is set aside under a name.
func (all *Statements) ForgetRefused(name classify.Name) {
	all.refused = slices.DeleteFunc(all.refused, func(r refusedStatement) bool { return r.name == name })
}
