//! The names of parts. Parts that are written together form a group, which shares one file of redundancy and is deleted
//! as a whole (`spec/storage.md`).

use std::path::{Path, PathBuf};

pub const PART_EXTENSION: &str = "part";
/// Restoring a lost part reads this many files, and the group's redundancy is the inverse of it.
pub(crate) const MAX_GROUP_PARTS: usize = 32;
/// A part ends with the piece that reaches this length.
pub(crate) const MAX_PART_BYTES: usize = 16 << 20;

/// `GROUP.part` for the first part of a group, and `GROUP-INDEX.part` for the others.
pub(crate) fn build_part_suffix(group_number: usize, part_index: usize) -> String {
    match part_index {
        0 => format!("{group_number}.{PART_EXTENSION}"),
        _ => format!("{group_number}-{part_index}.{PART_EXTENSION}"),
    }
}

fn get_part_stem(path: &Path) -> Option<&str> {
    path.file_name()?.to_str()?.strip_suffix(PART_EXTENSION)?.strip_suffix('.')
}

/// The path of the first part of the group of `path`. Any file that is no part is a group of its own.
pub fn get_group_path(path: &Path) -> PathBuf {
    match get_part_stem(path).and_then(|stem| stem.rsplit_once('-')) {
        Some((stem, _)) => path.with_file_name(format!("{stem}.{PART_EXTENSION}")),
        None => path.into(),
    }
}

/// Every path that a file in the group of `path` can have.
pub fn list_group_paths(path: &Path) -> Vec<PathBuf> {
    let group_path = get_group_path(path);
    let build_path = |stem, index| path.with_file_name(format!("{stem}-{index}.{PART_EXTENSION}"));
    let others = get_part_stem(&group_path).map(|stem| (1..MAX_GROUP_PARTS).map(move |index| build_path(stem, index)));
    [group_path.clone()].into_iter().chain(others.into_iter().flatten()).collect()
}
