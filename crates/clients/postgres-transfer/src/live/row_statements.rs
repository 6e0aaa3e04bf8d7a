//! The SQL that applies a change of one row. It affects exactly one row if the branch has the source's rows.

use anyhow::{Result, bail, ensure};

use super::{
    pgoutput::{RelationColumn, RowChange, Value},
    tables::{Column, Table, join_names},
};

/// Changes of one table with equal shapes share a prepared statement.
#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Shape {
    Insert,
    /// It has the indexes of the published columns whose values the change omits.
    Update(Vec<usize>),
    Delete,
}

impl Shape {
    pub fn from_change(change: &RowChange) -> Self {
        match change {
            RowChange::Insert { .. } => Self::Insert,
            RowChange::Update { new_row, .. } => Self::Update(Vec::from_iter(
                (0..new_row.len()).filter(|&index| new_row[index] == Value::Unchanged),
            )),
            RowChange::Delete { .. } => Self::Delete,
        }
    }
}

impl Table {
    /// Returns the columns of a change's rows, with their indexes there.
    fn list_published_columns(&self) -> impl Iterator<Item = (usize, &Column)> {
        self.columns.iter().filter(|column| column.is_published).enumerate()
    }

    /// Returns the columns that identify the old row. Their values are a statement's first parameters.
    fn list_identity_columns(&self, shape: &Shape) -> impl Iterator<Item = (usize, &Column)> {
        self.list_published_columns().filter(move |(_, column)| {
            *shape != Shape::Insert
                && !column.is_generated
                && (self.has_full_identity || column.key_operator.is_some())
        })
    }

    /// Returns the columns whose new values are the remaining parameters.
    fn list_assigned_columns(&self, shape: &Shape) -> impl Iterator<Item = (usize, &Column)> {
        self.list_published_columns().filter(move |(index, column)| match shape {
            Shape::Insert => !column.is_generated,
            Shape::Update(omitted) => !column.is_generated && !omitted.contains(index),
            Shape::Delete => false,
        })
    }

    pub fn matches_relation(&self, has_full_identity: bool, columns: &[RelationColumn]) -> bool {
        let expected_columns = self.list_published_columns().map(|(_, column)| {
            let is_key = self.has_full_identity || column.key_operator.is_some();
            (column.name_in_hex.clone(), column.type_id, column.type_modifier, is_key)
        });
        let columns = columns
            .iter()
            .map(|it| (hex::encode(&it.name), it.type_id, it.type_modifier, it.is_key));
        has_full_identity == self.has_full_identity && columns.eq(expected_columns)
    }

    /// Returns what follows the name in `PREPARE`.
    pub fn format_statement(&self, shape: &Shape) -> String {
        let mut type_names = Vec::new();
        let mut add_parameter = |(_, column): (usize, &'_ Column)| {
            type_names.push(column.type_name.clone());
            format!("${}", type_names.len())
        };
        let identity: Vec<_> =
            self.list_identity_columns(shape).map(|it| (it.1, add_parameter(it))).collect();
        let assignments: Vec<_> =
            self.list_assigned_columns(shape).map(|it| (it.1, add_parameter(it))).collect();
        let condition = self.format_condition(&identity);
        let sql = match shape {
            Shape::Insert => self.format_insert(&assignments),
            Shape::Update(_) => self.format_update(&condition, &assignments),
            Shape::Delete => format!("DELETE FROM ONLY {} WHERE {condition}", self.name),
        };
        match type_names.is_empty() {
            true => format!("AS {sql}"),
            false => format!("({}) AS {sql}", type_names.join(", ")),
        }
    }

    fn format_condition(&self, identity: &[(&Column, String)]) -> String {
        let mut conditions = Vec::from_iter(identity.iter().filter_map(|(column, parameter)| {
            Some(format!("{} {} {parameter}", column.name, column.key_operator.as_ref()?))
        }));
        if !self.has_full_identity {
            return conditions.join(" AND ");
        }
        // A type can lack an equality, or have one that ignores differences. Rows can be duplicates.
        conditions.push(format!(
            "pg_catalog.record_image_eq(ROW({}), ROW({}))",
            join_names(identity.iter().map(|it| it.0)),
            Vec::from_iter(identity.iter().map(|it| &*it.1)).join(", ")
        ));
        let condition = conditions.join(" AND ");
        format!("ctid = (SELECT ctid FROM ONLY {} WHERE {condition} LIMIT 1)", self.name)
    }

    /// A column without an assignment gets the value of the same name, from a `FROM` that the caller appends.
    fn format_insert(&self, assignments: &[(&Column, String)]) -> String {
        let columns = Vec::from_iter(self.columns.iter().filter(|column| !column.is_generated));
        let values = columns.iter().map(|column| {
            let assignment = assignments.iter().find(|it| it.0.name == column.name);
            assignment.map_or(&*column.name, |it| &it.1)
        });
        let values = Vec::from_iter(values).join(", ");
        let list =
            if columns.is_empty() { "".into() } else { format!("({})", join_names(columns)) };
        format!("INSERT INTO {} {list} OVERRIDING SYSTEM VALUE SELECT {values}", self.name)
    }

