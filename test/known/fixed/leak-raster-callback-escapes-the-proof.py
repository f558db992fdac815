"""ST_MapAlgebra runs the function that its argument names. The proof never sees that, and its setting reaches the next client.

Who meets it: callbacks are plain use; one that leaves state is contrived. f9b920d has it too.
Control: the client calls the callback itself.
"""

from rig import CONTROL, Skip, main, same

RASTER = "ST_AddBand(ST_MakeEmptyRaster(1, 1, 0, 0, 1), '8BUI'::text)"
CALL = (
    "pixel(NULL, NULL, '{}')" if CONTROL else f"ST_MapAlgebra({RASTER}, 1, 'pixel(float8[], int[], text[])'::regprocedure, NULL, 'FIRST', NULL, 0, 0, '{{}}')"
)


def case(site):
    server = site.postgres(autovacuum="off")
    if not server.sql("SELECT FROM pg_available_extensions WHERE name = 'postgis_raster'"):
        raise Skip("needs PostGIS")
    server.sql(
        "CREATE ROLE app LOGIN; CREATE EXTENSION postgis_raster CASCADE",
        """CREATE FUNCTION pixel(v float8[], p int[], VARIADIC u text[]) RETURNS float8 LANGUAGE plpgsql
        AS $$BEGIN IF u[1] = 'large' THEN SET work_mem = '77MB'; END IF; RETURN 1; END$$""",
    )

    def seen(endpoint):
        caller, other, values = endpoint.wire(user="app"), endpoint.wire(user="app"), set()
        for size in ["small"] * 15 + ["large"]:  # until the check passes
            caller.must(f"SELECT {CALL.format(size)} IS NULL")
            values.add(other.must("SELECT current_setting('work_mem')")[0][0])
        return values

    same(seen(server), seen(site.proxy(server)), "another client's work_mem")


main(case)
