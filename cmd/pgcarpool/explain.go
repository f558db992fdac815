package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/merge"
	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

// errNotMerged ends explain with a status of its own, for scripts.
var errNotMerged = errors.New("the statement is not merged")

// driverPlaceholder finds a value as an application's source spells it, which the driver would have replaced.
var driverPlaceholder = regexp.MustCompile(`[(,]\s*(\?|%[s(]|:\w)`)

type explainCommand struct {
	asClient
	Statement string `arg:"" help:"The statement as the application sends it, with literals or $1, $2; - reads it from standard input."`
}

func (cmd *explainCommand) Run() error {
	if cmd.Statement == "-" {
		text, err := io.ReadAll(os.Stdin)
		if err != nil {
			return err
		}
		cmd.Statement = string(text)
	}
	explanation, err := cmd.explain()
	if err != nil {
		return err
	}
	if len(explanation.Causes) == 0 {
		fmt.Println("Merged, when it is sent alone and outside a transaction.")
		for _, limit := range explanation.Limits {
			fmt.Println(limit)
		}
		if explanation.SQL != "" {
			fmt.Printf("\nIts rows are stored by this statement, or by a COPY that does the same:\n\n%s\n", explanation.SQL)
		}
		return nil
	}
	fmt.Println("Not merged. It passes through, and runs as it would directly.")
	for _, cause := range explanation.Causes {
		fmt.Printf("\nCause: %s.\n", cause.Reason)
		if cause.Hint != "" {
			fmt.Println("Hint:", cause.Hint)
		}
	}
	if driverPlaceholder.MatchString(cmd.Statement) {
		fmt.Printf("\nIf the statement has a driver's placeholders, such as ? or %%s, write them as $1, $2.\n")
	}
	return errNotMerged
}

// leadingComment matches a statement that starts with a comment. No flag has a space in its name.
var leadingComment = regexp.MustCompile(`^--[^=\s]*\s`)

// withoutFalseFlags puts a space before such a statement.
func (args arguments) withoutFalseFlags() arguments {
	args = slices.Clone(args)
	for i, arg := range args {
		if args[0] == "explain" && leadingComment.MatchString(arg) {
			args[i] = " " + arg
		}
	}
	return args
}

// explain asks the engine that a node would run, as the upstream URL's user.
func (cmd *explainCommand) explain() (merge.Explanation, error) {
	ctx, stop := context.WithTimeout(context.Background(), commandTimeout)
	defer stop()
	p, err := cmd.open(ctx)
	if err != nil {
		return merge.Explanation{}, err
	}
	defer p.close()
	own := p.hosts.Own()
	leave := p.pool.Join(own, new(pool.Told), func() {})
	defer leave()
	login := backend.Login{Database: own.Database, User: own.User}
	x, err := p.engine.Explain(ctx, login, cmd.settings(), cmd.Statement)
	if err == nil && len(x.Causes) > 0 {
		var read *merge.Explanation
		if read, err = cmd.explainRead(ctx, p, login); read != nil {
			x = *read
		}
	}
	if roles := cmd.Session.OwnBackendRoles(); cmd.Session.GivesOwnBackend(own.User) {
		x.Causes = append(x.Causes, &plan.Refusal{
			Reason: fmt.Sprintf("own-backend gives each client of role %q a backend of its own", own.User), Hint: "Write as a role that is not in own-backend.",
		})
	} else if len(roles) > 0 {
		x.Limits = append(x.Limits, "It does not merge for the roles in own-backend: "+strings.Join(roles, ", ")+".")
	}
	return x, err
}
