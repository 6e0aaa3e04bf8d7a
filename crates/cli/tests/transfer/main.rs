//! `pagefork import` and `pagefork export`, on files as users have them.

mod deleted_rows;
mod directory;
mod export;
mod fixture;
mod import;
mod refusals;
