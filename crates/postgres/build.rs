//! Compiles `assets/session_hooks.c` into one shared library for each supported major version.

use std::{env, fmt::Write, fs, path::PathBuf};

const SOURCE_PATH: &str = "assets/session_hooks.c";

fn main() {
    println!("cargo::rerun-if-changed={SOURCE_PATH}");
    let output_directory = PathBuf::from(env::var_os("OUT_DIR").expect("Cargo sets OUT_DIR"));
    let compiler = cc::Build::new().pic(true).debug(false).warnings(true).get_compiler();
    let mut entries = String::new();
    for major_version in 15..=18 {
        let path = output_directory.join(format!("session_hooks_{major_version}.so"));
        let mut command = compiler.to_command();
        command.args(["-Werror", "-shared", SOURCE_PATH, "-o"]).arg(&path);
        command.arg(format!("-DMAJOR_VERSION={major_version}"));
        assert!(command.status().is_ok_and(|status| status.success()), "{command:?} failed");
        writeln!(entries, "({major_version}, include_bytes!({path:?})),").unwrap();
    }
    fs::write(output_directory.join("session_hooks.rs"), format!("&[{entries}]")).unwrap();
}
