mod behavior;
mod fixture;
mod fuzzing;
mod model;
