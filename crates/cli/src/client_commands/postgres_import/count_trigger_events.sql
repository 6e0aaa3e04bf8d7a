-- Counts this transaction's row changes that match the event type of a deferrable constraint trigger.
-- The bits 4, 8 and 16 of tgtype are INSERT, DELETE and UPDATE.
SELECT pg_catalog.sum(
    (tgtype & 4 <> 0)::integer * pg_catalog.pg_stat_get_xact_tuples_inserted(tgrelid)
    + (tgtype & 8 <> 0)::integer * pg_catalog.pg_stat_get_xact_tuples_deleted(tgrelid)
    + (tgtype & 16 <> 0)::integer * pg_catalog.pg_stat_get_xact_tuples_updated(tgrelid)
)
FROM pg_catalog.pg_trigger WHERE tgdeferrable AND NOT tgisinternal
