# A raster's callback was not proved

Case: `leak-raster-callback-escapes-the-proof`. Found by a model testing the fixes of the proof.

**How it showed.** The function that `ST_MapAlgebra` ran made a setting, which reached the next client.

**Cause.** The C function was taken at its word.

**Fix.** A call of map algebra makes an owner, unless the extension itself makes it. Otherwise every `ST_Intersection` of geometries would, by its namesake.

**Cost.** Those callers are owners.

**Test.** The case.
