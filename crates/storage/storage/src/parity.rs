//! XOR parity for immutable checkpoint files (`spec/storage.md`), which repairs their damaged blocks in place.

use std::cell::LazyCell;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use qledger_state::{get_group_path, list_group_paths};

use crate::error::{IoContext, Result};
use crate::files::{allow_missing, compute_checksum, write_in_steps};

pub const PARITY_EXTENSION: &str = "parity";
pub const COPY_EXTENSION: &str = "copy";
/// Each segment of a file has its own record in the parity file.
pub const SEGMENT_BYTES: usize = 16 << 20;
/// A sector, and the alignment of direct I/O.
const BLOCK_BYTES: usize = 4096;
const BLOCKS_PER_STRIPE: usize = 32;
/// A short file also survives damage to this many adjacent blocks.
const MIN_STRIPE_COUNT: usize = 4;
/// The longest read that another file's sync can have to wait for.
const READ_STEP_BYTES: usize = 256 << 10;
const MAGIC: [u8; 8] = *b"QLPARIT1";
const PREFIX_BYTES: usize = MAGIC.len() + size_of::<u64>();
const FULL_RECORD_BYTES: usize = {
    let block_count = SEGMENT_BYTES / BLOCK_BYTES;
    PREFIX_BYTES + 4 * (block_count + 1) + block_count / BLOCKS_PER_STRIPE * BLOCK_BYTES
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ReadSource {
    PageCache,
    /// Finds damage under cached pages, before a restart needs them.
    Disk,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct SegmentReport {
    pub byte_count: usize,
    pub is_repaired: bool,
    /// The offset of a damaged block that the parity cannot restore.
    pub lost_offset: Option<usize>,
    /// False if the segment's record is missing or damaged.
    pub is_protected: bool,
}

pub fn build_parity_path(path: &Path) -> PathBuf {
    path.with_added_extension(PARITY_EXTENSION)
}

/// The file with the XOR of the group of `path`. For a group of one file, that is a copy.
pub fn build_copy_path(path: &Path) -> PathBuf {
    get_group_path(path).with_added_extension(COPY_EXTENSION)
}

/// Block `index` belongs to stripe `index % stripe_count`, so adjacent blocks are in different stripes.
fn count_stripes(block_count: usize) -> usize {
    block_count.div_ceil(BLOCKS_PER_STRIPE).max(MIN_STRIPE_COUNT).min(block_count)
}

fn xor_into(target: &mut [u8], source: &[u8]) {
    target.iter_mut().zip(source).for_each(|(target, source)| *target ^= source);
}

#[derive(PartialEq, Eq)]
struct Record {
    file_bytes: usize,
    block_checksums: Vec<[u8; 4]>,
    parity: Vec<u8>,
}

impl Record {
    /// `segment` is padded with zeros to whole blocks.
    fn new(file_bytes: usize, segment: &[u8]) -> Self {
        let mut parity = vec![0; count_stripes(segment.len() / BLOCK_BYTES) * BLOCK_BYTES];
        segment.chunks(parity.len()).for_each(|row| xor_into(&mut parity, row));
        let block_checksums = segment.chunks(BLOCK_BYTES).map(|block| compute_checksum(&[block])).collect();
        Self { file_bytes, block_checksums, parity }
    }

    fn encode_record(&self) -> Vec<u8> {
        let header = [&MAGIC, &(self.file_bytes as u64).to_le_bytes(), self.block_checksums.as_flattened()].concat();
        [&header[..], &compute_checksum(&[&header]), &self.parity].concat()
    }

    /// Returns `None` if the header is damaged. The checksum of each restored block covers the parity.
    fn read_record(path: &Path, segment_index: usize) -> Option<Self> {
        let (file, mut bytes) = (File::open(build_parity_path(path)).ok()?, vec![0; FULL_RECORD_BYTES]);
        read_blocks(&file, segment_index * FULL_RECORD_BYTES, &mut bytes);
        let file_bytes = u64::from_le_bytes(*bytes.strip_prefix(&MAGIC)?.first_chunk()?) as usize;
        let block_count = count_blocks(file_bytes, segment_index);
        let (header, rest) = bytes.split_at(PREFIX_BYTES + 4 * block_count);
        let parity =
            rest.strip_prefix(&compute_checksum(&[header]))?[..count_stripes(block_count) * BLOCK_BYTES].into();
        let block_checksums = header[PREFIX_BYTES..].as_chunks().0.to_vec();
        (block_count > 0).then_some(Self { file_bytes, block_checksums, parity })
    }
}

fn count_blocks(file_bytes: usize, segment_index: usize) -> usize {
    file_bytes.saturating_sub(segment_index * SEGMENT_BYTES).min(SEGMENT_BYTES).div_ceil(BLOCK_BYTES)
}

/// Blocks that cannot be read, or that lie past the end of the file, become zeros. Returns the unreadable blocks.
fn read_blocks(file: &File, offset: usize, output: &mut [u8]) -> Vec<usize> {
    let read_range = |offset: usize, output: &mut [u8]| {
        let result = file.read_at(output, offset as u64);
        output[*result.as_ref().unwrap_or(&0)..].fill(0);
        result.ok()
    };
    let mut unreadable_indexes = Vec::new();
    for (start, step) in (0..).step_by(READ_STEP_BYTES).zip(output.chunks_mut(READ_STEP_BYTES)) {
        // A read can end early at a bad sector.
        if read_range(offset + start, step) != Some(step.len()) {
            let blocks = (start..).step_by(BLOCK_BYTES).zip(step.chunks_mut(BLOCK_BYTES));
            unreadable_indexes.extend(blocks.filter_map(|(start, block)| {
                read_range(offset + start, block).is_none().then_some(start / BLOCK_BYTES)
            }));
        }
    }
    unreadable_indexes
}

/// Writes and syncs the parity of `path`, whose content the caller has verified. The caller syncs the directory.
pub fn write_parity(path: &Path, mut begin_step: impl FnMut() -> Result<()>) -> Result<()> {
    let (source, parity_path) = (File::open(path).map_read_error(path)?, build_parity_path(path));
    let file_bytes = source.metadata().map_read_error(path)?.len() as usize;
    let temporary_path = parity_path.with_added_extension("tmp");
    let (mut file, mut segment) = (File::create(&temporary_path).map_write_error(&temporary_path)?, Vec::new());
    for offset in (0..file_bytes).step_by(SEGMENT_BYTES) {
        begin_step()?;
        segment.resize(SEGMENT_BYTES.min(file_bytes - offset), 0);
        source.read_exact_at(&mut segment, offset as u64).map_read_error(path)?;
        segment.resize(segment.len().next_multiple_of(BLOCK_BYTES), 0);
        (file.write_all(&Record::new(file_bytes, &segment).encode_record()))
            .and_then(|()| qledger_files::throttle_writeback(&file))
            .map_write_error(&temporary_path)?;
    }
    file.sync_data().and_then(|()| fs::rename(&temporary_path, &parity_path)).map_write_error(&parity_path)
}

/// Those of `paths` that exist, each with its length.
fn open_files(paths: impl IntoIterator<Item = PathBuf>) -> Result<Vec<(File, usize)>> {
    let open_file = |path: PathBuf| {
        let opened = File::open(&path).and_then(|file| file.metadata().map(|metadata| (file, metadata.len() as usize)));
        allow_missing(opened).map_read_error(&path).transpose()
    };
    paths.into_iter().filter_map(open_file).collect()
}

/// Fills `output` with the XOR of `files` from `offset` on, each padded with zeros.
fn read_xor(files: &[(File, usize)], offset: usize, output: &mut [u8]) -> io::Result<()> {
    let mut bytes = vec![0; READ_STEP_BYTES.min(output.len())];
    output.fill(0);
    for (start, step) in (offset..).step_by(READ_STEP_BYTES).zip(output.chunks_mut(READ_STEP_BYTES)) {
        for (file, length) in files {
            let bytes = &mut bytes[..length.saturating_sub(start).min(step.len())];
            file.read_exact_at(bytes, start as u64)?;
            xor_into(step, bytes);
        }
    }
    Ok(())
}

fn get_max_length(files: &[(File, usize)]) -> usize {
    files.iter().map(|(_, length)| *length).max().unwrap_or(0)
}

/// Writes and syncs the XOR of the group of `path`, whose content the caller has verified. The caller syncs the directory.
pub fn write_copy(path: &Path, mut begin_step: impl FnMut() -> Result<()>) -> Result<()> {
    let files = open_files(list_group_paths(path))?;
    write_in_steps(&build_copy_path(path), get_max_length(&files) as u64, |offset, bytes| {
        begin_step()?;
        read_xor(&files, offset as usize, bytes).map_read_error(path)
    })
}

/// Whether a segment of the copy of the group of `path` is the XOR of its files. Reads the copy from the disk.
pub fn is_copy_intact(path: &Path, segment_index: usize) -> bool {
    let (Ok(mut files), Ok(copy)) = (open_files(list_group_paths(path)), open_files([build_copy_path(path)])) else {
        return false;
    };
    let (length, offset) = (get_max_length(&files), segment_index * SEGMENT_BYTES);
    let has_equal_length = get_max_length(&copy) == length;
    copy.iter().for_each(|(file, _)| qledger_files::evict_pages(file, 0, 0));
    files.extend(copy);
    let mut difference = vec![0; length.saturating_sub(offset).min(SEGMENT_BYTES)];
    has_equal_length
        && read_xor(&files, offset, &mut difference).is_ok()
        && difference.iter().fold(0, |union, byte| union | byte) == 0
}

/// Counts the segments of `path` before a truncation too.
pub fn count_segments(path: &Path) -> usize {
    let count_units =
        |path: &Path, unit_bytes| path.metadata().map_or(0, |file| (file.len() as usize).div_ceil(unit_bytes));
    count_units(path, SEGMENT_BYTES).max(count_units(&build_parity_path(path), FULL_RECORD_BYTES))
}

fn open_source(path: &Path, source: ReadSource) -> io::Result<File> {
    #[cfg(target_os = "linux")]
    if source == ReadSource::Disk
        && let Ok(file) = File::options().read(true).custom_flags(libc::O_DIRECT).open(path)
    {
        return Ok(file);
    }
    File::open(path)
}

/// Restores each damaged block of a segment that is the only one in its stripe or follows from its group's copy, and the
/// length of the file.
///
/// It overwrites only damaged blocks, so a crash leaves the segment as repairable as it was.
pub fn repair_segment(path: &Path, segment_index: usize, source: ReadSource) -> Result<SegmentReport> {
    let Some(stored) = Record::read_record(path, segment_index) else { return Ok(SegmentReport::default()) };
    let (offset, byte_count) = (segment_index * SEGMENT_BYTES, stored.block_checksums.len() * BLOCK_BYTES);
    let mut buffer = vec![0; byte_count + BLOCK_BYTES];
    let padding = buffer.as_ptr().align_offset(BLOCK_BYTES);
    let segment = &mut buffer[padding..][..byte_count];
    let (mut actual_bytes, mut unreadable_indexes) = (0, Vec::new());
    if let Some(file) = allow_missing(open_source(path, source)).map_read_error(path)? {
        actual_bytes = file.metadata().map_read_error(path)?.len() as usize;
        unreadable_indexes = read_blocks(&file, offset, segment);
    }
    let actual = Record::new(stored.file_bytes, segment);
    let mut report = SegmentReport { byte_count, is_protected: true, ..SegmentReport::default() };
    let other_paths = || list_group_paths(path).into_iter().filter(|other| other != path);
    let other_files = LazyCell::new(|| open_files(other_paths().chain([build_copy_path(path)])));
    let mut restored_blocks = Vec::new();
    for (index, expected_checksum) in stored.block_checksums.iter().enumerate() {
        if actual.block_checksums[index] == *expected_checksum && unreadable_indexes.binary_search(&index).is_err() {
            continue;
        }
        let (start, stripe_start) = (index * BLOCK_BYTES, index * BLOCK_BYTES % stored.parity.len());
        let mut block = segment[start..][..BLOCK_BYTES].to_vec();
        [&stored, &actual].iter().for_each(|record| xor_into(&mut block, &record.parity[stripe_start..]));
        if compute_checksum(&[&block]) != *expected_checksum
            && let Ok(files) = &*other_files
        {
            // The checksum rejects the result of a failed read.
            _ = read_xor(files, offset + start, &mut block);
        }
        if compute_checksum(&[&block]) == *expected_checksum {
            restored_blocks.push((offset + start, block));
        } else {
            report.lost_offset = Some(offset + start);
        }
    }
    if report.lost_offset.is_none() && restored_blocks.is_empty() {
        report.is_protected = actual == stored;
    }
    // A file that stays damaged is left as it was found.
    if report.lost_offset.is_none() && (!restored_blocks.is_empty() || actual_bytes != stored.file_bytes) {
        write_blocks(path, stored.file_bytes, &restored_blocks).map_write_error(path)?;
        report.is_repaired = true;
    }
    Ok(report)
}

/// Writes whole blocks, because a partial write would have to read the bad sector first.
fn write_blocks(path: &Path, file_bytes: usize, blocks: &[(usize, Vec<u8>)]) -> io::Result<()> {
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    blocks.iter().try_for_each(|(offset, block)| file.write_all_at(block, *offset as u64))?;
    file.set_len(file_bytes as u64)?;
    file.sync_data()?;
    qledger_files::sync_parent(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    const BURST_BYTES: usize = SEGMENT_BYTES / BLOCKS_PER_STRIPE;

    fn write_protected_file(file_bytes: usize) -> (tempfile::TempDir, PathBuf, Vec<u8>) {
        let directory = tempfile::tempdir().unwrap();
        let words = (1..=file_bytes as u64 / 8 + 1).map(|index| index.wrapping_mul(0x9E37_79B9_7F4A_7C15));
        let bytes = Vec::from_iter(words.flat_map(u64::to_be_bytes).take(file_bytes));
        let path = directory.path().join("0.part");
        fs::write(&path, &bytes).unwrap();
        write_parity(&path, || Ok(())).unwrap();
        (directory, path, bytes)
    }

    fn invert_bytes(bytes: &[u8], start: usize, length: usize) -> Vec<u8> {
        let mut bytes = bytes.to_vec();
        bytes[start..][..length].iter_mut().for_each(|byte| *byte = !*byte);
        bytes
    }

    fn repair_content(path: &Path, content: &[u8], source: ReadSource) -> Vec<u8> {
        fs::write(path, content).unwrap();
        (0..count_segments(path)).for_each(|index| _ = repair_segment(path, index, source).unwrap());
        fs::read(path).unwrap()
    }

    #[test]
    fn a_long_file_survives_a_burst_and_a_changed_length() {
        let (_directory, path, bytes) = write_protected_file(SEGMENT_BYTES + 5000);
        assert!(build_parity_path(&path).metadata().unwrap().len() < bytes.len() as u64 * 33 / 1000);
        for (content, source) in [
            (invert_bytes(&bytes, 3 * BLOCK_BYTES, BURST_BYTES), ReadSource::Disk),
            (invert_bytes(&bytes, SEGMENT_BYTES - 1, 5001), ReadSource::PageCache),
            (bytes[..SEGMENT_BYTES - BURST_BYTES].to_vec(), ReadSource::Disk),
            ([&bytes[..], b"suffix"].concat(), ReadSource::PageCache),
        ] {
            assert!(repair_content(&path, &content, source) == bytes, "content of {} bytes", content.len());
        }
    }

    #[test]
    fn two_damaged_blocks_of_one_stripe_are_reported_and_left_unchanged() {
        let (_directory, path, bytes) = write_protected_file(9 * BLOCK_BYTES);
        let content = invert_bytes(&bytes, 0, (MIN_STRIPE_COUNT + 1) * BLOCK_BYTES);
        assert!(repair_content(&path, &content, ReadSource::Disk) == content);
        let report = repair_segment(&path, 0, ReadSource::PageCache).unwrap();
        assert_eq!((report.lost_offset, report.is_repaired), (Some(MIN_STRIPE_COUNT * BLOCK_BYTES), false));
    }

    #[test]
    fn damaged_parity_is_reported_and_never_changes_the_file() {
        let (_directory, path, bytes) = write_protected_file(5000);
        let parity = fs::read(build_parity_path(&path)).unwrap();
        for offset in (0..40).chain([4200]) {
            for content in [invert_bytes(&parity, offset, 1), parity[..offset].to_vec()] {
                fs::write(build_parity_path(&path), content).unwrap();
                let report = repair_segment(&path, 0, ReadSource::PageCache).unwrap();
                assert!(!report.is_protected && fs::read(&path).unwrap() == bytes, "offset {offset}");
            }
        }
    }
}
