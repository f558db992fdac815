package classify

// call follows a call of a function. The cursor is at the opening parenthesis.
func (sc *scanner) call(function []byte) {
	switch sc.out.reaches = sc.out.reaches || string(function) != "lastval"; string(function) {
	case "nextval", "setval":
		sc.out.Fills = true
	case "lastval", "currval":
		sc.readSequence(sc.arguments())
	case "pg_backend_pid":
		sc.out.ShowsPID = sc.out.ShowsPID || sc.head.is("select") && sc.parens == 0 && (sc.inFrom == 0 || sc.afterFrom)
	}
}

// argument is one argument of a call.
type argument struct {
	first cursor
	end   int
}

// maxArgumentTokens bounds the look-ahead, which nested calls would make quadratic.
const maxArgumentTokens = 1024

// arguments looks ahead over a call. It returns no arguments and no end if the call is broken or very long.
func (sc *scanner) arguments() (args []argument, end int) {
	c := sc.cursor
	starts := true
	for depth, n := 1, 0; n < maxArgumentTokens; n++ {
		c.advance()
		switch p := c.punct(); {
		case c.atEnd():
			return args[:min(len(args), 1)], 0
		case p == '(' || p == '[':
			depth++
		case p == ')' && depth == 1:
			return args, c.tok.End
		case p == ')' || p == ']':
			depth--
		case p == ',' && depth == 1:
			starts = true
			continue
		}
		if starts {
			args, starts = append(args, argument{first: c}), false
		}
		args[len(args)-1].end = c.tok.End
	}
	return args[:min(len(args), 1)], 0
}
