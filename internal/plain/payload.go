package plain

import (
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
)

// A transaction sends equal notifications only once. So a Work says what tells each payload from another row's.

// Notification is one call of pg_notify.
type Notification struct {
	From     string
	Function uint32 // that makes it
	Channel  string // empty if it is no constant
	payload
}

// payload is a text that has all of some values. If nothing is set, it may be any.
type payload struct {
	Random   bool     // it has a random UUID
	Template string   // equal for two expressions only if equal texts mean equal Columns
	Table    string   // the name of that into which the row has just been inserted; empty for a trigger's row
	Old, New bool     // which of a trigger's rows it may be
	Columns  []string // AllColumns stands for all
	Parsed   bool     // they have been through a number or a UUID, which would make one of two texts
}

// AllColumns stands in a Notification for each column of its row.
const AllColumns = "\x00"

func (p *payload) equal(q *payload) bool {
	return p == q || p != nil && q != nil && p.Template == q.Template && p.Table == q.Table && p.Old == q.Old && p.New == q.New
}

func (v value) carrying(p *payload) value {
	v.payload = p
	return v
}

// keepsIntact reports whether c spells a type that a payload may pass through.
func keepsIntact(c cursor) bool {
	return c.is("text", "varchar", "json", "jsonb", "uuid", "int", "integer", "bigint", "int4", "int8") && c.next().done()
}

// carry lets a variable that has just been given a value hold its payload.
func (p *program) carry(v *variable, carried *payload) {
	if v == nil || !v.intact || carried == nil {
		return
	}
	if carried = converted(carried, v.datatype); carried != nil {
		p.vars.store(v, p.vars.state[v].carrying(carried))
	}
}

// converted returns a payload as a value of a type that keepsIntact, or nil if two texts could then become one.
func converted(p *payload, to datatype) *payload {
	q := *p
	switch isJSON := strings.HasSuffix(p.Template, "}"); {
	case to == textType:
	case to == otherType && isJSON:
	case to != otherType && len(p.Columns) == 1 && p.Template == "<"+p.Columns[0]+">":
		q.Parsed = true
	default:
		return nil
	}
	return &q
}

// noteNotification takes what follows PERFORM.
func (p *program) noteNotification(c cursor) {
	c.take("pg_catalog", ".")
	if !c.take("pg_notify") {
		return
	}
	inside, _ := c.takeBrackets("(", ")")
	args, ok := inside.split(",")
	if !ok || len(args) != 2 || !c.done() {
		return
	}
	var n Notification
	if args[0].next().done() {
		n.Channel, _ = stringAt(&args[0])
	}
	if known := p.payloadOf(args[1]); known != nil {
		n.payload = *known
	}
	p.refer(catalog.ByName("", "pg_notify"), native)
	p.notifications = append(p.notifications, n)
}

// noteNotifications takes those of some code, and an unknown one if it may have more.
func (w *walk) noteNotifications(f *facts) {
	const notifyOID = 3036
	all := f.notifications
	if f.notifyWords > len(all) || slices.ContainsFunc(f.calls, func(c call) bool { return c.key.OID == notifyOID }) || f.refs[catalog.ByOID(notifyOID)] != 0 {
		all = append(slices.Clip(all), Notification{})
	}
	for _, n := range all {
		if n.From = w.where; w.work.within != nil {
			n.Function = w.work.within.OID
		}
		if !n.Random && n.Table == "" && (len(f.assigned) > 0 || f.rowAssigned) {
			n.payload = payload{}
		}
		w.work.Notifications = append(w.work.Notifications, n)
	}
}

// noteReturning takes a statement's INTO, in case it is INSERT INTO t (..) VALUES (..) RETURNING column.
func (p *program) noteReturning(targets, c cursor) {
	if p.detail == nil || !c.take("insert", "into") || !targets.next().done() {
		return
	}
	table := c.takeName()
	if c.takeBrackets("(", ")"); table == nil || !c.take("values") {
		return
	}
	if c.takeBrackets("(", ")"); !c.take("returning") {
		return
	}
	if column := c.takeName(); len(column) == 1 && c.done() && p.vars.find(column[0]) == nil {
		p.carry(p.vars.find(variableAt(&targets)), &payload{Template: "<" + column[0] + ">", Table: table[len(table)-1], Columns: column})
	}
}

