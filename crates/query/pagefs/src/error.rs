use pagefork_types::PageNumber;

pub type FileResult<T> = Result<T, FileError>;

/// After any error except `Spill`, the operation has changed nothing.
#[derive(Debug, thiserror::Error)]
pub enum FileError {
    /// Repeat the operation with a source that has these pages.
    #[error("{} pages must be read first", .0.len())]
    MissingPages(Vec<PageNumber>),
    #[error("the file does not exist")]
    NotFound,
    #[error("the file already exists")]
    AlreadyExists,
    #[error("the file is not a directory")]
    NotDirectory,
    #[error("the file is a directory")]
    IsDirectory,
    #[error("the directory is not empty")]
    NotEmpty,
    #[error("the name is too long")]
    NameTooLong,
    #[error("a file cannot move to another domain")]
    CrossesDomains,
    /// The operation would destroy WAL that the committed data may need.
    #[error("the operation is not permitted on WAL")]
    NotPermitted,
    #[error("the size limit has been reached")]
    NoSpace,
    #[error("the file would exceed the maximum file size")]
    FileTooLarge,
    #[error("the file system is corrupt: {0}")]
    Corrupt(String),
    /// The uncommitted state is lost. Drop the file system.
    #[error("cannot read the file of uncommitted pages: {0}")]
    Spill(#[from] std::io::Error),
}

/// Returns [`FileError::Corrupt`] from the enclosing function unless the condition holds.
macro_rules! ensure_valid {
    ($condition:expr, $($format:tt)+) => {
        if !$condition {
            return Err($crate::FileError::Corrupt(format!($($format)+)));
        }
    };
}
pub(crate) use ensure_valid;
