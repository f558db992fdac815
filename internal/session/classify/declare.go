package classify

import "pgcarpool/internal/pg/sqltext"

// AddDeclarations widens f by the variables of a PL/pgSQL function. A backend looks their types up when it first runs the
// function, and no reset makes it look again. So a type is wrong for a later client if it is a column's or the user's own,
// which DDL can replace, or if its name means another under that client's search_path.
func (f *Footprint) AddDeclarations(source []byte, d sqltext.Dialect) {
	declaring := false
	for c := newCursor(source, d); c.tok.Kind != sqltext.EOF; {
		switch {
		case c.take("declare"):
			declaring = true
		case c.take("begin"):
			declaring = false
		case c.take("<<"): // a label
			c.advance()
		case declaring && c.atIdent():
			f.addDeclaration(&c)
		default:
			c.advance()
		}
	}
}

// compile notes that the backend which creates a function looks up its variables' types too. The cursor is just past AS.
func (sc *scanner) compile() {
	if !sc.inert || sc.tok.Kind != sqltext.String {
		return
	}
	var declared Footprint
	source, _ := sc.lexer.AppendString(nil, sc.tok)
	if declared.AddDeclarations(source, sc.dialect); !declared.Empty() {
		sc.out.Effects |= KeepsTypes
	}
}

// addDeclaration passes one declaration.
func (f *Footprint) addDeclaration(c *cursor) {
	f.addVariable(c)
	for ; !c.atEnd(); c.advance() {
		if c.take("cursor", "(") {
			for more := true; more; more = c.take(",") {
				f.addVariable(c)
				for !c.atEnd() && !c.is(",") && !c.is("for") && !c.is("is") {
					c.advance()
				}
			}
		}
		if c.atEnd() {
			return
		}
	}
}

// addVariable passes a variable's name, and that of its type.
func (f *Footprint) addVariable(c *cursor) {
	c.advance()
	if c.take("constant"); !c.atIdent() || c.is("cursor") {
		return
	}
	var schema []byte
	name := c.ident(new(Name))
	for c.advance(); c.take(".") && c.atIdent(); c.advance() {
		schema, name = name, c.ident(new(Name))
	}
	switch {
	case !c.take("%", "type"):
		if c.take("%", "rowtype"); c.is("[") || c.is("array") {
			name = append([]byte("_"), name...) // the server's name for the array type
		}
		f.Refer(Declare, schema, name)
	case schema != nil, c.is("["), c.is("array"): // or it is just another variable's
		f.Effects |= KeepsTypes
	}
}
