//! Builds the crate `pagefork-postgres-library` as one shared library for each supported major version.
//! Stable Cargo can neither depend on a shared library nor build one crate four times, so this script
//! runs Cargo again.

use std::{
    env, fs,
    path::{Path, PathBuf},
    process::Command,
};

const MAJOR_VERSIONS: [u8; 4] = [15, 16, 17, 18];
const PROFILE: &str = "postgres-library";
const INPUT_PATHS: [&str; 6] = [
    "../../../Cargo.lock",
    "../../../Cargo.toml",
    "../instance-memory",
    "../postgres-bindings",
    "../postgres-library",
    "../postgres-runtime",
];

fn main() {
    for path in INPUT_PATHS {
        println!("cargo::rerun-if-changed={path}");
    }
    let output_directory = PathBuf::from(get_variable("OUT_DIR"));
    // Cargo locks its target directory, so concurrent builds need one each.
    let builds = MAJOR_VERSIONS.map(|major_version| {
        let directory = output_directory.join(format!("postgres{major_version}"));
        let cargo = create_cargo_command(major_version, &directory).spawn();
        (major_version, directory, cargo.expect("cannot start Cargo"))
    });
    let entries = builds.map(|(major_version, directory, mut cargo)| {
        assert!(cargo.wait().unwrap().success(), "Cargo failed for PostgreSQL {major_version}");
        let directory = directory.join(get_variable("TARGET")).join(PROFILE);
        let path = directory.join("libpagefork_postgres_library.so");
        format!("({major_version}, \"pagefork_{major_version}.so\", include_bytes!({path:?})),")
    });
    fs::write(output_directory.join("libraries.rs"), format!("&[{}]", entries.concat())).unwrap();
}

fn get_variable(name: &str) -> String {
    env::var(name).unwrap_or_else(|_| panic!("Cargo did not set {name}"))
}

fn create_cargo_command(major_version: u8, target_directory: &Path) -> Command {
    let mut command = Command::new(get_variable("CARGO"));
    command
        .args(["rustc", "--quiet", "--locked", "--lib", "--crate-type=cdylib"])
        .args(["--package=pagefork-postgres-library", "--profile", PROFILE])
        .args(["--target", &get_variable("TARGET")])
        .args((major_version < 18).then(|| format!("--features=postgres{major_version}")))
        .arg("--")
        .args(env::var("RUSTC_LINKER").map(|linker| format!("-Clinker={linker}")))
        .env("CARGO_TARGET_DIR", target_directory)
        .env("CARGO_BUILD_BUILD_DIR", target_directory)
        // The outer build's instrumentation and Clippy do not apply to the library.
        .env("CARGO_ENCODED_RUSTFLAGS", "")
        .env_remove("RUSTC_WORKSPACE_WRAPPER");
    command
}
