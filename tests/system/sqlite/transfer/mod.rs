//! `pagefork import` and `pagefork export`, on files as users have them.

mod corruption;
mod deleted_rows;
mod deleted_terms;
mod directory;
mod export;
mod fixture;
mod foreign_indexes;
mod full_text;
mod import;
mod local_files;
mod refusals;
mod schema_copy;
mod vacuumed_export;
