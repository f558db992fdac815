// Command pgcarpool is a PostgreSQL proxy in which single-row inserts from many
// clients share one statement and one commit.
//
// libpq takes a certificate with a negative serial number, so a node does too.
//
//go:debug x509negativeserial=1
package main

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/pgcarpool/pgcarpool/internal/operate/config"
)

type commandLine struct {
	Version kong.VersionFlag `help:"Print the version."`

	Serve   serveCommand   `cmd:"" help:"Run a node."`
	Check   checkCommand   `cmd:"" help:"Test the settings against the database."`
	Explain explainCommand `cmd:"" help:"Say whether a statement would be merged, and if not, why. Writes nothing."`
	Advise  adviseCommand  `cmd:"" help:"Estimate from pg_stat_statements what would merge, and what that would gain. Writes nothing."`
}

// arguments are the process's. A reload parses them again.
type arguments []string

func main() {
	switch err := run(os.Args[1:]); {
	case errors.Is(err, errNotMerged):
		os.Exit(2)
	case errors.Is(err, errLogged):
		os.Exit(1)
	case err != nil:
		fmt.Fprintln(os.Stderr, "pgcarpool:", err)
		os.Exit(1)
	}
}

func run(args arguments) error {
	if len(args) == 0 {
		args = arguments{"--help"}
	}
	ctx, err := newParser(new(commandLine)).Parse(args.withoutFalseFlags())
	if err != nil {
		return args.redact(err)
	}
	return ctx.Run(args)
}

// mayHoldPassword matches a connection URL or string.
var mayHoldPassword = regexp.MustCompile(`://.*@|(?i)password\s*=`)

// redact hides the arguments that may hold a password from the parser's error, which quotes one that is out of place.
func (args arguments) redact(err error) error {
	text := err.Error()
	for _, arg := range args {
		if mayHoldPassword.MatchString(arg) {
			text = strings.ReplaceAll(text, arg, "(a connection URL, which belongs after --upstream)")
		}
	}
	return errors.New(text)
}

func newParser(cli *commandLine) *kong.Kong {
	return kong.Must(cli,
		kong.Name("pgcarpool"),
		kong.Description("A PostgreSQL proxy that merges many clients' single-row writes."),
		kong.Vars{"version": "pgcarpool " + release()},
		config.Environment())
}