// payloadOf reads one value joined to constants. It returns nil for any other expression.
func (p *program) payloadOf(c cursor) (whole *payload) {
	if p.detail == nil || p.nesting == maxNesting {
		return nil
	}
	p.nesting++
	defer func() { p.nesting-- }()
	parts, ok := c.split("||")
	template := ""
	for _, part := range parts {
		if text, known := p.evaluate(part).constant(); known && part.next().done() && !p.evaluate(part).null {
			template += "'" + strings.ReplaceAll(text, "'", "''") + "'"
			continue
		}
		found, isText := p.payloadTerm(part)
		if found == nil || whole != nil {
			return nil
		}
		if whole, template = found, template+found.Template; len(parts) > 1 && !isText && strings.HasSuffix(found.Template, "}") {
			return nil // || would merge objects
		}
	}
	if !ok || whole == nil {
		return nil
	}
	joined := *whole
	if joined.Template = template; len(parts) > 1 {
		joined.Template = "(" + template + ")"
	}
	return &joined
}

// payloadTerm reads an operand and its casts.
func (p *program) payloadTerm(c cursor) (found *payload, isText bool) {
	name := c.takeName()
	if len(name) == 2 && name[0] == "pg_catalog" && c.is("(") {
		name = name[1:]
	}
	switch inside, called := c.takeBrackets("(", ")"); {
	case called && name == nil:
		found = p.payloadOf(inside)
	case called && len(name) == 1:
		found = p.payloadCall(name[0], inside)
	case len(name) == 1:
		found = p.vars.valueOf(name[0]).payload
	case len(name) == 2 && !called:
		found = p.rowPayload(name[0], name[1])
	}
	for found != nil && c.take("::") {
		if isText = c.takeAny("text", "varchar"); !isText && c.takeAny("json", "jsonb") {
			found = converted(found, otherType)
		}
	}
	if !c.done() {
		return nil, false
	}
	return found, isText
}

func (p *program) rowPayload(row, column string) *payload {
	if !p.isRow(row) || row != "new" && row != "old" || slices.Contains(p.vars.labels, row) {
		return nil
	}
	return &payload{Template: "<" + column + ">", Old: row == "old", New: row == "new", Columns: []string{column}}
}

func (p *program) payloadCall(function string, inside cursor) (found *payload) {
	switch function {
	case "gen_random_uuid":
		found = &payload{Random: true, Template: "random"}
	case "row_to_json", "to_json", "to_jsonb":
		if found = p.rowPayload(variableAt(&inside), AllColumns); found == nil || !inside.next().done() {
			return nil
		}
		found.Template = "{}"
	case "json_build_object", "jsonb_build_object":
		found = p.payloadObject(inside)
	}
	if found != nil {
		p.refer(catalog.ByName("", function), native)
	}
	return found
}

// payloadObject reads the members of an object. Those that are not known take nothing from the others.
func (p *program) payloadObject(inside cursor) (whole *payload) {
	items, ok := inside.split(",")
	if !ok || len(items)%2 != 0 {
		return nil
	}
	var names []string
	for member := range slices.Chunk(items, 2) {
		name, known := stringAt(&member[0])
		if !known || !member[0].next().done() || slices.Contains(names, name) {
			return nil
		}
		names = append(names, name)
		found := p.payloadOf(member[1])
		if found != nil && whole == nil {
			whole = &payload{Table: found.Table, Old: found.Old, New: found.New}
		}
		if found != nil && (found.Random || found.Table == whole.Table && found.Old == whole.Old && found.New == whole.New) {
			whole.Random, whole.Parsed = whole.Random || found.Random, whole.Parsed || found.Parsed
			whole.Columns, whole.Template = append(whole.Columns, found.Columns...), whole.Template+"{"+string(member[0].text())+found.Template+"}"
		}
	}
	return whole
}
