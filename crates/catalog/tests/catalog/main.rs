mod branches;
mod commits;
mod fixture;
mod retention;
