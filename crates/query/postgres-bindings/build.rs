fn main() {
    println!("cargo::rerun-if-changed=src/try_call.c");
    (cc::Build::new().debug(false).warnings_into_errors(true).inherit_rustflags(false))
        .file("src/try_call.c")
        .compile("try_call");
}
