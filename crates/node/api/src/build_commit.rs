//! The commit of the running program. Only the program knows it, so that a new commit rebuilds no library.

use std::sync::OnceLock;

static COMMIT: OnceLock<&str> = OnceLock::new();

pub fn set_build_commit(commit: &'static str) {
    COMMIT.get_or_init(|| commit);
}

pub fn get_build_commit() -> &'static str {
    COMMIT.get().unwrap_or(&"unknown")
}
