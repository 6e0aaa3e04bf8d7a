-- A condition that excludes a setting `name` that selects the role, limits transactions, changes how a script is parsed, or only adds diagnostics.
name OPERATOR(pg_catalog.!~)
    '^(role|session_authorization|(default_)?transaction_\w+|\w+_timeout|array_nulls|client_encoding|standard_conforming_strings)$'
AND name OPERATOR(pg_catalog.!~) '^(log_min_duration_statement|log_lock_waits|track_io_timing)$'
