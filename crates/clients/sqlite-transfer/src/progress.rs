use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// Returns a bar that counts bytes. It is drawn only if standard error is a terminal.
pub fn create_progress_bar() -> ProgressBar {
    let template = "{msg:10} {wide_bar} {decimal_bytes}/{decimal_total_bytes} \
                    {decimal_bytes_per_sec}, {eta} left";
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear)
}

pub(crate) fn begin_phase(progress: &ProgressBar, name: &'static str, size_bytes: Option<u64>) {
    progress.set_message(name);
    match size_bytes {
        Some(size_bytes) => progress.set_length(size_bytes),
        None => progress.unset_length(),
    }
    progress.reset();
}
