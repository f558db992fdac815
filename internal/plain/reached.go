package plain

// Relations returns those that a verdict rests on.
func (v *Verdict) Relations() (oids []uint32) {
	for _, o := range v.objects {
		for _, r := range o.relations {
			oids = append(oids, r.OID)
		}
	}
	return oids
}
