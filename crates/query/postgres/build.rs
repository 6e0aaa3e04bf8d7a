//! Compiles each C file in `assets` into one shared library for each supported major version.

use std::{env, fmt::Write, fs, path::PathBuf};

const LIBRARY_NAMES: [&str; 2] = ["collation_probe", "session_hooks"];

fn main() {
    println!("cargo::rerun-if-changed=assets");
    let output_directory = PathBuf::from(env::var_os("OUT_DIR").expect("Cargo sets OUT_DIR"));
    let compiler = cc::Build::new().pic(true).debug(false).warnings(true).get_compiler();
    let mut entries = String::new();
    for major_version in 15..=18 {
        for name in LIBRARY_NAMES {
            let file_name = format!("{name}_{major_version}.so");
            let path = output_directory.join(&file_name);
            let mut command = compiler.to_command();
            command.args(["-Werror", "-shared", &format!("assets/{name}.c"), "-o"]).arg(&path);
            command.arg(format!("-DMAJOR_VERSION={major_version}"));
            assert!(command.status().is_ok_and(|status| status.success()), "{command:?} failed");
            writeln!(entries, "({major_version}, {file_name:?}, include_bytes!({path:?})),")
                .unwrap();
        }
    }
    fs::write(output_directory.join("libraries.rs"), format!("&[{entries}]")).unwrap();
}
