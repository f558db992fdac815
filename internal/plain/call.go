package plain

import (
	"cmp"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
)

// maxScans bounds how often one proof scans a body again with its arguments.
const maxScans = 512

func (w *walk) mayScan() bool { return w.scans < maxScans && w.spend(0) }

// call follows each function that a key stands for. Its arguments are nil if they are not known.
func (w *walk) call(key catalog.Key, u use, args []argument, t *trigger) {
	mayBeBuiltIn := key.Form != catalog.Fields && (key.Schema == "" || key.Schema == "pg_catalog")
	listed := mayBeBuiltIn && (u.has(invoke) || key.Name != "set_config") && w.builtin(key.Name, args) // before any definition is read
	if key.Schema == "pg_temp" {
		w.Kinds |= unseenWork
	}
	o := w.find(key)
	if o == nil || !w.spend(len(o.functions)) {
		return
	}
	if w.under&inlined != 0 && u.has(invoke) && o.mayGivePrinted() {
		w.Kinds |= KeepsStyle
	}
	if w.holding.noteHeldCall(o, u, args); o.many {
		w.postpone(key, func(key catalog.Key) { w.call(key, u, args, t) })
	}
	if w.inDomain() && u.has(invoke) && key.Schema == "" && (o.many || o.spreadsFunctions()) {
		w.Kinds |= KeepsStyle
	}
	if w.work != nil {
		w.noteCall(o, u, args)
	}
	for _, f := range o.functions {
		if !u.has(invoke) && (!f.takesOne() || f.Name == "set_config" && f.BuiltIn) {
			continue
		}
		switch w.noteSignature(f, args); {
		case !f.BuiltIn:
			w.function(f, args, t)
		case listed, w.builtin(f.Name, args), f.Volatility == catalog.Immutable, f.Internal:
		default:
			w.behave("function "+f.Name, notKnown)
		}
	}
}

// unseenWork is what a function may do that is taken to be plain without being read.
const unseenWork = RunsCode | Writes | Draws | DrawsAny | SkipsWithin | Notifies | ShowsCustom | ShowsOrigins | varies

func (w *walk) function(f *function, args []argument, t *trigger) {
	outer, under, definer := w.where, w.under, w.definer
	defer func() { w.where, w.under, w.definer = outer, under, definer }()
	if under&caching != 0 && f.Defaults != "" {
		w.once(&f.filled)
	}
	if (f.body != nil || f.Tree != "") && (under&adjusting != 0 || under&borrowing != 0 && f.Definer == "") { // another caller may meet its plans
		w.Kinds |= Plans
	}
	if w.where, w.under = f.String(), f.inside(under, args); w.vouches(f.Schema, f.Name) {
		w.behave(w.where, conduct{kinds: unseenWork})
		return
	}
	if under&deferring != 0 {
		w.Kinds |= RunsLate
	}
	defer w.noteCode(f, t)()
	var caller *function
	if k := w.work; k != nil {
		w.noteFunction(f, outer)
		caller, k.within = k.within, f
		defer func() { k.within = caller }()
	}
	if under&cached != 0 && (w.under&cached != 0 && (f.body != nil || f.Tree != "") || f.Defaults != "" && f.Language != "c" || f.mayVanish(args)) {
		w.Kinds |= KeepsTypes
	}
	if under&cached != 0 && f.outline.folds { // in a default, which is folded with its caller
		w.Kinds |= KeepsTypes | KeepsStyle
	}
	if w.inDomain() && f.Restricted && f.Language != "c" {
		w.Kinds |= KeepsRight
		include(&w.rights, Right{f.OID, true, w.roleUnder(under)})
	}
	w.definer = cmp.Or(f.Definer, definer)
	if w.inDomain() && f.body != nil && !IsKnownExtension(f.Extension) && slices.ContainsFunc(f.Types, isOwn) { // the path decides on such a type's operators
		w.Kinds |= KeepsStyle
	}
	if f.gives&^under&rastering != 0 && strings.Contains(f.Name, "mapalgebra") { // the extension's own calls name its own code
		w.behave(w.where, runsUnseen)
	}
	w.once(&f.outline)
	switch {
	case f.Language == "c":
		w.callC(f, t)
	case f.Language == "internal" && f.Sort != "a" && len(f.Calls) == 0 && !f.Internal && !isConstructor(f.Source):
		w.behave(w.where, notKnown)
	case f.body == nil:
	case !w.claim.dialect.StandardStrings && strings.Contains(f.Source, `\`):
		w.behave(w.where, conduct{Unseen, "has a backslash, while standard_conforming_strings is off"})
	case w.work != nil && caller == nil:
		w.follow(f, t, true)
	case w.needs(f) && w.mayScan() && (t != nil || f.bind(args) != nil):
		w.add(w.specialize(f, f.bind(args), t))
	case w.work != nil:
		w.follow(f, t, false)
	default:
		w.once(f.body)
	}
}

func isConstructor(symbol string) bool { return strings.Contains(symbol, "range_constructor") }

// needs reports whether a function cannot be proved without its arguments.
func (w *walk) needs(f *function) bool {
	needy, known := w.needy[f]
	if !known && f.body != nil && len(w.needy) < maxReached {
		w.needy[f] = false
		needy = w.unsettled(f.body)
		w.needy[f] = needy
	}
	return needy
}

// unsettled reports whether more knowledge of values could prove more of some facts.
func (w *walk) unsettled(body *facts) bool {
	return body.why != "" || len(body.prefixes) > 0 || slices.ContainsFunc(body.calls, func(c call) bool {
		partly := func(a argument) bool { return slices.ContainsFunc(a.value.alts, hasHole) }
		if c.key.Name == "set_config" && len(c.args) == 3 {
			return partly(c.args[0]) || partly(c.args[2])
		}
		o := w.objects[c.key]
		return o != nil && slices.ContainsFunc(c.args, partly) && (o.many || slices.ContainsFunc(o.functions, w.needs))
	})
}

// specialize scans a body with its arguments. A verdict is shared by all statements that agree in the values which it has asked
// for, so it asks for as few as it can.
func (w *walk) specialize(f *function, args []argument, t *trigger) *facts {
	var given []value
	for _, arg := range args {
		given = append(given, w.claim.valueOf(arg))
	}
	scan := func() *facts {
		w.scans++
		return w.scan(f, given, t)
	}
	body := scan()
	for i, arg := range args {
		if arg.input.kind == noInput {
			continue
		}
		whole := given[i]
		if given[i] = unknown; w.mayScan() && !w.unsettled(body) {
			if less := scan(); !w.unsettled(less) {
				body = less
				continue
			}
		}
		given[i] = whole
		w.valueOf(arg)
	}
	return body
}

// valueOf returns an argument's value, and notes that the verdict depends on it.
func (w *walk) valueOf(arg argument) value {
	v := w.claim.valueOf(arg)
	if arg.input.kind != noInput {
		include(&w.asked, arg.input)
	}
	return v
}
