package plain

import (
	"encoding/json"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// Two common programs take the names of settings from rows. Their statements are known word for word.

// setIfKnown scans the statement by which pg_dump makes a setting only if the server has it, and reports whether c is that:
//
//	SELECT set_config(name, '..', false) FROM pg_settings WHERE name = '..'
func (s *scanner) setIfKnown(c cursor) bool {
	if s.origin != fromClient || !c.take("select", "set_config", "(", "name", ",") || c.tok.Kind != sqltext.String {
		return false
	}
	given := c
	if c.advance(); !c.take(",", "false", ")", "from", "pg_settings", "where", "name", "=") || c.tok.Kind != sqltext.String || !c.next().done() {
		return false
	}
	s.Kinds |= queries
	s.operator("=")
	s.refer(catalog.ByName("", "pg_settings"), read|native)
	s.call(catalog.ByName("", "set_config"), []argument{{input: inputAt(c)}, {value: s.literal(&given)}, {value: texts("false")}})
	return true
}

// setEach scans the statement by which PostGraphile makes a request's settings, and reports whether c is that.
func (s *scanner) setEach(c cursor) bool {
	if s.origin != fromClient || !c.take("select", "set_config", "(", "el", "->>") || s.nameOrString(&c) != "0" {
		return false
	}
	if c.advance(); !c.take(",", "el", "->>") || s.nameOrString(&c) != "1" {
		return false
	}
	if c.advance(); !c.take(",", "true", ")", "from", "json_array_elements", "(") {
		return false
	}
	pairs := inputAt(c.upTo(c.next()))
	if c.advance(); pairs.kind == noInput || !c.take("::", "json", ")", "el") || !c.done() {
		return false
	}
	s.Kinds |= queries
	s.operator("->>")
	s.refer(catalog.ByName("", "json"), typed|native)
	s.refer(catalog.ByName("", "json_array_elements"), invoke|native)
	s.call(catalog.ByName("", "set_config"), []argument{{name: pairsName, input: pairs}})
	return true
}

// pairsName marks an argument that is a list in JSON of names and values. No client can spell it.
const pairsName = "\x00"

func (w *walk) setPairs(arg argument) {
	var pairs [][]any
	if text, _ := w.valueOf(arg).constant(); json.Unmarshal([]byte(text), &pairs) != nil {
		pairs = [][]any{nil}
	}
	for _, pair := range pairs {
		args := []argument{{value: unknown}, {value: unknown}, {value: texts("true")}}
		for i, item := range pair[:min(len(pair), 2)] {
			if text, isText := item.(string); isText {
				args[i].value = constant(text, w.claim.dialect)
			}
		}
		w.setConfig(args)
	}
}
