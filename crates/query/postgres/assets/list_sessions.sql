-- Returns one line for each session: its process ID, whether it has written, the milliseconds in its state,
-- that state, and its statement. That is hexadecimal, because it has the encoding of another database.
SELECT concat_ws(',', pid, backend_xid IS NOT NULL,
    greatest(extract(epoch FROM now() - state_change) * 1000, 0)::bigint, state, encode(textsend(query), 'hex'))
FROM pg_stat_activity WHERE backend_type = 'client backend'
