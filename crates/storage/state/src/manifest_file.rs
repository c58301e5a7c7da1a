//! The file that lists the pieces of each chunk of a checkpoint (`spec/storage.md`).

use std::collections::HashMap;
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::piece::{MappedFile, Piece, PieceKind};
use crate::{Layout, StateError};

pub const MANIFEST_EXTENSION: &str = "manifest";
/// The encoded size of a [`StoredPiece`].
pub(crate) const STORED_PIECE_BYTES: usize = 21;
const MAGIC: [u8; 8] = *b"QLEDGERM";
const VERSION: u32 = 1;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredPiece {
    pub file_index: u32,
    pub kind: PieceKind,
    pub offset: u64,
    pub length: u32,
    pub checksum: u32,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct ManifestFile {
    pub layout: Layout,
    /// All are in the manifest's directory.
    pub file_names: Vec<String>,
    pub chunks: Vec<Vec<StoredPiece>>,
}

/// Tells a split state from an E18 file where the name does not.
pub fn has_manifest_magic(path: &Path) -> bool {
    let mut magic = [0; MAGIC.len()];
    std::fs::File::open(path).and_then(|mut file| file.read_exact(&mut magic)).is_ok() && magic == MAGIC
}

pub(crate) fn is_manifest(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == MANIFEST_EXTENSION)
}

fn treat_loss_as_damage(error: StateError) -> StateError {
    match error {
        StateError::Io { path, error } if error.raw_os_error() == Some(libc::EIO) => {
            StateError::InvalidCheckpoint { path, reason: error.to_string() }
        }
        StateError::Io { path, error } if error.kind() == ErrorKind::NotFound => {
            StateError::InvalidCheckpoint { path, reason: "the file is missing".into() }
        }
        error => error,
    }
}

/// The files that the checkpoint at `path` consists of, including `path`. Verifies only a manifest's own checksum.
pub fn list_checkpoint_files(path: &Path) -> Result<Vec<PathBuf>, StateError> {
    let names = match is_manifest(path).then(|| std::fs::read(path).map_err(StateError::wrap_io(path))) {
        Some(Err(error)) if error.is_unreadable() => return Err(error),
        Some(bytes) => ManifestFile::decode_file(path, &bytes.map_err(treat_loss_as_damage)?)?.file_names,
        None => Vec::new(),
    };
    Ok(names.iter().map(|name| path.with_file_name(name)).chain([path.to_owned()]).collect())
}

/// The layout of the checkpoint at `path`, whose content it does not verify.
pub fn read_layout(path: &Path) -> Result<Layout, StateError> {
    if is_manifest(path) {
        return Ok(ManifestFile::read_file(path)?.layout);
    }
    let describe_damage = |reason| StateError::InvalidCheckpoint { path: path.to_owned(), reason };
    Layout::parse_file(&MappedFile::open(path)?.mapping).map_err(describe_damage)
}

impl ManifestFile {
    pub fn new(layout: &Layout, chunks: &[Vec<Piece>]) -> Self {
        let (mut file_indexes, mut file_names) = (HashMap::new(), Vec::new());
        let mut store_piece = |&Piece { ref file, kind, offset, length, checksum }: &Piece| {
            let file_index = *file_indexes.entry(Arc::as_ptr(file)).or_insert_with(|| {
                file_names.push(file.path.file_name().unwrap_or_default().to_string_lossy().into_owned());
                file_names.len() as u32 - 1
            });
            StoredPiece { file_index, kind, offset: offset as u64, length, checksum }
        };
        let chunks = chunks.iter().map(|pieces| pieces.iter().map(&mut store_piece).collect()).collect();
        Self { layout: layout.clone(), file_names, chunks }
    }

    pub fn encode_file(&self) -> Vec<u8> {
        let mut bytes = qledger_types::encode(&(MAGIC, VERSION, self));
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes
    }

    pub fn read_file(path: &Path) -> Result<Self, StateError> {
        Self::decode_file(path, &std::fs::read(path).map_err(StateError::wrap_io(path)).map_err(treat_loss_as_damage)?)
    }

    fn decode_file(path: &Path, bytes: &[u8]) -> Result<Self, StateError> {
        let describe_damage = |reason| StateError::InvalidCheckpoint { path: path.to_owned(), reason };
        let (version, content) = (bytes.split_last_chunk())
            .filter(|(content, checksum)| crc32fast::hash(content).to_le_bytes() == **checksum)
            .and_then(|(content, _)| content.strip_prefix(&MAGIC)?.split_first_chunk())
            .ok_or_else(|| describe_damage("its magic or checksum is wrong".into()))?;
        let version = u32::from_le_bytes(*version);
        if version != VERSION {
            let reason = format!("its format version is {version}, expected {VERSION}");
            return Err(StateError::wrap_io(path)(io::Error::new(ErrorKind::Unsupported, reason)));
        }
        let manifest: Self = borsh::from_slice(content).map_err(|error| describe_damage(error.to_string()))?;
        manifest.layout.check_limits().map_err(describe_damage)?;
        let (actual, expected) = (manifest.chunks.len(), manifest.layout.count_chunks());
        if actual != expected {
            return Err(describe_damage(format!("it has {actual} chunks, expected {expected}")));
        }
        Ok(manifest)
    }

    /// Maps the files beside `path`, and returns the pieces of each chunk.
    pub fn map_pieces(&self, path: &Path) -> Result<Vec<Vec<Piece>>, StateError> {
        let describe_damage = |reason| StateError::InvalidCheckpoint { path: path.to_owned(), reason };
        let map_file = |name| MappedFile::open(&path.with_file_name(name)).map_err(treat_loss_as_damage);
        let files = self.file_names.iter().map(map_file).collect::<Result<Vec<_>, _>>()?;
        let map_piece = |&StoredPiece { file_index, kind, offset, length, checksum }: &StoredPiece| {
            let (index, end) = (file_index as usize, offset.saturating_add(length.into()));
            let file = files.get(index).filter(|file| end <= file.mapping.count_bytes() as u64).ok_or_else(|| {
                let name = self.file_names.get(index).map_or("", String::as_str);
                describe_damage(format!("its file {name:?} ends before offset {end}"))
            })?;
            Ok(Piece { file: Arc::clone(file), kind, offset: offset as usize, length, checksum })
        };
        self.chunks.iter().map(|pieces| pieces.iter().map(map_piece).collect()).collect()
    }
}