    fn format_update(&self, condition: &str, assignments: &[(&Column, String)]) -> String {
        let format_pairs = |is_always_identity: bool, separator: &str| {
            let pairs =
                assignments.iter().filter(|it| it.0.is_always_identity == is_always_identity);
            Vec::from_iter(pairs.map(|(column, value)| format!("{} = {value}", column.name)))
                .join(separator)
        };
        let (name, set_list) = (&self.name, format_pairs(false, ", "));
        let has_same_identity = format_pairs(true, " AND ");
        let update = match set_list.is_empty() {
            true => format!("SELECT FROM ONLY {name} WHERE {condition}"),
            false => format!("UPDATE ONLY {name} SET {set_list} WHERE {condition}"),
        };
        if has_same_identity.is_empty() {
            return update;
        }
        // Only an INSERT can give a value to a column that is GENERATED ALWAYS AS IDENTITY.
        format!(
            "WITH updated AS ({update} AND {has_same_identity} {}),
                deleted AS (DELETE FROM ONLY {name} WHERE {condition} AND NOT ({has_same_identity}) RETURNING *),
                inserted AS ({} FROM deleted RETURNING 1)
            SELECT FROM updated UNION ALL SELECT FROM inserted",
            if set_list.is_empty() { "" } else { "RETURNING 1" },
            self.format_insert(assignments)
        )
    }

    /// Returns a row of `VALUES` with the key that `change` affects, or `None` if the table has no key.
    pub fn format_key(&self, change: &RowChange, is_utf8: bool) -> Option<String> {
        let (RowChange::Update { old_row: Some(row), .. }
        | RowChange::Update { new_row: row, .. }
        | RowChange::Insert { new_row: row }
        | RowChange::Delete { old_row: row }) = change;
        let mut sql = String::new();
        for (index, column) in
            self.list_published_columns().filter(|it| it.1.key_operator.is_some())
        {
            let Value::Text(bytes) = row.get(index)? else { return None };
            sql.push(if sql.is_empty() { '(' } else { ',' });
            append_literal(&mut sql, bytes, is_utf8).ok()?;
            sql.extend(["::", &column.type_name]);
        }
        (!sql.is_empty()).then(|| sql + ")")
    }

    /// Returns a query that reads the index and heap pages of `keys`.
    pub fn format_lookup(&self, keys: &[&str]) -> String {
        let columns =
            self.columns.iter().filter_map(|it| Some((&it.name, it.key_operator.as_ref()?)));
        let conditions = (columns.zip(1..)).map(|((name, operator), number)| {
            format!("stored.{name} {operator} keys.column{number}")
        });
        // The lateral subquery fixes the order of the join, and `xmin` rules out an index-only scan.
        format!(
            "SELECT count(version) FROM (VALUES {}) AS keys,
                LATERAL (SELECT xmin AS version FROM ONLY {} AS stored WHERE {} LIMIT 1) AS versions;",
            keys.join(","),
            self.name,
            Vec::from_iter(conditions).join(" AND ")
        )
    }

    /// Appends what follows the name in `EXECUTE`.
    pub fn append_arguments(
        &self,
        sql: &mut String,
        shape: &Shape,
        change: &RowChange,
        is_utf8: bool,
    ) -> Result<()> {
        let (old_row, new_row) = match change {
            RowChange::Insert { new_row: row } | RowChange::Delete { old_row: row } => (row, row),
            RowChange::Update { old_row, new_row } => {
                (old_row.as_ref().unwrap_or(new_row), new_row)
            }
        };
        let values = (self.list_identity_columns(shape).map(|it| old_row.get(it.0)))
            .chain(self.list_assigned_columns(shape).map(|it| new_row.get(it.0)));
        let mut separator = '(';
        for value in values {
            sql.push(std::mem::replace(&mut separator, ','));
            match value {
                Some(Value::Null) => sql.push_str("NULL"),
                Some(Value::Text(bytes)) => append_literal(sql, bytes, is_utf8)?,
                _ => bail!("a change of table {} lacks a value", self.name),
            }
        }
        sql.extend((separator == ',').then_some(')'));
        Ok(())
    }
}

/// Unless `is_utf8`, `bytes` are in the database's encoding, in which the server reads escapes.
fn append_literal(sql: &mut String, bytes: &[u8], is_utf8: bool) -> Result<()> {
    sql.push_str("E'");
    for chunk in bytes.utf8_chunks() {
        ensure!(!is_utf8 || chunk.invalid().is_empty(), "the source sent invalid UTF-8");
        for character in chunk.valid().chars() {
            match character {
                '\'' | '\\' => sql.extend([character; 2]),
                _ if is_utf8 || character.is_ascii() => sql.push(character),
                _ => sql.extend(character.to_string().as_bytes().escape_ascii().map(char::from)),
            }
        }
        sql.extend(chunk.invalid().escape_ascii().map(char::from));
    }
    sql.push('\'');
    Ok(())
}
