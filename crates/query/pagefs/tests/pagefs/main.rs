mod base_images;
mod behavior;
mod fixture;
mod fuzzing;
mod model;
