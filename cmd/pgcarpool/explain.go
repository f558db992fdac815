package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pgcarpool/pgcarpool/internal/merge"
	"github.com/pgcarpool/pgcarpool/internal/operate/config"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

// errNotMerged ends explain with a status of its own, for scripts.
var errNotMerged = errors.New("the statement is not merged")

// driverPlaceholder finds a value as an application's source spells it, which the driver would have replaced.
var driverPlaceholder = regexp.MustCompile(`[(,]\s*(\?|%[s(]|:\w)`)

type explainCommand struct {
	config.Config
	Set       map[string]string `mapsep:"none" placeholder:"NAME=VALUE" help:"A setting of the client's session, such as search_path or role. May be repeated."`
	Statement string            `arg:"" help:"The INSERT as the application sends it, with literals or $1, $2; - reads it from standard input."`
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
		fmt.Printf("\nIts rows are stored by this statement, or by a COPY that does the same:\n\n%s\n", explanation.SQL)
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
	log, metrics := errorLog(&cmd.Config), prometheus.NewRegistry()
	upstream, err := backend.NewUpstream(cmd.Backend, log)
	if err != nil {
		return merge.Explanation{}, err
	}
	// The pool would wait for a database that is down.
	probe, err := upstream.Dial(ctx, upstream.Own(), backend.Own)
	if err != nil {
		return merge.Explanation{}, fmt.Errorf("log in to the database: %w", err)
	}
	probe.Quit()

	backends, err := pool.New(cmd.Pool, upstream, metrics, log)
	if err != nil {
		return merge.Explanation{}, err
	}
	defer backends.Close()
	leave := backends.Join(upstream.Own(), func() {})
	defer leave()
	engine := merge.New(cmd.Merge, backends, metrics, log)
	defer engine.Close()
	engine.SetMergingOff(cmd.Admin.MergingOff())

	settings := backend.Settings{}.With("client_encoding", "UTF8")
	for name, value := range cmd.Set {
		settings = settings.With(name, value)
	}
	login := backend.Login{Database: upstream.Own().Database, User: upstream.Own().User}
	return engine.Explain(ctx, login, settings, cmd.Statement)
}
