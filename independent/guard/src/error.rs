//! Why the guard does not approve an input.

use std::fmt;

/// A violated condition. It is a refusal inside a verdict, and a failure anywhere else (U1).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Error(pub String);

pub type Result<T, E = Error> = std::result::Result<T, E>;

impl Error {
    /// Returns the message, truncated to `max_bytes`.
    pub fn to_text(&self, max_bytes: usize) -> String {
        self.0.split_at(self.0.floor_char_boundary(max_bytes)).0.to_owned()
    }
}

impl fmt::Display for Error {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl std::error::Error for Error {}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Error(error.to_string())
    }
}

/// Builds an [`Error`] from a format string.
macro_rules! error {
    ($($message:tt)+) => { $crate::error::Error(format!($($message)+)) };
}

/// Returns an [`Error`] unless the condition holds.
macro_rules! ensure {
    ($condition:expr, $($message:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return Err(error!($($message)+));
        }
    };
}
