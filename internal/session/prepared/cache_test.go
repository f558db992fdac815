package prepared

import (
	"slices"
	"testing"
)

func TestTheLeastRecentlyUsedStatementIsClosed(t *testing.T) {
	c := NewCache(2)
	a, b := c.New(), c.New()
	c.Store(Key{Digest: Digest{1}}, a)
	c.Store(Key{Digest: Digest{2}}, b)
	c.Has(a)
	c.Store(Key{Digest: Digest{3}}, c.New())
	if retired := c.TakeRetired(); !c.Has(a) || c.Has(b) || !slices.Equal(retired, []*Copy{b}) {
		t.Errorf("retired %v", retired)
	}
	if NewCache(2).Has(a) {
		t.Error("another backend claims the statement")
	}
}
