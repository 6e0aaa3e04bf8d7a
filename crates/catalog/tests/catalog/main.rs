mod backups;
mod branches;
mod commits;
mod fixture;
mod ownership;
mod placement;
mod quotas;
mod retention;
