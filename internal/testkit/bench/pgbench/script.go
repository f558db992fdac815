package pgbench

// Script returns a load of simple queries whose rows are not counted.
func Script(name, text string) Load { return Load{Name: name, protocol: "simple", script: text} }
