SELECT json_object('object_type', object.type, 'name', object.name, 'definition', sql,
    'table', CASE WHEN object.type = 'table' AND rootpage > 0 THEN json_object(
        'quoted_name', format('"%w"', object.name),
        'has_rowids', json(iif(object.name IN (SELECT name FROM pragma_table_list WHERE wr), 'false', 'true')),
        'root_page', rootpage,
        'encoding', hex(CAST('a' AS BLOB)),
        'record_layout', json((SELECT json_group_array(json_array(name, format('%Q %Q %d %d', type, dflt_value, pk, hidden)))
            FROM pragma_table_xinfo(object.name))),
        'columns', json((
            SELECT json_group_array(json_object(
                'quoted_name', format('"%w"', field.name),
                'initial_value', dflt_value,
                'is_key', json(iif(pk OR (object.name, field.name) = ('sqlite_sequence', 'name'), 'true', 'false'))))
            FROM pragma_table_info(object.name) AS field))) END)
FROM sqlite_schema AS object
WHERE sql NOTNULL AND (substr(object.name, 1, 7) <> 'sqlite_' OR object.name = 'sqlite_sequence')
UNION ALL
SELECT json_object('object_type', 'pragma', 'name', name, 'definition', format('PRAGMA %s = %d', name, value))
FROM (SELECT 'user_version' AS name, user_version AS value FROM pragma_user_version
    UNION ALL SELECT 'application_id', application_id FROM pragma_application_id)
WHERE value <> 0
