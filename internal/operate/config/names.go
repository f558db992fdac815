package config

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"
	"github.com/alecthomas/kong"
)

const envPrefix = "PGCARPOOL_"

// maxTypos is how many letters a name may be off and still count as a misspelling.
const maxTypos = 2

func envName(setting string) string {
	return envPrefix + strings.ToUpper(strings.ReplaceAll(setting, "-", "_"))
}

// nearest returns the name of which word is most likely a misspelling, or "".
func nearest(word string, names []string) string {
	best, bestTypos := "", maxTypos+1
	for _, name := range names {
		if typos := levenshtein.ComputeDistance(word, name); typos < bestTypos {
			best, bestTypos = name, typos
		}
	}
	return best
}

// checkEnvironment refuses a variable that nearly names a setting. It lets other
// unknown ones be: Kubernetes sets PGCARPOOL_PORT and more for a service of that name.
func checkEnvironment(flags []*kong.Flag) error {
	var names []string
	for _, flag := range flags {
		names = append(names, flag.Envs...)
	}
	for _, variable := range os.Environ() {
		name, _, _ := strings.Cut(variable, "=")
		if !strings.HasPrefix(name, envPrefix) || slices.Contains(names, name) {
			continue
		}
		if near := nearest(name, names); near != "" {
			return fmt.Errorf("unknown environment variable %s; did you mean %s?", name, near)
		}
	}
	return nil
}

// Environment is the kong option that gives each setting its variable.
func Environment() kong.Option {
	return kong.PostBuild(func(k *kong.Kong) error {
		return kong.Visit(k.Model, func(node kong.Visitable, next kong.Next) error {
			if flag, ok := node.(*kong.Flag); ok && isSetting(flag) {
				flag.Envs = []string{envName(flag.Name)}
				flag.Tag.Envs = flag.Envs
			}
			return next(nil)
		})
	})
}
