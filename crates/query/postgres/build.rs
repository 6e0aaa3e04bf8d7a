//! Compiles the crate `pagefork-postgres-library` into one shared library for each supported major
//! version. Stable Cargo can neither depend on a shared library nor build one crate four times.

use std::{
    env, fs,
    path::{Path, PathBuf},
    process::Command,
};

const MAJOR_VERSIONS: [u8; 4] = [15, 16, 17, 18];
const SOURCE_DIRECTORY: &str = "../postgres-library/src";

fn main() {
    println!("cargo::rerun-if-changed={SOURCE_DIRECTORY}");
    let output_directory = PathBuf::from(get_variable("OUT_DIR"));
    let object_paths = (cc::Build::new().pic(true).debug(false).warnings_into_errors(true))
        .inherit_rustflags(false)
        .file(format!("{SOURCE_DIRECTORY}/try_call.c"))
        .compile_intermediates();
    let builds = MAJOR_VERSIONS.map(|major_version| {
        let mut command = create_rustc_command(major_version, &object_paths, &output_directory);
        (major_version, command.spawn().expect("cannot start rustc"))
    });
    let entries = builds.map(|(major_version, mut rustc)| {
        assert!(rustc.wait().unwrap().success(), "rustc failed for PostgreSQL {major_version}");
        track_sources(&output_directory.join(format!("pagefork_{major_version}.d")));
        let path = output_directory.join(format!("libpagefork_{major_version}.so"));
        format!("({major_version}, \"pagefork_{major_version}.so\", include_bytes!({path:?})),")
    });
    fs::write(output_directory.join("libraries.rs"), format!("&[{}]", entries.concat())).unwrap();
}

fn get_variable(name: &str) -> String {
    env::var(name).unwrap_or_else(|_| panic!("Cargo did not set {name}"))
}

fn create_rustc_command(major_version: u8, object_paths: &[PathBuf], directory: &Path) -> Command {
    let mut command = Command::new(get_variable("RUSTC"));
    command
        .arg(format!("{SOURCE_DIRECTORY}/lib.rs"))
        .arg(format!("--crate-name=pagefork_{major_version}"))
        .arg(format!("--cfg=feature=\"postgres{major_version}\""))
        .arg(format!("--target={}", get_variable("TARGET")))
        .arg(format!("--out-dir={}", directory.display()))
        .args(["--crate-type=cdylib", "--edition=2024", "--emit=link,dep-info"])
        .args(["-Copt-level=2", "-Clto", "-Ccodegen-units=1", "-Cpanic=abort", "-Cstrip=debuginfo"])
        .args(env::var("RUSTC_LINKER").map(|linker| format!("-Clinker={linker}")))
        .args(object_paths.iter().map(|path| format!("-Clink-arg={}", path.display())));
    command
}

/// The library includes files of other crates with `#[path]`: the layouts that it shares with them.
fn track_sources(dependency_file_path: &Path) {
    let rules = fs::read_to_string(dependency_file_path).unwrap();
    for path in rules.lines().filter_map(|line| line.strip_suffix(':')) {
        println!("cargo::rerun-if-changed={path}");
    }
}
