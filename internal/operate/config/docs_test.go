package config

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

var update = flag.Bool("update", false, "rewrite the settings in docs/configuration.md")

func TestManualListsEverySetting(t *testing.T) {
	const path, mark = "../../../docs/configuration.md", "-update -->\n"
	page, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	intro, listed, _ := strings.Cut(string(page), mark)
	want := reference(new(Config).flags())
	if *update {
		if err := os.WriteFile(path, []byte(intro+mark+want), 0o644); err != nil {
			t.Fatal(err)
		}
	} else if listed != want {
		t.Error("docs/configuration.md differs from the settings; run: go test ./internal/operate/config -update")
	}
}

func reference(flags []*kong.Flag) string {
	var groups []string
	rows := map[string]string{}
	for _, f := range flags {
		group, value, reloads := f.Group.Title, "", ""
		if !slices.Contains(groups, group) {
			groups = append(groups, group)
		}
		if f.HasDefault {
			value = "`" + f.Default + "`"
		}
		if f.Tag.Has("reload") {
			reloads = "yes"
		}
		rows[group] += fmt.Sprintf("| `%s` | %s | %s | %s |\n", f.Name, value, reloads, f.Help)
	}
	var text strings.Builder
	for _, group := range groups {
		fmt.Fprintf(&text, "\n### %s\n\n| Setting | Default | Reloads | Effect |\n|---|---|---|---|\n%s", group, rows[group])
	}
	return text.String()
}
