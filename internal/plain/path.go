package plain

// SchemasIn returns the schemas in a value of search_path, with Unknown for any that it cannot read.
func SchemasIn(path string) []string {
	var f facts
	f.searches(texts(path))
	return f.Schemas
}
