-- An expression that quotes the stored `value` of the setting `name` for SET.
CASE
    -- SET quotes each element of these lists.
    WHEN name IN ('search_path', 'temp_tablespaces') OR name ~ '^\w+_preload_libraries$' THEN (
        SELECT coalesce(string_agg(quote_literal(coalesce(replace(element[1], '""', '"'), lower(element[2]))), ', '), '''''')
        FROM regexp_matches(value, '"((?:[^"]|"")*)"|([^,"\s]+)', 'g') AS element
    )
    ELSE quote_literal(value)
END
