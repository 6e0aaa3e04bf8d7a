mod behavior;
mod fixture;
mod fuzzing;
mod known_issues;
mod model;
