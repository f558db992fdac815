package prepared

import "testing"

func TestGetSeesEachChangeOfAName(t *testing.T) {
	var all Statements
	first, second, other := new(Statement), new(Statement), new(Statement)
	want := func(after, name string, st *Statement) {
		t.Helper()
		if all.Get([]byte(name)) != st {
			t.Fatalf("after %s, %q stands for the wrong statement", after, name)
		}
	}
	want("nothing", "a", nil)
	all.Put([]byte("a"), first)
	all.Put([]byte("ab"), other)
	want("a Put", "ab", other)
	want("a Get of another", "a", first)
	all.Put([]byte("a"), second)
	want("a second Put", "a", second)
	all.Put([]byte("a"), nil)
	want("its removal", "a", nil)
	want("another's removal", "ab", other)
	all.DropNamed()
	want("DropNamed", "ab", nil)
}
