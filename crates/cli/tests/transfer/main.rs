//! `pagefork import` and `pagefork export`, on files as users have them.

mod directory;
mod export;
mod fixture;
mod import;
mod refusals;
