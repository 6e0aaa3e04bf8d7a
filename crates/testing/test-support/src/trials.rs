//! Creates the `libtest-mimic` trials of the test executables that have their own `main`.

use std::env;

use libtest_mimic::{Arguments, Completion, Failed, Trial};

/// Returns a trial that behaves as a test with `#[ignore = "needs REQUIREMENTS"]`, unless
/// `requirements` is empty. `Trial::with_ignored_flag` alone would print no reason.
///
/// `--ignored`, `--include-ignored` and `PAGEFORK_REQUIRE_ALL_TESTS` each run `test`.
pub fn create_trial_with_requirements(
    name: impl Into<String>,
    requirements: &[&str],
    test: impl AsyncFnOnce() -> Result<Completion, Failed> + Send + 'static,
) -> Trial {
    let arguments = Arguments::from_args();
    let is_enabled = requirements.is_empty()
        || arguments.ignored
        || arguments.include_ignored
        || env::var_os("PAGEFORK_REQUIRE_ALL_TESTS").is_some();
    if !is_enabled {
        let reason = format!("needs {}", requirements.join(", "));
        return Trial::ignorable_test(name, move || Ok(Completion::ignored_with(reason)));
    }
    Trial::ignorable_test(name, || tokio::runtime::Runtime::new()?.block_on(test()))
        // `--ignored` selects only the trials with this flag.
        .with_ignored_flag(arguments.ignored && !requirements.is_empty())
}
