package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"

	"github.com/prometheus/client_golang/prometheus"

	"pgcarpool/internal/admin"
	"pgcarpool/internal/backend"
	"pgcarpool/internal/config"
	"pgcarpool/internal/merge"
	"pgcarpool/internal/pool"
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
	if explanation.Merges {
		fmt.Printf("Merged, when it is sent alone and outside a transaction. A batch runs as:\n\n%s\n", explanation.SQL)
		return nil
	}
	fmt.Println("Not merged:", explanation.Reason)
	if explanation.Hint == "" && driverPlaceholder.MatchString(cmd.Statement) {
		explanation.Hint = "If the statement has a driver's placeholders, such as ? or %s, write them as $1, $2."
	}
	if explanation.Hint != "" {
		fmt.Println("Hint:", explanation.Hint)
	}
	return errNotMerged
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
	probe, err := upstream.Dial(ctx, upstream.Own(), backend.Internal)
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
	admin.ApplyNoMerge(engine, nil, cmd.Admin.NoMerge)

	settings := backend.Settings{}.With("client_encoding", "UTF8")
	for name, value := range cmd.Set {
		settings = settings.With(name, value)
	}
	login := backend.Login{Database: upstream.Own().Database, User: upstream.Own().User}
	return engine.Explain(ctx, login, settings, cmd.Statement)
}
