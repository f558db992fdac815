package scenario

// URL returns the database's, as a superuser if the cluster is local.
func (b *Bench) URL() string { return b.url }
