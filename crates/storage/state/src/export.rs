//! A checkpoint as one E18 file, assembled from the same verified chunks that a state sync serves.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Weak};

use tempfile::{NamedTempFile, TempPath};

use crate::manifest_file::is_manifest;
use crate::workers::Workers;
use crate::{Checkpoint, StateError};

/// Enough to keep the one thread that can write to a file busy.
const THREAD_COUNT: usize = 3;
/// Short blocks make tens of thousands of small buckets. Writing them together lets the kernel use large folios.
pub(crate) const WRITE_SPAN_BYTES: usize = 1 << 20;

/// An E18 file for executors to import. It stays on disk while this value exists.
pub enum ImportFile {
    Whole(Arc<Checkpoint>),
    Temporary(TempPath),
}

impl ImportFile {
    pub fn get_path(&self) -> &Path {
        match self {
            Self::Whole(checkpoint) => checkpoint.get_path(),
            Self::Temporary(path) => path,
        }
    }
}

pub(crate) fn compute_file_checksum(path: &Path) -> std::io::Result<u32> {
    let (mut file, mut hasher, mut buffer) = (File::open(path)?, crc32fast::Hasher::new(), vec![0; WRITE_SPAN_BYTES]);
    loop {
        match file.read(&mut buffer)? {
            0 => return Ok(hasher.finalize()),
            length => hasher.update(&buffer[..length]),
        }
    }
}

/// Creates a temporary file beside `checkpoint_path`.
pub(crate) fn create_import_file(checkpoint_path: &Path) -> Result<NamedTempFile, StateError> {
    // The mode follows the umask, because a wrapper may run the executor as another user.
    (tempfile::Builder::new().prefix("import-").suffix(".tmp"))
        .make_in(checkpoint_path.parent().unwrap_or(checkpoint_path), |path| File::create_new(path))
        .map_err(StateError::wrap_io(checkpoint_path))
}

impl Checkpoint {
    /// The length of the E18 file.
    pub fn count_file_bytes(&self) -> u64 {
        self.get_manifest().layout.count_file_bytes() as u64
    }

    /// The E18 file in order. Each item reads one chunk, so the caller sets the pace.
    pub fn stream_bytes(self: &Arc<Self>) -> impl Iterator<Item = Result<Vec<u8>, StateError>> + Send + use<> {
        let checkpoint = Arc::clone(self);
        let mut headers = Vec::from_iter(self.get_manifest().layout.list_headers()).into_iter().peekable();
        (0..self.chunks.len()).flat_map(move |index| {
            let header = headers.next_if(|(offset, _)| *offset < checkpoint.chunks[index].bytes.start);
            header.map(|(_, bytes)| Ok(bytes)).into_iter().chain(checkpoint.read_chunk(index).transpose())
        })
    }

    /// Writes the E18 file to `path`, without a sync.
    pub fn write_file(&self, path: &Path) -> Result<(), StateError> {
        self.fill_file(&File::create(path).map_err(StateError::wrap_io(path))?, path)
    }

    fn fill_file(&self, file: &File, path: &Path) -> Result<(), StateError> {
        qledger_files::allocate_file(file, self.count_file_bytes()).map_err(StateError::wrap_io(path))?;
        // The kernel serializes the writes to one file, and a thread that waits for it there spins.
        let file = parking_lot::Mutex::new(file);
        let headers = BTreeMap::from_iter(self.get_manifest().layout.list_headers());
        // A chunk's header, if it has one, starts where the previous chunk ends.
        let locate_start = |index: usize| index.checked_sub(1).map_or(0, |previous| self.chunks[previous].bytes.end);
        let indexes = Vec::from_iter(0..self.chunks.len());
        let is_same_span = |left: &usize, right: &usize| {
            locate_start(*left) / WRITE_SPAN_BYTES == locate_start(*right) / WRITE_SPAN_BYTES
        };
        let spans = Vec::from_iter(indexes.chunk_by(is_same_span));
        let copy_span = |bytes: &mut Vec<u8>, span_index: usize| {
            for index in spans[span_index] {
                bytes.extend_from_slice(headers.get(&locate_start(*index)).map_or(&[], Vec::as_slice));
                self.append_chunk(*index, bytes)?;
            }
            let offset = locate_start(spans[span_index][0]) as u64;
            file.lock().write_all_at(bytes, offset).map_err(StateError::wrap_io(path))
        };
        Workers::new(THREAD_COUNT)?.map_with_buffer(spans.len(), copy_span).into_iter().collect()
    }

    /// Unless the checkpoint is an E18 file, writes a temporary one beside it, which concurrent imports share.
    pub fn prepare_import(self: &Arc<Self>) -> Result<Arc<ImportFile>, StateError> {
        if !is_manifest(self.get_path()) {
            return Ok(Arc::new(ImportFile::Whole(Arc::clone(self))));
        }
        let mut shared = self.import_file.lock();
        if let Some(file) = shared.upgrade() {
            return Ok(file);
        }
        let file = create_import_file(self.get_path())?;
        self.fill_file(file.as_file(), file.path())?;
        let file = Arc::new(ImportFile::Temporary(file.into_temp_path()));
        *shared = Arc::downgrade(&file);
        Ok(file)
    }

    /// Fails if `file` differs from the checkpoint. The next [`Self::prepare_import`] then returns a repaired or new file.
    pub fn verify_import(self: &Arc<Self>, file: &ImportFile) -> Result<(), StateError> {
        let path = file.get_path();
        // The verified reads below repair a whole file, so they come second.
        let actual = compute_file_checksum(path);
        self.verify_metadata()?;
        let mut expected = crc32fast::Hasher::new();
        self.stream_bytes().try_for_each(|bytes| bytes.map(|bytes| expected.update(&bytes)))?;
        let reason = match actual {
            Ok(actual) if actual == expected.finalize() => return Ok(()),
            Ok(_) => "it changed after it was verified".into(),
            Err(error) => error.to_string(),
        };
        *self.import_file.lock() = Weak::new();
        Err(StateError::InvalidCheckpoint { path: path.into(), reason })
    }
}
