package config

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"

	"github.com/BurntSushi/toml"
	"github.com/alecthomas/kong"
)

// file is a config file's settings by name, each spelt as its flag would be.
type file struct {
	path     string
	text     []byte
	values   map[string]string
	sections map[string]any // under upstreams, as they were decoded
}

// readFile reads a TOML file whose keys are the names of the given flags, unless its text is given.
func readFile(path string, text []byte, flags []*kong.Flag) (_ *file, err error) {
	if text == nil {
		text, err = os.ReadFile(path)
	}
	var raw map[string]any
	if err == nil {
		err = toml.Unmarshal(text, &raw)
	}
	if err != nil {
		return nil, fmt.Errorf("config file %s: %w", path, advise(err, flags))
	}
	f := &file{path: path, text: text, values: make(map[string]string)}
	for _, key := range slices.Sorted(maps.Keys(raw)) {
		if err := f.add(key, raw[key], flags); err != nil {
			return nil, fmt.Errorf("config file %s: %w", path, err)
		}
	}
	return f, nil
}

// advise adds the usual cause to a syntax error, and drops from it any text that
// may quote a secret.
func advise(err error, flags []*kong.Flag) error {
	syntax, ok := errors.AsType[toml.ParseError](err)
	switch {
	case !ok:
		return err
	case slices.ContainsFunc(flags, func(f *kong.Flag) bool {
		return strings.HasSuffix("."+syntax.LastKey, "."+f.Name) && f.Tag.Has("secret")
	}):
		return fmt.Errorf("line %d, column %d: write %s = '...' once, with plain spaces and straight quotes",
			syntax.Position.Line, syntax.Position.Col, syntax.LastKey)
	}
	return fmt.Errorf("%w (write name = value, with text and durations in quotes)", err)
}

func (f *file) add(key string, value any, flags []*kong.Flag) error {
	if sections, ok := value.(map[string]any); key == sectionsKey && ok {
		f.sections = sections
		return nil
	} else if key == sectionsKey {
		return errNoSection
	}
	var names []string
	for _, flag := range flags {
		if flag.Name == key {
			f.values[key] = spell(value)
			return checkValue(flag, value)
		}
		names = append(names, flag.Name)
	}
	if _, section := value.(map[string]any); section {
		return fmt.Errorf("unknown section [%s]; settings stand at the top level, or in [upstreams.NAME]", key)
	}
	if near := nearest(strings.ToLower(key), names); near != "" {
		return fmt.Errorf("unknown setting %q; did you mean %q?", key, near)
	}
	return fmt.Errorf("unknown setting %q", key)
}

// spell writes a TOML value as it would stand on the command line, so that one
// parser judges both. Otherwise 30 would pass for a duration, as nanoseconds.
func spell(value any) string {
	var items []string
	switch value := value.(type) {
	case []any:
		for _, item := range value {
			items = append(items, spell(item))
		}
	case map[string]any:
		for _, key := range slices.Sorted(maps.Keys(value)) {
			items = append(items, key+"="+spell(value[key]))
		}
	default:
		return fmt.Sprint(value)
	}
	return kong.JoinEscaped(items, ',')
}

// Resolve gives kong a flag's value from the file. The environment comes first.
func (f *file) Resolve(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
	value, inFile := f.values[flag.Name]
	if _, inEnv := os.LookupEnv(envName(flag.Name)); inEnv || !inFile {
		return nil, nil
	}
	return value, nil
}

// checkValue parses a value ahead of kong, whose error would not name the file.
func checkValue(flag *kong.Flag, value any) error {
	several := func(kind reflect.Kind) bool { return kind == reflect.Slice || kind == reflect.Map }
	if several(reflect.TypeOf(value).Kind()) && !several(flag.Target.Kind()) {
		return fmt.Errorf("%s: takes one value", flag.Name)
	}
	if isTruth(value) && flag.Target.Kind() != reflect.Bool {
		return fmt.Errorf("%s: is no switch, so it takes neither true nor false; a name goes in quotes", flag.Name)
	}
	_, err := decode(flag, spell(value))
	return err
}

func decode(flag *kong.Flag, text string) (reflect.Value, error) {
	scan := kong.ScanAsType(kong.FlagValueToken, text)
	target := reflect.New(flag.Target.Type()).Elem()
	if err := flag.Mapper.Decode(&kong.DecodeContext{Value: flag.Value, Scan: scan}, target); err != nil {
		return target, fmt.Errorf("%s: %w", flag.Name, err)
	}
	return target, nil
}

// isTruth reports whether a value is true or false, or a list that has one.
func isTruth(value any) bool {
	list, _ := value.([]any)
	_, truth := value.(bool)
	return truth || slices.ContainsFunc(list, isTruth)
}
