package merging

import (
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// insert is what one client sends.
type insert struct {
	role   string // empty for the superuser
	before []harness.Step
	step   harness.Step // the one that runs the INSERT
	after  []harness.Step
	stored harness.Step // follows only an insert that did not fail
	odd    bool         // it may run alone though its like merge
}

// finish sends what follows the insert, whose replies so far are given.
func (in insert) finish(client *harness.Client, replies harness.Transcript) harness.Transcript {
	if in.stored != nil && !replies.Failed() {
		replies = append(replies, client.Do(in.stored)...)
	}
	return append(replies, client.Do(in.after...)...)
}

func (in insert) String() string {
	return strings.TrimSpace(fmt.Sprint(in.role, " ", in.before, in.step, in.stored, in.after))
}

// statement is a way of sending an INSERT, still without its values.
type statement struct {
	role    string
	session []string // queries that come first, such as SET
	sql     string
	types   []uint32
	via     string   // a message pattern; empty picks the plainest that fits
	then    []string // queries that follow
	odd     bool
}

// with spells out the statement's message pattern, in this notation:
//
//	Q       Query                    Ds  Describe the statement
//	P       Parse                    Dp  Describe the portal
//	B       Bind, text results       Cs  Close the statement
//	B1, B10 Bind, these formats      H   Flush
//	E       Execute                  S   Sync
//	E1, E2  Execute, at most so many /   wait for the replies
//	named   the statement has a name Cp  Close the portal
//	Np      the portal has a name
func (s statement) with(args ...any) insert {
	if strings.Contains(s.sql, " && ") {
		return s.batch(args)
	}
	via := s.via
	if via == "" {
		via = "P B Dp E S"
		if len(args) == 0 {
			via = "Q"
		}
	}
	in := insert{role: s.role, odd: s.odd}
	for _, sql := range s.session {
		in.before = append(in.before, harness.Query(sql))
	}
	via, named := strings.CutPrefix(via, "named ")
	name := ""
	if named {
		name = "s"
	}
	for part := range strings.SplitSeq(via, "/") {
		step := s.step(part, name, args)
		switch {
		case in.step != nil:
			in.after = append(in.after, step)
		case strings.ContainsAny(part, "EQ"):
			in.step = step
		default:
			in.before = append(in.before, step)
		}
	}
	for _, sql := range s.then {
		in.after = append(in.after, harness.Query(sql))
	}
	return in
}

func (s statement) step(pattern, name string, args []any) harness.Step {
	var step harness.Step
	portal := ""
	for token := range strings.FieldsSeq(pattern) {
		digits := strings.TrimLeft(token, "BE")
		switch strings.TrimRight(token, "012") {
		case "Q":
			step = append(step, harness.Query(s.sql)...)
		case "P":
			step = append(step, harness.Parse(name, s.sql, s.types...))
		case "Np":
			portal = "p"
		case "B":
			bind := harness.Bind(name, args...)
			bind.DestinationPortal = portal
			for _, digit := range digits {
				bind.ResultFormatCodes = append(bind.ResultFormatCodes, int16(digit-'0'))
			}
			step = append(step, bind)
		case "E":
			step = append(step, &pgproto3.Execute{Portal: portal, MaxRows: uint32((digits + "0")[0] - '0')})
		case "Ds":
			step = append(step, harness.DescribeStatement(name))
		case "Dp":
			step = append(step, &pgproto3.Describe{ObjectType: 'P', Name: portal})
		case "Cp":
			step = append(step, &pgproto3.Close{ObjectType: 'P', Name: portal})
		case "Cs":
			step = append(step, harness.CloseStatement(name))
		case "H":
			step = append(step, harness.Flush())
		case "S":
			step = append(step, harness.Sync())
		default:
			panic("no such message in a pattern: " + token)
		}
	}
	return step
}
