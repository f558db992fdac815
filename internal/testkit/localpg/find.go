// Package localpg runs throwaway PostgreSQL servers for tests and benchmarks.
//
// Call Find to list the installed versions, Start to create and run a server,
// and Stop to end it and delete its files. PostgreSQL refuses to run as root,
// so under root the servers run as the user "nobody".
package localpg

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
)

// BinEnv names the variable that lists PostgreSQL's bin directories, in the
// form of PATH. When it is set, Find looks nowhere else.
const BinEnv = "PGCARPOOL_PG_BIN"

// ErrNotInstalled is Find's answer on a machine without a PostgreSQL server.
var ErrNotInstalled = errors.New("no PostgreSQL server found: install one, or set " + BinEnv + " to its bin directory")

// Install is one installed version of PostgreSQL.
type Install struct {
	Bin     string // the directory that holds postgres and initdb
	Major   int
	Version string // such as "15.18"
}

// Path returns the path of one of the install's programs, such as "psql".
func (i Install) Path(program string) string { return filepath.Join(i.Bin, program) }

// Find returns one install for each major version, newest first.
func Find() ([]Install, error) {
	dirs := filepath.SplitList(os.Getenv(BinEnv))
	if len(dirs) == 0 {
		dirs = usualDirs()
	}
	var installs []Install
	for _, dir := range dirs {
		install, err := inspect(dir)
		if err != nil {
			return nil, err
		}
		installs = append(installs, install)
	}
	if len(installs) == 0 {
		return nil, ErrNotInstalled
	}
	slices.SortStableFunc(installs, func(a, b Install) int { return cmp.Compare(b.Major, a.Major) })
	return slices.CompactFunc(installs, func(a, b Install) bool { return a.Major == b.Major }), nil
}

// usualDirs lists the directories, on PATH or where packagers put them, that hold a server.
func usualDirs() []string {
	patterns := append(filepath.SplitList(os.Getenv("PATH")),
		"/usr/lib/postgresql/*/bin", "/usr/pgsql-*/bin", "/usr/local/pgsql/bin", "/opt/pg*/bin",
		"/opt/homebrew/opt/postgresql*/bin", "/usr/local/opt/postgresql*/bin")
	var dirs []string
	for _, pattern := range patterns {
		matches, _ := filepath.Glob(filepath.Join(pattern, "postgres")) // a malformed PATH entry matches nothing
		for _, match := range matches {
			// The server's other programs lie beside the real file, not beside a link to it.
			if target, err := filepath.EvalSymlinks(match); err == nil {
				dirs = append(dirs, filepath.Dir(target))
			}
		}
	}
	return dirs
}

var versionPattern = regexp.MustCompile(`\(PostgreSQL\) ((\d+)\S*)`)

func inspect(dir string) (Install, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return Install{}, err
	}
	install := Install{Bin: dir}
	out, err := exec.Command(install.Path("postgres"), "--version").Output()
	if err != nil {
		return Install{}, fmt.Errorf("read the version of PostgreSQL in %s: %w", dir, err)
	}
	match := versionPattern.FindStringSubmatch(string(out))
	if match == nil {
		return Install{}, fmt.Errorf("%s reports no PostgreSQL version: %q", install.Path("postgres"), out)
	}
	install.Version = match[1]
	install.Major, err = strconv.Atoi(match[2])
	return install, err
}
