mod branches;
mod commits;
mod fixture;
mod placement;
mod retention;
