-- One column for each of Signs. The last two compare a count of scans before and after a look-up.
SELECT pg_stat_get_xact_blocks_fetched('pg_ts_template'::regclass) = 0,
  pg_stat_get_xact_numscans('pg_event_trigger_evtname_index'::regclass) > 0,
  pg_stat_get_xact_blocks_fetched('pg_operator'::regclass) + pg_stat_get_xact_blocks_fetched('pg_cast'::regclass)
    + pg_stat_get_xact_numscans('pg_constraint_contypid_index'::regclass) > 0,
  pg_stat_get_xact_blocks_fetched('pg_type'::regclass) > 0,
  pg_stat_get_xact_blocks_fetched('pg_proc'::regclass) > 0,
  pg_stat_get_xact_numscans('pg_proc_oid_index'::regclass) > 0,
  pg_stat_get_xact_blocks_fetched('pg_rewrite'::regclass) + pg_stat_get_xact_blocks_fetched('pg_trigger'::regclass)
    + pg_stat_get_xact_blocks_fetched('pg_policy'::regclass) + pg_stat_get_xact_blocks_fetched('pg_attrdef'::regclass)
    + pg_stat_get_xact_blocks_fetched('pg_constraint'::regclass) > 0,
  pg_stat_get_xact_numscans('pg_class_tblspc_relfilenode_index'::regclass) <> CASE WHEN pg_filenode_relation(0, 1) IS NULL
    THEN pg_stat_get_xact_numscans('pg_class_tblspc_relfilenode_index'::regclass) ELSE -1 END,
  pg_stat_get_xact_numscans('pg_proc_proname_args_nsp_index'::regclass) <> CASE WHEN to_regproc($1) IS NULL
    THEN pg_stat_get_xact_numscans('pg_proc_proname_args_nsp_index'::regclass) ELSE -1 END
